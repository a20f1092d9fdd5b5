package dev.lockstep.worker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pool beside a default pool of two groups. A backfill takes one row at each timestamp, and keeps a dropped table open. */
final class PoolAgreementTest {
    private static final String POOL = "risk";
    private static final DataflowOptions OPTIONS =
            new DataflowOptions(ResourceLimits.SUPERVISED, 1, SemanticsVersion.CURRENT);

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("lockstep.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decidesTransactionsBesideDroppedTablesAlike(long seed) {
        try (TestCluster cluster = startCluster(seed)) {
            List<Long> generations = getPoolGenerations(cluster);

            assertThat(dropTablesDuringBackfill(cluster, seed, cluster.getClient()::changeCatalogAndInvalidateInput))
                    .isFalse();

            assertThat(getPoolGenerations(cluster)).isEqualTo(generations);
        }
    }

    /** A drop that does not invalidate input shares its timestamp with the transaction, as each did in release 0.2.0. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void seedsAPoolAgainThatHasDecidedDifferently(long seed) {
        try (TestCluster cluster = startCluster(seed)) {
            List<Long> generations = getPoolGenerations(cluster);

            assertThat(dropTablesDuringBackfill(cluster, seed, cluster.getClient()::changeCatalog))
                    .isTrue();

            cluster.waitUntil(_ -> getPoolStatus(cluster).isServing());
            List<Long> newGenerations = getPoolGenerations(cluster);
            assertThat(newGenerations).isNotEmpty().doesNotContainAnyElementsOf(generations);
            cluster.runForSeconds(15);
            assertThat(getPoolGenerations(cluster)).isEqualTo(newGenerations);
        }
    }

    /** Release 0.2.0 has stored no offset. */
    @Test
    void keepsAPoolWithoutAVoteOffsetWhoseTablesAreRight() {
        try (TestCluster cluster = startCluster(0)) {
            List<Long> generations = getPoolGenerations(cluster);
            cluster.getClient().startTraffic();
            StoredTopology stored = readPoolTopology(cluster);
            long version = stored.topology().version() + 1;
            byte[] value = StoredTopology.encode(
                    stored.topology().withVersion(version).withVoteOffset(null), stored.replayBases(), null);

            assertThat(cluster.waitFor(cluster.getSequencer()
                            .compareAndSetWorkerState(POOL, new WorkerState(version, value, 0), LeaseUpdate.NONE)))
                    .isTrue();

            cluster.waitUntil(_ -> readPoolTopology(cluster).topology().voteOffset() != null);
            assertThat(getPoolGenerations(cluster)).isEqualTo(generations);
            cluster.runForSeconds(1);
            assertThat(StoredTopology.decode(cluster.getSequencer()
                                    .getWorkerState(Pools.DEFAULT)
                                    .value())
                            .topology()
                            .isComparingTables())
                    .isFalse();
        }
    }

    /** A restore or a new standby removes the layout, and keeps the tables. */
    @Test
    void countsARestoredPoolAsUncheckedBeforeItsWorkersJoin() {
        Topology released = Topology.createEmpty(POOL, 1);
        Topology restored = released.withCheckpoint(new Checkpoint(1, 1, List.of()), 0);

        assertThat(restored.isUnchecked()).isTrue();
        assertThat(restored.withVoteOffset(0L).isUnchecked()).isFalse();
        assertThat(released.isUnchecked()).isFalse();
    }

    /** A standby can import such a layout. Messages name a layout by its generation alone. */
    @Test
    void replacesAGenerationThatAnotherPoolHas() {
        try (TestCluster cluster = startCluster(0)) {
            List<Long> defaultGenerations =
                    cluster.getGenerations(cluster.getWorkers().getFirst());
            StoredTopology stored = readPoolTopology(cluster);
            long version = stored.topology().version() + 1;
            Layout serving = requireNonNull(stored.topology().serving());
            Layout duplicate = new Layout(defaultGenerations.getFirst(), serving.shardsPerGroup(), serving.groups());
            byte[] value = StoredTopology.encode(
                    stored.topology().withVersion(version).withLayouts(duplicate, null, null),
                    stored.replayBases(),
                    null);

            assertThat(cluster.waitFor(cluster.getSequencer()
                            .compareAndSetWorkerState(POOL, new WorkerState(version, value, 0), LeaseUpdate.NONE)))
                    .isTrue();

            cluster.runForSeconds(15);
            assertThat(readPoolTopology(cluster).topology().checkpoint().timestamp())
                    .isGreaterThan(stored.topology().checkpoint().timestamp());
            assertThat(getPoolGenerations(cluster)).isNotEmpty().doesNotContainAnyElementsOf(defaultGenerations);
            assertThat(cluster.getGenerations(cluster.getWorkers().getFirst())).isEqualTo(defaultGenerations);
        }
    }

    @Test
    void replicatesTheGroupOfANewPool() {
        try (TestCluster cluster = startCluster(0)) {
            assertThat(getPoolStatus(cluster).workers())
                    .map(WorkerClusterStatus.Worker::replicaGroup)
                    .containsExactly(0, 0);
        }
    }

    @Test
    void reportsAMovedWorkerOnlyInItsNewPool() {
        try (TestCluster cluster = startCluster(0)) {
            SimulatedNode moved = cluster.getWorkers().getLast();

            cluster.restartWorker(moved, TestCluster.WORKER.withDataflow(OPTIONS));

            cluster.waitForState(moved, WorkerClusterStatus.State.SPARE);
            cluster.runForSeconds(5);
            assertThat(getPoolStatus(cluster).findWorker(moved.getAddress())).isNull();
        }
    }

    /** A change that reads expiring rows must directly follow the paused timestamp, and every pool must have computed that. */
    @Test
    void pausesInputAfterATimestampThatAStoppedPoolComputes() {
        try (TestCluster cluster = startCluster(0)) {
            SequencerClient sequencers = cluster.getClient().getSequencers();
            cluster.waitFor(cluster.getClient()
                    .changeCatalog("CREATE MATERIALIZED VIEW total WITH (pool = '%s') AS SELECT count(*) FROM accounts"
                            .formatted(POOL)));
            cluster.getWorkers().subList(4, 6).forEach(SimulatedNode::kill);
            cluster.runForSeconds(2);

            cluster.waitFor(sequencers.pauseInput());

            long timestamp = cluster.waitFor(sequencers.getStrictTimestamp()).timestamp();
            assertThat(cluster.waitFor(sequencers.fetchRecords(timestamp - 1, 1))
                            .getFirst()
                            .findStep(POOL))
                    .isNotNull();
        }
    }

    private static TestCluster startCluster(long seed) {
        TestCluster cluster =
                new TestCluster(seed, 4, TestCluster.WORKER.withDataflow(OPTIONS), TestCluster.COORDINATOR);
        cluster.getClient().stopTraffic();
        for (int index = 0; index < 2; index++) {
            cluster.addWorker(TestCluster.WORKER.withDataflow(OPTIONS.withPool(POOL)));
        }
        cluster.runForSeconds(1);
        cluster.waitUntil(_ -> getPoolStatus(cluster).isServing());
        return cluster;
    }

    /** Returns whether a drop has shared its timestamp with a write of its table. The backfill is in the default pool for an even {@code seed}. */
    private static boolean dropTablesDuringBackfill(
            TestCluster cluster, long seed, Function<String, CompletableFuture<OptionalLong>> committer) {
        BankClient client = cluster.getClient();
        Random random = new Random(seed);
        int tableCount = 5;
        IntStream.range(0, tableCount)
                .forEach(index -> cluster.changeCatalog("CREATE TABLE audit_%d (id bigint)".formatted(index)));
        cluster.waitFor(client.changeCatalog(
                "CREATE MATERIALIZED VIEW slow WITH (pool = '%s') AS SELECT id + balance AS total FROM accounts"
                        .formatted(seed % 2 == 0 ? Pools.DEFAULT : POOL)));
        boolean hasSharedTimestamp = false;
        for (int index = 0; index < tableCount; index++) {
            BlobSlice chunk = cluster.waitFor(client.saveConditionalInsert("audit_" + index, index));
            // Both requests then wait for the interval after this timestamp.
            cluster.waitFor(client.commitChunks(List.of(chunk)));
            CompletableFuture<List<EntryOutcome>> outcomes = client.commitChunks(List.of(chunk));
            cluster.runFor(Duration.ofMillis(random.nextInt(index + 1)));
            long dropTimestamp = cluster.waitFor(committer.apply("DROP TABLE audit_" + index))
                    .orElseThrow();
            hasSharedTimestamp |= cluster.waitFor(outcomes).getFirst() instanceof EntryOutcome.Accepted accepted
                    && accepted.timestamp() == dropTimestamp;
        }
        cluster.runFor(Duration.ofMillis(2 * VoteChecksum.INTERVAL_MILLIS));
        return hasSharedTimestamp;
    }

    private static StoredTopology readPoolTopology(TestCluster cluster) {
        return StoredTopology.decode(cluster.getSequencer().getWorkerState(POOL).value());
    }

    private static WorkerClusterStatus getPoolStatus(TestCluster cluster) {
        return cluster.waitFor(cluster.getClient()
                .getWorkers()
                .getCoordinator()
                .selectPool(POOL)
                .getClusterStatus());
    }

    private static List<Long> getPoolGenerations(TestCluster cluster) {
        return cluster.getGenerations(cluster.getWorkers().getLast());
    }
}
