package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.state.StateStore;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a pool whose steps take seconds. */
class SlowPoolTest {
    private static final int ROW_COUNT = 300_000;
    private static final int SEGMENT_ROW_COUNT = 50_000;

    @AutoClose
    private final ScriptedEngine cluster = new ScriptedEngine(1, "risk");

    private final List<SimulatedNode> workers = cluster.engine.getCluster().getWorkers("risk");
    private final IntegratingSink sink = new IntegratingSink();

    @BeforeEach
    void createView() {
        cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint)");
        cluster.writeRow("rates", 0, 0);
        cluster.runStatement("CREATE MATERIALIZED VIEW pooled WITH (pool = 'risk') AS SELECT id, rate FROM rates");
    }

    @Test
    @KnownBug(id = "R176", failure = "the duration of a scan of a saturated pool")
    void scansASaturatedPoolWithinAFewSteps() {
        insertRates();
        assertThat(measureMillis(this::readPooledRows)).isLessThan(1000);

        setTaskDuration(Duration.ofMillis(200));

        assertThat(measureMillis(this::readPooledRows))
                .as("the duration of a scan of a saturated pool")
                .isLessThan(10_000);
    }

    @Test
    @KnownBug(id = "R217", failure = "the time to catch up after the statements")
    void skipsTheStepsOfStatementsThatRanWhileItWasPaused() {
        sink.connect(cluster.gateway, List.of("pooled"));
        cluster.runSeconds(1);
        setTaskDuration(Duration.ofMillis(10));
        long usualMillis = measureCatchUpMillis(1, _ -> cluster.runSeconds(1));

        long alteredMillis = measureCatchUpMillis(
                2, index -> cluster.runStatement("ALTER TABLE rates ALTER rate SET DEFAULT " + index));

        assertThat(alteredMillis)
                .as("the time to catch up after the statements")
                .isLessThan(usualMillis + 1500);
    }

    /** One task of the pool's next step takes longer than the default pool keeps a timestamp without a lease. */
    @Test
    void readsATableAtTheTimestampOfAVeryLongStep() {
        cluster.writeRow("rates", 0, 1);
        setTaskDuration(Duration.ofSeconds(80));
        cluster.writeRow("rates", 0, 2);
        setTaskDuration(Duration.ZERO);

        Snapshot snapshot = acquirePoolSnapshot();

        assertThat(cluster.gateway.getPublishedTimestamp() - snapshot.timestamp())
                .isGreaterThan(StateStore.HISTORY_MILLIS);
        assertThat(cluster.readRows(snapshot, "rates")).containsOnlyKeys(List.of(0L, 2L));
        assertThat(cluster.readRows(snapshot, "pooled")).containsOnlyKeys(List.of(0L, 2L));
    }

    /** Runs {@code action} 30 times while the pool is paused, and returns the time from its resumption until the feed has a later write. */
    private long measureCatchUpMillis(long rate, IntConsumer action) {
        workers.forEach(SimulatedNode::pause);
        IntStream.range(0, 30).forEach(action);
        cluster.writeRow("rates", 0, rate);
        workers.forEach(SimulatedNode::resume);
        long elapsedMillis = measureMillis(() -> cluster.simulation.runUntil(
                () -> sink.failure != null || sink.rowsByViewName.get("pooled").containsKey(List.of(0L, rate)),
                Duration.ofMinutes(2)));
        assertThat(sink.failure).isNull();
        return elapsedMillis;
    }

    private void insertRates() {
        ChangeShape insert = ChangeShape.forInsert(
                cluster.gateway.getCachedCatalog().getTable("rates").definition());
        for (long firstId = 0; firstId < ROW_COUNT; firstId += SEGMENT_ROW_COUNT) {
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            LongStream.range(firstId, firstId + SEGMENT_ROW_COUNT)
                    .forEach(id -> builder.addChange(insert, id, id * id));
            cluster.waitFor(cluster.gateway.beginTransaction().commit(builder.buildChunk()));
        }
        cluster.runSeconds(5);
    }

    private void setTaskDuration(Duration duration) {
        workers.forEach(worker -> worker.setFixedComputeDelay(duration));
    }

    private Snapshot acquirePoolSnapshot() {
        return cluster.waitFor(
                cluster.gateway.acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))));
    }

    private void readPooledRows() {
        assertThat(cluster.readRows(acquirePoolSnapshot(), "pooled")).isNotEmpty();
    }

    private long measureMillis(Runnable action) {
        long startMillis = cluster.simulation.getWallMillis();
        action.run();
        return cluster.simulation.getWallMillis() - startMillis;
    }
}
