package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Pools;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds over several pools that resume during a view's error, or while a pool is down. */
class PoolFeedTest {
    private static final List<String> BOTH_POOLS = List.of("ratios", "risk_count");
    private static final List<String> DEFAULT_POOL = List.of("ratios");

    private final ScriptedEngine cluster = new ScriptedEngine(1, "risk", "audit");
    private final IntegratingSink sink = new IntegratingSink();

    @BeforeEach
    void createViews() {
        cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY, divisor bigint)");
        cluster.writeRow("rates", 1, 1);
        cluster.runStatement(
                "CREATE MATERIALIZED VIEW ratios WITH (history_retention = '20s') AS SELECT id, 100 / divisor FROM rates");
        cluster.runStatement("CREATE MATERIALIZED VIEW risk_count WITH (pool = 'risk') AS SELECT count(*) FROM rates");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void deliversWithheldChangesToFeedThatResumesWithFewerPools() {
        enterErrorBetweenCommonTimestamps(BOTH_POOLS);
        connect(DEFAULT_POOL);
        connect(DEFAULT_POOL);
        verifyNetChange();
    }

    @Test
    void refusesPoolThatSkippedTheLastDeliveredTimestamp() {
        enterErrorBetweenCommonTimestamps(DEFAULT_POOL);
        connect(BOTH_POOLS);
        assertThat(sink.failure).isNotNull().hasMessageContaining("has skipped the last timestamp");
        connect(DEFAULT_POOL);
        verifyNetChange();
    }

    @Test
    void keepsWithheldChangesOfAllPoolsBeyondTheRetention() {
        enterErrorBetweenCommonTimestamps(BOTH_POOLS);
        cluster.runSeconds(90);
        connect(BOTH_POOLS);
        verifyNetChange();
    }

    /** Each feed has the view's rows in the end, or was refused a pool that its last connection lacked. */
    @Test
    void neverLosesOrRepeatsChangesAcrossRandomPoolSets() {
        cluster.runStatement(
                "CREATE MATERIALIZED VIEW audit_count WITH (pool = 'audit') AS SELECT count(*) FROM rates");
        Random random = new Random(1);
        List<String> viewNames = BOTH_POOLS;
        connect(viewNames);
        for (int round = 0; round < 40; round++) {
            cluster.runWhilePaused(random.nextBoolean() ? "risk" : "audit", () -> {
                cluster.writeRow("rates", 2 + random.nextInt(3), 1 + random.nextInt(50));
                cluster.writeRow("rates", 1, random.nextInt(2));
            });
            List<String> nextNames = new ArrayList<>(DEFAULT_POOL);
            Stream.of("risk_count", "audit_count")
                    .filter(_ -> random.nextBoolean())
                    .forEach(nextNames::add);
            connect(nextNames);
            if (sink.failure == null) {
                viewNames = nextNames;
            } else {
                assertThat(viewNames.containsAll(nextNames))
                        .as(sink.failure.getMessage())
                        .isFalse();
                connect(viewNames);
            }
        }
        cluster.writeRow("rates", 1, 1);
        cluster.runSeconds(2);
        assertThat(sink.failure).isNull();
        assertThat(sink.rowsByViewName.get("ratios"))
                .isEqualTo(cluster.readRows(
                        cluster.waitFor(cluster.gateway.acquireSnapshot(ReadOptions.STRICT)), "ratios"));
    }

    @Test
    void refusesEverySubscriberOfBurstWhileItsPoolIsDown() {
        cluster.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::kill);
        cluster.runSeconds(1);
        List<IntegratingSink> sinks =
                Stream.generate(IntegratingSink::new).limit(10).toList();
        sinks.forEach(member -> member.connect(cluster.gateway, List.of("risk_count")));
        cluster.runSeconds(15);
        assertThat(sinks)
                .allMatch(member -> member.failure != null && member.failure.getCode() == ErrorCode.UNAVAILABLE);
    }

    @Test
    void resumesCursorOfPoolThatIsOlderThanTheDefaultPoolsHistory() {

        connect(List.of("risk_count"));
        sink.disconnect();
        List<SimulatedNode> workers = cluster.engine.getCluster().getWorkers("risk");
        workers.forEach(SimulatedNode::pause);
        cluster.writeRow("rates", 2, 1);
        cluster.runSeconds(12 * 60);
        workers.forEach(SimulatedNode::resume);
        for (SimulatedNode gateway : cluster.engine.getCluster().getNodes(NodeRole.GATEWAY)) {
            gateway.kill();
            gateway.start();
        }
        cluster.waitForGateway();
        connect(List.of("risk_count"));
        cluster.runSeconds(20);
        assertThat(sink.failure).isNull();
        assertThat(sink.rowsByViewName.get("risk_count")).isEqualTo(Map.of(List.of(2L), 1L));
    }

    @Test
    void servesFeedsOfHealthyPoolWhileTheDefaultPoolIsDown() {
        connect(List.of("risk_count"));
        cluster.engine.getCluster().getWorkers(Pools.DEFAULT).forEach(SimulatedNode::kill);
        cluster.runSeconds(40);
        cluster.writeRow("rates", 2, 1);
        IntegratingSink newSink = new IntegratingSink();
        newSink.connect(cluster.gateway, List.of("risk_count"));
        connect(List.of("risk_count"));
        cluster.writeRow("rates", 3, 1);
        cluster.runSeconds(2);

        assertThat(List.of(sink, newSink))
                .allSatisfy(subscriber ->
                        assertThat(subscriber.rowsByViewName.get("risk_count")).isEqualTo(Map.of(List.of(3L), 1L)));
        assertThat(getOutageMillis(List.of("risk_count"))).isLessThan(3000);
        assertThat(getOutageMillis(BOTH_POOLS)).isGreaterThan(10_000);
    }

    @Test
    void deliversTheLastWriteThatAPoolSkippedWhileTheDefaultPoolIsDown() {
        connect(List.of("risk_count"));
        cluster.engine.getCluster().getWorkers(Pools.DEFAULT).forEach(SimulatedNode::kill);
        cluster.runWhilePaused("risk", () -> List.of(2, 3, 4, 5).forEach(id -> cluster.writeRow("rates", id, 1)));
        cluster.runSeconds(5);
        assertThat(sink.rowsByViewName.get("risk_count")).isEqualTo(Map.of(List.of(5L), 1L));
    }

    @Test
    @KnownBug(id = "R503", failure = "the resumed feed has the write")
    void resumesFeedOfHealthyPoolWhileTheDefaultPoolIsDown() {
        connect(List.of("risk_count"));
        cluster.engine.getCluster().getWorkers(Pools.DEFAULT).forEach(SimulatedNode::kill);
        cluster.writeRow("rates", 2, 1);
        connect(List.of("risk_count"));
        cluster.runSeconds(15);
        assertThat(sink.failure).isNull();
        assertThat(sink.rowsByViewName.get("risk_count"))
                .as("the resumed feed has the write")
                .isEqualTo(Map.of(List.of(2L), 1L));
    }

    /** A short pause is awaited, because a view that may have an error is evaluated whole. */
    @ParameterizedTest
    @CsvSource({"5, false", "13, true"})
    void readsBeforeAMoveWhileTheFormerPoolIsPaused(int pauseSeconds, boolean expectedResult) {
        var mayHaveError = startReadBesidePausedFormerPool();
        cluster.runSeconds(pauseSeconds);
        assertThat(mayHaveError.isDone()).isEqualTo(expectedResult);
        cluster.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::resume);

        assertThat(cluster.waitFor(mayHaveError)).isEqualTo(expectedResult);
    }

    @Test
    @KnownBug(id = "R1522", failure = "the read of a small view after 5 s")
    void readsASmallViewWithoutWaitingForItsPausedFormerPool() {
        var mayHaveError = startReadBesidePausedFormerPool();
        cluster.runSeconds(5);

        assertThat(mayHaveError).as("the read of a small view after 5 s").isDone();
    }

    private CompletableFuture<Boolean> startReadBesidePausedFormerPool() {
        cluster.runStatement("CREATE MATERIALIZED VIEW risk_max WITH (pool = 'risk') AS SELECT max(id) FROM rates");
        long timestamp = moveViewToDefaultPool();
        restartGateways();
        cluster.waitFor(cluster.gateway.fetchStatistics("risk"));
        cluster.runSeconds(3);
        Snapshot snapshot = cluster.waitFor(cluster.gateway.acquireSnapshot(new ReadOptions(timestamp, null, 0)));
        int viewId = snapshot.catalog().getRelation("risk_count").id();
        cluster.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::pause);

        return cluster.gateway
                .hasFreedRows(snapshot, viewId)
                .thenCompose(_ -> cluster.gateway.mayHaveFormerError(snapshot, viewId));
    }

    @Test
    void readsBeforeAMoveWithoutWaitingForAFormerPoolThatIsDown() {
        long timestamp = moveViewToDefaultPool();
        cluster.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::kill);
        restartGateways();
        Snapshot snapshot = cluster.waitFor(cluster.gateway.acquireSnapshot(new ReadOptions(timestamp, null, 0)));

        int viewId = snapshot.catalog().getRelation("risk_count").id();
        var isFreed = cluster.gateway.hasFreedRows(snapshot, viewId);
        var mayHaveError = cluster.gateway.mayHaveFormerError(snapshot, viewId);
        cluster.runSeconds(1);
        assertThat(isFreed).isCompletedWithValue(true);
        assertThat(mayHaveError).isCompletedWithValue(true);
    }

    /** Returns a timestamp before the move. */
    private long moveViewToDefaultPool() {
        long timestamp = cluster.gateway.getPublishedTimestamp();
        cluster.runStatement("ALTER MATERIALIZED VIEW risk_count SET (pool = 'default')");
        cluster.runSeconds(5);
        return timestamp;
    }

    private void restartGateways() {
        for (SimulatedNode gateway : cluster.engine.getCluster().getNodes(NodeRole.GATEWAY)) {
            gateway.kill();
            gateway.start();
        }
        cluster.waitForGateway();
    }

    private long getOutageMillis(List<String> viewNames) {
        return cluster.gateway.getOutageMillis(viewNames.stream()
                .map(name ->
                        cluster.gateway.getCachedCatalog().getRelation(name).id())
                .toList());
    }

    private void enterErrorBetweenCommonTimestamps(List<String> viewNames) {
        connect(viewNames);
        cluster.runWhilePaused("risk", () -> {
            cluster.writeRow("rates", 2, 2);
            cluster.runSeconds(5);
            cluster.writeRow("rates", 1, 0);
        });
        assertThat(sink.errorEventCount).isPositive();
    }

    private void verifyNetChange() {
        cluster.writeRow("rates", 1, 4);
        cluster.runSeconds(2);
        assertThat(sink.failure).isNull();
        assertThat(sink.rowsByViewName.get("ratios")).isEqualTo(Map.of(List.of(1L, 25L), 1L, List.of(2L, 50L), 1L));
    }

    private void connect(List<String> viewNames) {
        sink.connect(cluster.gateway, viewNames);
        cluster.runSeconds(2);
    }
}
