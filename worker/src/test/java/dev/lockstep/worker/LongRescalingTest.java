package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A rescaling, during which no checkpoint lists the new layout's blobs, takes several times the sequencers' retention. */
class LongRescalingTest {
    private static final int RETENTION_SECONDS = 10;

    /** A pending layout uploads its history only when the buffer is full. */
    private static final WorkerConfiguration WORKER =
            TestCluster.WORKER.withBufferBytes(TestCluster.WORKER.exchangeRetentionBytes(), 1 << 20);

    @AutoClose
    private final TestCluster cluster =
            new TestCluster(1, 2, WORKER, TestCluster.COORDINATOR, createSequencerConfiguration());

    @Test
    void keepsTheInputAndTheFeedHistorySinceTheCheckpoint() {
        cluster.changeCatalog("""
            CREATE TABLE wide (id bigint PRIMARY KEY, a bigint, b bigint, c bigint);
            CREATE MATERIALIZED VIEW copied AS SELECT * FROM wide""");
        SimulatedNode original = cluster.getWorkers().getFirst();
        SimulatedNode slow = cluster.addWorker(WORKER);
        slow.setComputeDelay(Duration.ofMillis(100));
        cluster.addWorker(WORKER);
        cluster.waitUntil(status -> status.pendingGroupCount() != null);

        writeHistoryChunks();
        long writtenTimestamp = cluster.getClient().getPublishedTimestamp();
        cluster.runForSeconds(5 * RETENTION_SECONDS);
        assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
        assertThat(cluster.getStatus().checkpointTimestamp()).isGreaterThan(writtenTimestamp);
        List<Long> generations = cluster.getGenerations(original);
        slow.setComputeDelay(Duration.ofNanos(100_000));
        cluster.waitUntil(status -> status.groupCount() == 2);
        long switchTimestamp = cluster.getClient().getPublishedTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > switchTimestamp);

        assertThat(cluster.getGenerations(original)).contains(generations.getLast());
        cluster.getWorkers().forEach(worker -> cluster.restartWorker(worker, WORKER));
        cluster.verifyResults();
    }

    /** Writes enough output for each of two groups to upload a chunk of 4 MiB without a checkpoint. */
    private void writeHistoryChunks() {
        Random random = new Random(1);
        for (int count = 0; count < 20; count++) {
            cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
                ChangeShape insert =
                        ChangeShape.forInsert(catalog.getTable("wide").definition());
                for (int row = 0; row < 20_000; row++) {
                    builder.addChange(insert, random.longs(4, 0, 1L << 60).toArray());
                }
            }));
        }
    }

    private static SequencerConfiguration createSequencerConfiguration() {
        SequencerConfiguration base = TestCluster.SEQUENCER;
        return new SequencerConfiguration(
                base.members(),
                base.replacedMember(),
                base.logCopyCount(),
                base.minLogCopyCount(),
                base.timestampInterval(),
                Duration.ofSeconds(RETENTION_SECONDS),
                base.logNodeTimeout(),
                base.snapshotEntryCount());
    }
}
