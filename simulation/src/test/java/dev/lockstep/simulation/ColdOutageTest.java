package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.StorageOptions;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Cold storage becomes unreachable as a backfill starts to scan rows that have moved there. The workers have no cache. */
class ColdOutageTest {
    private static final int ROW_COUNT = 300_000;
    private static final int SEGMENT_ROW_COUNT = 50_000;

    @Test
    @KnownBug(id = "R255", failure = "the timestamps that were published in the outage")
    void publishesOtherViewsWhileABackfillWaitsForColdStorage() {
        Simulation simulation = new Simulation(1);
        simulation.allowBlockingTasks();
        try (ScriptedEngine cluster = new ScriptedEngine(simulation, Duration.ofSeconds(5), new StorageOptions(1, 0))) {
            SimulatedArchiveStore store = new SimulatedArchiveStore(simulation);
            cluster.engine.getCluster().enableColdStorage(store, Duration.ofSeconds(1));
            cluster.runStatement("CREATE TABLE events (amount bigint)");
            insertEvents(cluster);
            cluster.runSeconds(60);
            assertThat(store.getUsedBytes()).isGreaterThan(ROW_COUNT * 7L);
            cluster.engine.getCluster().getNodes(NodeRole.LOG).forEach(SimulatedNode::kill);
            cluster.engine.getCluster().getNodes(NodeRole.LOG).forEach(SimulatedNode::start);
            cluster.runSeconds(20);

            store.setUnreachableFrom(_ -> true);
            var _ = cluster.gateway.changeCatalog(
                    cluster.bindStatement("CREATE MATERIALIZED VIEW total AS SELECT max(amount) FROM events"));
            cluster.runSeconds(10);
            long outageTimestamp = cluster.gateway.getPublishedTimestamp();
            cluster.runSeconds(10);
            long publishedMillis = cluster.gateway.getPublishedTimestamp() - outageTimestamp;
            store.setUnreachableFrom(_ -> false);
            cluster.runSeconds(20);

            assertThat(cluster.gateway.getPublishedTimestamp()).isGreaterThan(outageTimestamp + 20_000);
            assertThat(publishedMillis)
                    .as("the timestamps that were published in the outage")
                    .isPositive();
        }
    }

    private static void insertEvents(ScriptedEngine cluster) {
        ChangeShape insert = ChangeShape.forInsert(
                cluster.gateway.getCachedCatalog().getTable("events").definition());
        Random random = new Random(1);
        for (int rowCount = 0; rowCount < ROW_COUNT; rowCount += SEGMENT_ROW_COUNT) {
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            random.longs(SEGMENT_ROW_COUNT, 0, 1L << 60).forEach(amount -> builder.addChange(insert, amount));
            cluster.waitFor(cluster.gateway.beginTransaction().commit(builder.buildChunk()));
        }
    }
}
