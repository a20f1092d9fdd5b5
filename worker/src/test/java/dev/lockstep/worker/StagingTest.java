package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StagingTest {
    private static final int CHUNK_COUNT = 5;
    private static final int CHUNK_ROW_COUNT = 1_500;

    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 6);

    private final BankClient client = cluster.getClient();
    private final List<Environment> environments = new ArrayList<>();
    private final Map<List<Long>, Long> expectedRows = new HashMap<>();

    @Test
    void usesStagedChunksUnlessTheyHaveExpired() {
        restartWorkers();
        cluster.changeCatalog("CREATE TABLE pairs (id bigint PRIMARY KEY, amount bigint NOT NULL)");
        List<BlobSlice> chunks = stageChunks();
        cluster.runForSeconds(1);
        assertThat(scanRows()).isEmpty();

        commitChunks(chunks);
        double expectedBytes = 2.0 * chunks.stream().mapToInt(BlobSlice::length).sum();
        assertThat(getStagedBytes("chunk")).isEqualTo(expectedBytes);

        List<BlobSlice> expiringChunks = stageChunks();
        cluster.runForSeconds(11);
        commitChunks(expiringChunks);
        assertThat(getStagedBytes("chunk")).isEqualTo(expectedBytes);
        cluster.verifyResults();
    }

    @Test
    void readsTheInputOfARecordDuringItsCommit() {
        restartWorkers();
        cluster.runForSeconds(1);
        assertThat(getStagedBytes("proposal")).isPositive();
        cluster.verifyResults();
    }

    private void restartWorkers() {
        cluster.setWorkerDecorator(environment -> {
            environments.add(environment);
            return environment;
        });
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, TestCluster.WORKER));
        cluster.runForSeconds(5);
        cluster.getWorkers().forEach(node -> cluster.waitForState(node, State.SERVING));
    }

    private List<BlobSlice> stageChunks() {
        List<BlobSlice> chunks = new ArrayList<>();
        for (int index = 0; index < CHUNK_COUNT; index++) {
            chunks.add(cluster.simulation.runUntilComplete(
                    client.saveChunk((catalog, builder) -> {
                        ChangeShape shape =
                                ChangeShape.forInsert(catalog.getTable("pairs").definition());
                        for (int row = 0; row < CHUNK_ROW_COUNT; row++) {
                            long id = expectedRows.size();
                            builder.addChange(shape, id, id << 40);
                            expectedRows.put(List.of(id, id << 40), 1L);
                        }
                    }),
                    TestCluster.TIMEOUT));
            client.getWorkers().stageChunk(chunks.getFirst(), index, chunks.getLast());
        }
        return chunks;
    }

    private void commitChunks(List<BlobSlice> chunks) {
        cluster.simulation.runUntilComplete(client.commitChunks(chunks), TestCluster.TIMEOUT);
        cluster.runForSeconds(1);
        assertThat(scanRows()).isEqualTo(expectedRows);
    }

    private Map<List<Long>, Long> scanRows() {
        return cluster.simulation.runUntilComplete(client.scanPairs("pairs"), TestCluster.TIMEOUT);
    }

    private double getStagedBytes(String kind) {
        return environments.stream()
                .mapToDouble(environment -> environment
                        .getMetrics()
                        .counter("lockstep.worker.input.staged.bytes", "kind", kind)
                        .count())
                .sum();
    }
}
