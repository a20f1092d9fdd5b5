package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.SchemaChanger;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two clusters that run at the same time, each with a view of the same name. */
class ConcurrentClustersTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void refusesTheOtherClustersCursorOfATimestampThatBothHaveIssued() {
        Simulation first = new Simulation(1);
        Simulation second = new Simulation(2);
        EngineCluster firstEngine = createCluster(first);
        EngineCluster secondEngine = createCluster(second);
        try (SimulatedCluster _ = firstEngine.getCluster();
                SimulatedCluster _ = secondEngine.getCluster()) {
            Gateway other = createView(first, firstEngine);
            Gateway gateway = createView(second, secondEngine);
            long timestamp = 0;
            for (int commitCount = 0; timestamp != other.getPublishedTimestamp(); commitCount++) {
                assertThat(commitCount).as("the clusters share a timestamp").isLessThan(5_000);
                second.runFor(Duration.ofMillis(second.getRandom().nextInt(20)));
                timestamp = second.runUntilComplete(
                        gateway.beginTransaction().commit(new ChangeSegmentBuilder().buildChunk()), TIMEOUT);
                while (other.getPublishedTimestamp() < timestamp) {
                    first.runFor(Duration.ofMillis(10));
                }
            }

            RecordingSink sink = new RecordingSink(gateway, "row_count", other.createCursor(timestamp));
            RecordingSink ownSink = new RecordingSink(gateway, "row_count", gateway.createCursor(timestamp));
            second.runFor(Duration.ofSeconds(2));

            assertThat(sink.failure).hasFieldOrPropertyWithValue("code", ErrorCode.CURSOR_EXPIRED);
            assertThat(ownSink.failure).isNull();
        }
    }

    @Test
    void refusesAMinTimestampOfTheOtherCluster() {
        Simulation first = new Simulation(1);
        Simulation second = new Simulation(2);
        EngineCluster firstEngine = createCluster(first);
        EngineCluster secondEngine = createCluster(second);
        try (SimulatedCluster _ = firstEngine.getCluster();
                SimulatedCluster _ = secondEngine.getCluster()) {
            Gateway other = createView(first, firstEngine);
            long timestamp = other.getPublishedTimestamp();
            Gateway gateway = createView(second, secondEngine);
            second.runUntil(() -> gateway.getPublishedTimestamp() > timestamp, TIMEOUT);

            CompletableFuture<Snapshot> read =
                    gateway.acquireSnapshot(ReadOptions.STRICT.withMinCursor(other.createCursor(timestamp)));
            second.runUntil(read::isDone, TIMEOUT);

            assertThat(LockstepException.from(read.exceptionNow()).getCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);
        }
    }

    @Test
    @KnownBug(id = "W24", failure = "the other cluster's min_timestamp is accepted")
    void refusesANumericMinTimestampOfTheOtherCluster() {
        Simulation first = new Simulation(1);
        Simulation second = new Simulation(2);
        EngineCluster firstEngine = createCluster(first);
        EngineCluster secondEngine = createCluster(second);
        try (SimulatedCluster _ = firstEngine.getCluster();
                SimulatedCluster _ = secondEngine.getCluster()) {
            long timestamp = createView(first, firstEngine).getPublishedTimestamp();
            Gateway gateway = createView(second, secondEngine);
            second.runUntil(() -> gateway.getPublishedTimestamp() > timestamp, TIMEOUT);

            CompletableFuture<Snapshot> read = gateway.acquireSnapshot(new ReadOptions(null, null, timestamp));
            second.runUntil(read::isDone, TIMEOUT);

            assertThat(read).as("the other cluster's min_timestamp is accepted").isCompletedExceptionally();
        }
    }

    private static EngineCluster createCluster(Simulation simulation) {
        return new EngineCluster(
                simulation, EnvironmentDecorator.NONE, EngineShape.createSingleGroup(simulation.getRandom()));
    }

    private static Gateway createView(Simulation simulation, EngineCluster engine) {
        simulation.runFor(Duration.ofSeconds(1));
        Gateway gateway = engine.pickGateway();
        simulation.runUntil(gateway::isServing, TIMEOUT);
        SchemaChanger.runStatements(
                simulation,
                gateway,
                gateway.getCachedCatalog(),
                List.of(
                        "CREATE TABLE entries (id bigint)",
                        "CREATE MATERIALIZED VIEW row_count AS SELECT count(*) FROM entries"));
        simulation.runFor(Duration.ofSeconds(3));
        return gateway;
    }
}
