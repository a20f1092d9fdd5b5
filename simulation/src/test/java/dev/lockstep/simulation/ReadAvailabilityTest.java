package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.SchemaChanger;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The open cases in which a feed or a bounded read is refused or delayed. Durations are in simulated time. */
class ReadAvailabilityTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, EnvironmentDecorator.NONE, EngineShape.createSingleGroup(simulation.getRandom()));
    private Gateway gateway;

    @BeforeEach
    void createView() {
        waitForGateway();
        runStatement("CREATE TABLE rates (id bigint PRIMARY KEY, divisor bigint)");
        runStatement("CREATE MATERIALIZED VIEW ratio AS SELECT 100 / divisor FROM rates");
        writeRates(1);
    }

    @AfterEach
    void stopCluster() {
        engine.getCluster().close();
    }

    @Test
    @KnownBug(id = "R16", failure = "the failure of the feed after REFRESH.*was rebuilt")
    void continuesAFeedAfterItsViewIsRefreshed() {
        runStatement(
                "CREATE MATERIALIZED VIEW product AS SELECT count(*) FROM rates a, rates b, rates c, rates d, rates e, rates f, rates g");
        RecordingSink sink = openFeed("product");
        writeRates(2_000);
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(ChangeShape.forTruncate(
                gateway.getCachedCatalog().getTable("rates").definition()));
        commitChanges(builder);
        assertThat(sink.failure).isNull();

        runStatement("REFRESH MATERIALIZED VIEW product");

        assertThat(sink.failure).as("the failure of the feed after REFRESH").isNull();
    }

    @Test
    void refusesADistantMinTimestampWithoutWaiting() {
        checkRefusedAtOnce(gateway.getPublishedTimestamp() + 10_000);
    }

    @Test
    void refusesAnUnpublishedMinTimestampWithoutWaitingWhileOutputStalls() {
        engine.getCluster().getNodes(NodeRole.WORKER).forEach(SimulatedNode::pause);
        simulation.runFor(Duration.ofSeconds(2));

        checkRefusedAtOnce(gateway.getPublishedTimestamp() + 1);
    }

    @Test
    @KnownBug(id = "R723", failure = "the state of the bounded read after 50 ms")
    void refusesAnUnpublishedMinTimestampWithoutWaiting() {
        checkRefusedAtOnce(gateway.getPublishedTimestamp() + 500);
    }

    private void checkRefusedAtOnce(long minTimestamp) {
        CompletableFuture<Snapshot> read = gateway.acquireSnapshot(new ReadOptions(null, 1_000L, minTimestamp));

        simulation.runFor(Duration.ofMillis(50));
        Future.State earlyState = read.state();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(read.exceptionNow()).hasMessageContaining("is below min_timestamp");

        assertThat(earlyState).as("the state of the bounded read after 50 ms").isEqualTo(Future.State.FAILED);
    }

    @Test
    @KnownBug(id = "R724", failure = "the longest interval between the feed's cursors")
    void advancesAFeedEvery250MillisecondsDuringALongTimestamp() {
        RecordingSink sink = openFeed("ratio");
        assertThat(measureMaxIntervalMillis(sink)).isLessThanOrEqualTo(250);

        engine.getCluster().getNodes(NodeRole.WORKER).forEach(node -> node.setComputeDelay(Duration.ofSeconds(1)));
        long intervalMillis = measureMaxIntervalMillis(sink);

        assertThat(sink.failure).isNull();
        assertThat(intervalMillis)
                .as("the longest interval between the feed's cursors")
                .isLessThanOrEqualTo(250);
    }

    private long measureMaxIntervalMillis(RecordingSink sink) {
        long maxIntervalMillis = 0;
        for (int index = 0; index < 5; index++) {
            long cursor = sink.cursor;
            long startMillis = simulation.getWallMillis();
            simulation.runUntil(() -> sink.cursor > cursor, TIMEOUT);
            maxIntervalMillis = Math.max(maxIntervalMillis, simulation.getWallMillis() - startMillis);
        }
        return maxIntervalMillis;
    }

    private RecordingSink openFeed(String viewName) {
        RecordingSink sink = new RecordingSink(gateway, viewName, null);
        simulation.runFor(Duration.ofSeconds(1));
        return sink;
    }

    private void waitForGateway() {
        simulation.runFor(Duration.ofSeconds(1));
        gateway = engine.pickGateway();
        simulation.runUntil(gateway::isServing, TIMEOUT);
    }

    private void runStatement(String sql) {
        SchemaChanger.runStatements(simulation, gateway, gateway.getCachedCatalog(), List.of(sql));
        simulation.runFor(Duration.ofSeconds(2));
    }

    private void writeRates(int rowCount) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        ChangeShape insert = ChangeShape.forInsert(
                gateway.getCachedCatalog().getTable("rates").definition());
        IntStream.range(0, rowCount).forEach(id -> builder.addChange(insert, id, 1));
        commitChanges(builder);
    }

    private void commitChanges(ChangeSegmentBuilder builder) {
        simulation.runUntilComplete(gateway.beginTransaction().commit(builder.buildChunk()), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(1));
    }
}
