package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TextWords;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullLogDisksTest {
    private static final int ROW_COUNT = 120;
    private static final int BODY_BYTES = 100_000;

    /** Above the reserve, there is space for about half of the rows' checkpoint. */
    private static final long FREE_BYTES = (32 + 6) << 20;

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void checkpointsAgainAfterATableThatDoesNotFitIsDropped(int workerCount) {
        CoordinatorConfiguration coordinator =
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(15));
        try (TestCluster cluster = new TestCluster(1, workerCount, TestCluster.WORKER, coordinator)) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            cluster.getClient().stopTraffic();
            cluster.waitUntil(status -> status.checkpointTimestamp() > 0);
            insertDocuments(cluster);
            List<SimulatedDisk> disks = listLogDisks(cluster);
            long usedBytes = disks.getFirst().getUsedBytes();
            disks.forEach(disk -> disk.setCapacityBytes(usedBytes + FREE_BYTES));
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
            cluster.runForSeconds(50);
            assertThat(cluster.getStatus().checkpointTimestamp()).isEqualTo(checkpointTimestamp);

            cluster.changeCatalog("DROP TABLE documents");

            cluster.waitUntil(status -> status.checkpointTimestamp() > checkpointTimestamp);
            cluster.runForSeconds(5);
            assertThat(disks).allMatch(disk -> disk.getUsedBytes() < usedBytes + (1 << 20));
            cluster.getWorkers().forEach(SimulatedNode::kill);
            cluster.getWorkers().forEach(SimulatedNode::start);
            cluster.runForSeconds(10);
            cluster.verifyResults();
        }
    }

    @Test
    @KnownBug(id = "H35", failure = "the checkpoint after the views are dropped")
    void checkpointsAgainAfterViewsWhoseHistoryDoesNotFitAreDropped() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            cluster.getClient().stopTraffic();
            insertDocuments(cluster);
            cluster.changeCatalog("CREATE MATERIALIZED VIEW first AS SELECT id, body FROM documents");
            cluster.changeCatalog("CREATE MATERIALIZED VIEW second AS SELECT body, id FROM documents");
            cluster.runForSeconds(15);
            cluster.getWorkers().forEach(worker -> worker.setComputeDelay(Duration.ofMillis(100)));
            cluster.waitFor(cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(ChangeShape.forTruncate(
                            catalog.getTable("documents").definition()))));
            List<SimulatedDisk> disks = listLogDisks(cluster);
            disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES));
            cluster.getWorkers().forEach(worker -> worker.setComputeDelay(Duration.ofMillis(1)));
            long timestamp = cluster.getClient().getPublishedTimestamp();
            cluster.runForSeconds(10);
            cluster.changeCatalog("DROP TABLE documents CASCADE");
            cluster.runForSeconds(60);
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();

            disks.forEach(disk -> disk.setCapacityBytes(1L << 30));
            cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp + 70_000);

            assertThat(checkpointTimestamp)
                    .as("the checkpoint after the views are dropped")
                    .isGreaterThan(timestamp + 10_000);
        }
    }

    private static List<SimulatedDisk> listLogDisks(TestCluster cluster) {
        return cluster.simulation.getNodes().stream()
                .filter(node -> node.getAddress().host().startsWith("log"))
                .map(SimulatedNode::getDisk)
                .toList();
    }

    private static void insertDocuments(TestCluster cluster) {
        Random random = new Random(1);
        for (long index = 0; index < ROW_COUNT; index++) {
            long id = index;
            byte[] body = new byte[BODY_BYTES / 2];
            random.nextBytes(body);
            cluster.waitFor(cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(
                            ChangeShape.forInsert(catalog.getTable("documents").definition()),
                            id,
                            TextWords.fromString(HexFormat.of().formatHex(body), builder.getPool()))));
        }
    }
}
