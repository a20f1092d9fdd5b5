package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.log.LogClient;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FullLogDisksTest {
    private static final int ROW_COUNT = 120;
    private static final int BODY_BYTES = 100_000;

    /** Above the reserve, there is space for about half of the rows' checkpoint. */
    private static final long FREE_BYTES = (32 + 6) << 20;

    /** The history of {@link #COPY_COUNT} views exceeds this, less any reserve. */
    private static final long HISTORY_FREE_BYTES = (96 + 18) << 20;

    private static final int COPY_COUNT = 8;
    private static final int STALL_SECONDS = 20;
    private static final String DROP_COPIES = IntStream.range(0, COPY_COUNT)
            .mapToObj("DROP MATERIALIZED VIEW copy%d;"::formatted)
            .collect(Collectors.joining());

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

    @ParameterizedTest
    @CsvSource({"2, false", "4, false", "2, true"})
    void checkpointsAgainAfterViewsWhoseHistoryDoesNotFitAreDropped(int workerCount, boolean restartsWorkers) {
        try (TestCluster cluster = new TestCluster(1, workerCount)) {
            long cursor = overflowHistory(cluster, "10 minutes");
            int droppedViewId = cluster.getClient().getViewId("copy0");
            if (restartsWorkers) {
                restartWorkers(cluster);
            }

            dropCopies(cluster);

            waitForCheckpoint(cluster);
            restartWorkers(cluster);
            assertHistoryExpired(cluster, droppedViewId, cursor);
            assertThat(countDeltaRows(cluster, cluster.getClient().getViewId("prefixes"), cursor))
                    .isEqualTo(ROW_COUNT);
            cluster.verifyResults();
        }
    }

    @Test
    @KnownBug(id = "R914", failure = "the used bytes after the drop")
    void freesADroppedTableOnDisksThatOtherFilesHaveFilled() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            cluster.getClient().stopTraffic();
            insertDocuments(cluster);
            waitForCheckpoint(cluster);
            cluster.runForSeconds(700);
            List<SimulatedDisk> disks = listLogDisks(cluster);
            long usedBytes = disks.getFirst().getUsedBytes();
            disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));

            cluster.changeCatalog("DROP TABLE documents");
            cluster.runForSeconds(120);

            assertThat(disks.getFirst().getUsedBytes())
                    .as("the used bytes after the drop")
                    .isLessThan(usedBytes / 2);
        }
    }

    @Test
    void checkpointsAgainAfterTheRowsOfAJoinAreDeleted() {
        verifyCheckpointAfterDeletion(FullLogDisksTest::truncateDocuments, FREE_BYTES);
    }

    @Test
    @KnownBug(id = "H132", failure = "the checkpoint after the deletion")
    void checkpointsAgainAfterHalfOfTheRowsOfAJoinAreDeleted() {
        Expression predicate = Calls.bind(
                ScalarFunction.LESS,
                new Expression.ColumnReference(0, DataType.BIGINT),
                new Expression.Literal(ROW_COUNT / 2L, DataType.BIGINT));
        verifyCheckpointAfterDeletion(
                cluster -> cluster.waitFor(cluster.getClient()
                        .submitChanges((catalog, builder) -> builder.addChange(ChangeShape.forDeleteWhere(
                                catalog.getTable("documents").definition(), predicate)))),
                FREE_BYTES);
    }

    private static void verifyCheckpointAfterDeletion(Consumer<TestCluster> deletion, long freeBytes) {
        WorkerConfiguration worker = TestCluster.WORKER.withStorage(new StorageOptions(1, Long.MAX_VALUE));
        try (TestCluster cluster = new TestCluster(1, 2, worker, TestCluster.COORDINATOR)) {
            cluster.changeCatalog("""
                    CREATE TABLE documents (id bigint, body text);
                    CREATE TABLE labels (id bigint PRIMARY KEY, label bigint);
                    CREATE MATERIALIZED VIEW labeled AS SELECT d.body, l.label FROM documents d JOIN labels l ON l.id = d.id;
                    """);
            insertDocuments(cluster);
            cluster.runForSeconds(STALL_SECONDS);
            cluster.getClient().stopTraffic();
            waitForCheckpoint(cluster);
            deletion.accept(cluster);
            long deletionTimestamp = cluster.getClient().getAcknowledgedTimestamp();

            limitFreeBytes(cluster, freeBytes);
            cluster.runForSeconds(STALL_SECONDS);

            assertThat(cluster.getStatus().checkpointTimestamp())
                    .as("the checkpoint after the deletion")
                    .isGreaterThan(deletionTimestamp);
            restartWorkers(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void freesThePartlyUploadedHistoryOfDroppedViews() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            overflowHistory(cluster, "5 minutes");
            long usedBytes = listLogDisks(cluster).getFirst().getUsedBytes();

            dropCopies(cluster);

            waitForCheckpoint(cluster);
            cluster.runForSeconds(30);
            assertThat(listLogDisks(cluster).getFirst().getUsedBytes())
                    .isLessThan(usedBytes - ObjectLocator.BLOB_BYTES);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 1000", "100, 4", "600, 1000"})
    void checkpointsAgainOnceTheHistoryThatDoesNotFitHasExpired(int retentionSeconds, long bufferMegabytes) {
        try (TestCluster cluster = createCluster(bufferMegabytes)) {
            long cursor = overflowHistory(cluster, retentionSeconds + " seconds");
            int viewId = cluster.getClient().getViewId("copy0");
            cluster.runForSeconds(retentionSeconds - STALL_SECONDS - 10);
            assertThat(countDeltaRows(cluster, viewId, cursor)).isEqualTo(ROW_COUNT);

            waitForCheckpoint(cluster);

            assertHistoryExpired(cluster, viewId, cursor);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesADropBehindInputForWhichTheHistoryBufferHasNoRoom(boolean isDroppedBeforeStart) {
        try (TestCluster cluster = createCluster(4)) {
            loadDocuments(cluster, "10 minutes");
            cluster.getWorkers().forEach(SimulatedNode::kill);
            truncateDocuments(cluster);
            truncateDocuments(cluster);
            limitFreeBytes(cluster, HISTORY_FREE_BYTES);
            if (!isDroppedBeforeStart) {
                cluster.getWorkers().forEach(SimulatedNode::start);
            }
            cluster.runForSeconds(250);

            cluster.waitFor(cluster.getClient().changeCatalog(DROP_COPIES));
            if (isDroppedBeforeStart) {
                cluster.runForSeconds(5);
                cluster.getWorkers().forEach(SimulatedNode::start);
            }

            waitForCheckpoint(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void deletesExpiredHistoryThatLeavesNoRoomForACheckpoint() {
        CoordinatorConfiguration coordinator =
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(40));
        try (TestCluster cluster = new TestCluster(1, 2, TestCluster.WORKER, coordinator)) {
            loadDocuments(cluster, "5 seconds");
            truncateDocuments(cluster);
            dropCopies(cluster);
            insertDocuments(cluster);
            cluster.runForSeconds(2);

            limitFreeBytes(cluster, FREE_BYTES);

            waitForCheckpoint(cluster);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void defersARescalingUntilItsFullCheckpointFits(int groupCount, int expectedGroupCount) {
        try (TestCluster cluster = new TestCluster(1, 2 * groupCount)) {
            checkpointDocuments(cluster);
            limitFreeBytes(cluster, FREE_BYTES);
            cluster.runForSeconds(2);
            requestRescaling(cluster, expectedGroupCount > groupCount);
            cluster.runForSeconds(STALL_SECONDS);

            assertCheckpointCompletes(cluster);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(groupCount);
            long missingBytes = cluster.getStatus().rescalingMissingLogBytes();
            limitFreeBytes(cluster, FREE_BYTES + missingBytes - (2 << 20));
            cluster.runForSeconds(5);
            assertThat(cluster.getStatus().rescalingMissingLogBytes()).isBetween(1L << 20, 3L << 20);

            cluster.changeCatalog("DROP TABLE documents");

            cluster.waitUntil(status -> status.groupCount() == expectedGroupCount);
            waitForCheckpoint(cluster);
            assertThat(cluster.getStatus().rescalingMissingLogBytes()).isZero();
            cluster.verifyResults();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void rescalesIfTheFullCheckpointBarelyFits(int groupCount, int expectedGroupCount) {
        try (TestCluster cluster = new TestCluster(1, 2 * groupCount)) {
            checkpointDocuments(cluster);
            limitFreeBytes(cluster, LogClient.BULK_RESERVED_BYTES + ROW_COUNT * BODY_BYTES + (1 << 20));
            cluster.runForSeconds(2);

            requestRescaling(cluster, expectedGroupCount > groupCount);

            cluster.waitUntil(status -> status.groupCount() == expectedGroupCount);
            waitForCheckpoint(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void abandonsARescalingIfTheSpaceForItsCheckpointIsUsedUp() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            checkpointDocuments(cluster);
            requestRescaling(cluster, true);
            SimulatedNode added = cluster.getWorkers().getLast();
            added.setComputeDelay(Duration.ofSeconds(1));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            limitFreeBytes(cluster, FREE_BYTES);
            cluster.runForSeconds(2);
            added.setComputeDelay(Duration.ZERO);
            cluster.waitUntil(status -> status.pendingGroupCount() == null);

            assertCheckpointCompletes(cluster);
            assertThat(cluster.getStatus().rescalingMissingLogBytes()).isPositive();

            cluster.changeCatalog("DROP TABLE documents");

            cluster.waitUntil(status -> status.groupCount() == 2);
            waitForCheckpoint(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void mergesAndSplitsGroupsWithoutSpaceForAFullCheckpoint() {
        try (TestCluster cluster = new TestCluster(1, 4)) {
            mergeGroupsOnFullDisks(cluster).forEach(SimulatedNode::start);

            cluster.waitUntil(status -> status.groupCount() == 2);
            assertCheckpointCompletes(cluster);
        }
    }

    /** Each worker is a group with one shard, so three workers can keep four shards only in two groups. */
    @ParameterizedTest
    @CsvSource({"2, 1, 1", "4, 3, 2", "4, 1, 1"})
    void checkpointsAfterAMergeOfUnreplicatedGroupsAndAfterTheirSplit(
            int workerCount, int remainingCount, int expectedGroupCount) {
        try (TestCluster cluster =
                new TestCluster(1, workerCount, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            insertDocuments(cluster);
            waitForCheckpoint(cluster);
            // The next increments have these transfers.
            cluster.runForSeconds(1);
            cluster.getClient().stopTraffic();
            cluster.runForSeconds(1);
            limitFreeBytes(cluster, FREE_BYTES);
            List<SimulatedNode> killedWorkers = cluster.getWorkers().subList(remainingCount, workerCount);

            killedWorkers.forEach(SimulatedNode::kill);

            cluster.waitUntil(status -> status.groupCount() == expectedGroupCount && status.isServing());
            assertCheckpointCompletes(cluster);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(expectedGroupCount);

            killedWorkers.forEach(SimulatedNode::start);

            cluster.waitUntil(status -> status.groupCount() == workerCount);
            assertCheckpointCompletes(cluster);
            restartWorkers(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void mergesIntoAGroupForEachWorkerIfTheFullCheckpointBarelyFits() {
        try (TestCluster cluster =
                new TestCluster(1, 4, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            checkpointDocuments(cluster);
            limitFreeBytes(cluster, LogClient.BULK_RESERVED_BYTES + ROW_COUNT * BODY_BYTES + (2 << 20));

            cluster.getWorkers().getLast().kill();

            cluster.waitUntil(status -> status.groupCount() < 4);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(3);
            assertCheckpointCompletes(cluster);
        }
    }

    @Test
    void checkpointsAfterAMergeWithoutSpaceForAFullCheckpoint() {
        try (TestCluster cluster = new TestCluster(1, 4)) {
            mergeGroupsOnFullDisks(cluster);

            assertCheckpointCompletes(cluster);
        }
    }

    @Test
    @KnownBug(id = "H60", failure = "the checkpoint on full disks")
    void checkpointsAfterAMergeOfFiveGroupsWithoutSpaceForAFullCheckpoint() {
        try (TestCluster cluster =
                new TestCluster(1, 5, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            checkpointDocuments(cluster);
            limitFreeBytes(cluster, FREE_BYTES);

            cluster.getWorkers().getLast().kill();

            cluster.waitUntil(status -> status.groupCount() < 5 && status.isServing());
            assertCheckpointCompletes(cluster);
        }
    }

    @Test
    void deletesExpiredHistoryThatACheckpointLists() {
        CoordinatorConfiguration coordinator =
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(15));
        try (TestCluster cluster = new TestCluster(1, 2, TestCluster.WORKER, coordinator)) {
            loadDocuments(cluster, "5 seconds");
            truncateDocuments(cluster);
            waitForCheckpoint(cluster);
            dropCopies(cluster);
            insertDocuments(cluster);
            long timestamp = cluster.getClient().getPublishedTimestamp();

            limitFreeBytes(cluster, FREE_BYTES);
            cluster.runForSeconds(120);

            assertThat(cluster.getStatus().checkpointTimestamp())
                    .as("the checkpoint after the listed history has expired")
                    .isGreaterThan(timestamp);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "4, true"})
    void restoresACheckpointWhoseExpiredHistoryIsDeleted(int workerCount, boolean losesLeader) {
        try (TestCluster cluster = createClusterWithLongInterval(workerCount)) {
            loadDocuments(cluster, "5 seconds");
            long cursor = cluster.getClient().getPublishedTimestamp();
            truncateDocuments(cluster);
            waitForCheckpoint(cluster);
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
            enlargeNextCheckpoint(cluster);
            long usedBytes = getUsedBytes(cluster);
            runOnFullDisks(cluster, 1);
            if (losesLeader) {
                cluster.simulation.getNodes().getFirst().kill();
                cluster.simulation.getNodes().getFirst().start();
            }

            runOnFullDisks(cluster, 110);

            assertThat(getUsedBytes(cluster)).isLessThan(usedBytes - (long) COPY_COUNT * ROW_COUNT * BODY_BYTES / 2);
            assertThat(cluster.getStatus().checkpointTimestamp()).isEqualTo(checkpointTimestamp);
            cluster.getWorkers().forEach(SimulatedNode::kill);
            cluster.getWorkers().forEach(SimulatedNode::start);
            runOnFullDisks(cluster, 15);
            List<Long> generations = cluster.getGenerations(cluster.getWorkers().getFirst());
            listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(1L << 40));
            waitForCheckpoint(cluster);
            waitForCheckpoint(cluster);
            assertThat(cluster.getGenerations(cluster.getWorkers().getFirst())).isEqualTo(generations);
            assertHistoryExpired(cluster, cluster.getClient().getViewId("copy0"), cursor);
            assertThat(countDeltaRows(cluster, cluster.getClient().getViewId("prefixes"), cursor))
                    .isEqualTo(ROW_COUNT);
            cluster.verifyResults();
        }
    }

    @Test
    void deletesOlderCheckpointsOnceNoReadNeedsThem() {
        try (TestCluster cluster = createClusterWithLongInterval(2)) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            cluster.getClient().stopTraffic();
            insertDocuments(cluster);
            cluster.runForSeconds(80);
            truncateDocuments(cluster);
            waitForCheckpoint(cluster);
            enlargeNextCheckpoint(cluster);
            long usedBytes = getUsedBytes(cluster);

            runOnFullDisks(cluster, 45);
            assertThat(getUsedBytes(cluster)).isGreaterThan(usedBytes - ObjectLocator.BLOB_BYTES);
            runOnFullDisks(cluster, 60);

            assertThat(getUsedBytes(cluster)).isLessThan(usedBytes - ObjectLocator.BLOB_BYTES);
            listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(1L << 40));
            restartWorkers(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void checkpointsAfterARescalingThatCopiesRepeatedTextsToMoreShards() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            requestGrowthWithRepeatedTexts(cluster);

            verifyGrowthWithReportedSpace(cluster, FREE_BYTES);
        }
    }

    @Test
    void abandonsARescalingWithSpaceOnlyForTheOldCheckpointOfRepeatedTexts() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            requestGrowthWithRepeatedTexts(cluster);
            SimulatedNode added = cluster.getWorkers().getLast();
            added.setComputeDelay(Duration.ofSeconds(1));
            long freeBytes = FREE_BYTES;
            while (cluster.getStatus().pendingGroupCount() == null) {
                freeBytes += 2 << 20;
                limitFreeBytes(cluster, freeBytes);
                cluster.runForSeconds(3);
                assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
            }
            added.setComputeDelay(Duration.ZERO);

            cluster.runForSeconds(STALL_SECONDS);

            assertCheckpointCompletes(cluster);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
            assertThat(cluster.getStatus().rescalingMissingLogBytes()).isBetween(1L, 2L * ROW_COUNT * BODY_BYTES);
            verifyGrowthWithReportedSpace(cluster, freeBytes);
        }
    }

    private static void requestGrowthWithRepeatedTexts(TestCluster cluster) {
        checkpointDocuments(cluster);
        cluster.changeCatalog("CREATE MATERIALIZED VIEW repeated AS SELECT count(*) FROM"
                + " (SELECT DISTINCT a.id, b.body FROM documents a JOIN documents b ON a.id % 6 = b.id % 6) pairs");
        // The older checkpoints are deleted meanwhile, so that no space becomes free later.
        cluster.runForSeconds(240);
        limitFreeBytes(cluster, FREE_BYTES);
        cluster.runForSeconds(2);
        requestRescaling(cluster, true);
        cluster.runForSeconds(STALL_SECONDS);
    }

    private static void verifyGrowthWithReportedSpace(TestCluster cluster, long freeBytes) {
        long missingBytes = cluster.getStatus().rescalingMissingLogBytes();
        assertThat(missingBytes).isPositive();

        limitFreeBytes(cluster, freeBytes + missingBytes + (2 << 20));
        cluster.waitUntil(status -> status.groupCount() == 2);
        long switchTimestamp = cluster.getClient().getPublishedTimestamp();
        cluster.runForSeconds(60);

        assertThat(cluster.getStatus().checkpointTimestamp())
                .as("the checkpoint after a rescaling with repeated texts")
                .isGreaterThan(switchTimestamp);
    }

    @Test
    void deletesCoveredInputThatLeavesNoRoomForACheckpoint() {
        checkCoveredInputIsDeleted(true);
    }

    @Test
    void deletesCoveredInputThatSharesAFileWithLaterInput() {
        checkCoveredInputIsDeleted(false);
    }

    /** A log node begins a new input file when it restarts. */
    private static void checkCoveredInputIsDeleted(boolean restartsLogNodes) {
        try (TestCluster cluster = createClusterWithShortRetention(Duration.ofSeconds(100))) {
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
            cluster.getClient().stopTraffic();
            waitForCheckpoint(cluster);
            insertDocuments(cluster);
            waitForCheckpoint(cluster);
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
            List<Long> generations = cluster.getGenerations(cluster.getWorkers().getFirst());
            if (restartsLogNodes) {
                listLogNodes(cluster).forEach(SimulatedNode::kill);
                listLogNodes(cluster).forEach(SimulatedNode::start);
                cluster.runForSeconds(10);
            }
            enlargeNextCheckpoint(cluster);

            limitFreeBytes(cluster, FREE_BYTES);
            cluster.runForSeconds(330);

            assertThat(cluster.getStatus().checkpointTimestamp())
                    .as("the checkpoint after the covered input has expired")
                    .isGreaterThan(checkpointTimestamp);
            assertThat(cluster.getGenerations(cluster.getWorkers().getFirst())).isEqualTo(generations);
            restartWorkers(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void boundsTheLeaseTableDuringAbandonedCheckpoints() {
        try (TestCluster cluster = createClusterWithShortRetention(Duration.ofSeconds(15))) {
            cluster.getClient().stopTraffic();
            waitForCheckpoint(cluster);
            enlargeNextCheckpoint(cluster);
            limitFreeBytes(cluster, FREE_BYTES);
            cluster.runForSeconds(120);
            int earlierCount = countLeaseEntries(cluster);
            assertThat(earlierCount).isPositive();

            cluster.runForSeconds(240);

            assertThat(countLeaseEntries(cluster))
                    .as("the roots and ranges in the lease table")
                    .isLessThan(2 * earlierCount);
        }
    }

    @Test
    void deletesTheHistoryThatARestartedWorkerWrote() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            overflowHistory(cluster, "10 minutes");
            long usedBytes = getUsedBytes(cluster);
            cluster.getWorkers().forEach(SimulatedNode::kill);

            cluster.getWorkers().forEach(SimulatedNode::start);
            runOnFullDisks(cluster, 45);

            assertThat(getUsedBytes(cluster)).isLessThan(usedBytes - ObjectLocator.BLOB_BYTES);
        }
    }

    @Test
    void expiresHistoryWhileItsFullBufferStopsTheInput() {
        try (TestCluster cluster = createCluster(4)) {
            loadDocuments(cluster, "100 seconds");
            stallOnFullHistoryBuffer(cluster);
            long timestamp = cluster.getClient().getPublishedTimestamp();
            cluster.runForSeconds(90);
            assertThat(cluster.getStatus().checkpointTimestamp()).isLessThanOrEqualTo(timestamp);

            waitForCheckpoint(cluster);

            cluster.verifyResults();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsTheHistoryOfWorkersThatArePaused(int pausedCount) {
        WorkerConfiguration worker =
                TestCluster.WORKER.withBufferBytes(TestCluster.WORKER.exchangeRetentionBytes(), 4 << 20);
        CoordinatorConfiguration coordinator =
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(15));
        try (TestCluster cluster = new TestCluster(1, 2, worker, coordinator)) {
            loadDocuments(cluster, "10 minutes");
            long cursor = cluster.getClient().getPublishedTimestamp();
            truncateDocuments(cluster);
            enlargeNextCheckpoint(cluster);
            cluster.runForSeconds(3);
            runOnFullDisks(cluster, 20);
            List<SimulatedNode> replicas = cluster.getReplicas(0);
            List<SimulatedNode> paused = replicas.subList(0, pausedCount);

            paused.forEach(SimulatedNode::pause);
            for (int second = 0; second < 40; second++) {
                // A refusal of any other worker has this effect.
                cluster.getClient().getWorkers().getCoordinator().reportFullDisks();
                runOnFullDisks(cluster, 1);
            }
            paused.forEach(SimulatedNode::resume);

            List<Long> generations = cluster.getGenerations(replicas.getFirst());
            if (pausedCount == 1) {
                // The deleted history is computed again, which needs its space.
                listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(1L << 40));
                replicas.getLast().kill();
            }
            cluster.runForSeconds(5);
            assertThat(countDeltaRows(cluster, cluster.getClient().getViewId("copy0"), cursor))
                    .isEqualTo(ROW_COUNT);
            listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(1L << 40));
            waitForCheckpoint(cluster);
            assertThat(cluster.getGenerations(replicas.getFirst())).isEqualTo(generations);
            cluster.verifyResults();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void appliesACatalogChangeBehindInputForWhichTheHistoryBufferHasNoRoom(
            boolean replacesViews, boolean restartsWorkers) {
        try (TestCluster cluster = createCluster(4)) {
            loadDocuments(cluster, "1 day");
            stallOnFullHistoryBuffer(cluster);
            cluster.runForSeconds(30);

            cluster.waitFor(cluster.getClient()
                    .commitCatalogTransaction(
                            replacesViews
                                    ? DROP_COPIES + "CREATE MATERIALIZED VIEW ids AS SELECT id FROM documents"
                                    : formatRetentionChange("1 second")));
            if (restartsWorkers) {
                restartWorkers(cluster);
            }

            waitForCheckpoint(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void keepsHistoryWhoseRetentionIsLengthenedWhileItStopsTheInput() {
        try (TestCluster cluster = createCluster(4)) {
            loadDocuments(cluster, "100 seconds");
            long cursor = cluster.getClient().getPublishedTimestamp();
            stallOnFullHistoryBuffer(cluster);
            cluster.runForSeconds(30);

            cluster.waitFor(cluster.getClient().changeCatalog(formatRetentionChange("1 day")));

            cluster.runForSeconds(120);
            listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(1L << 40));
            waitForCheckpoint(cluster);
            assertThat(countDeltaRows(cluster, cluster.getClient().getViewId("copy0"), cursor))
                    .isEqualTo(ROW_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesSavedHistoryWhileThatOfOtherViewsStopsTheInput(boolean dropsViews) {
        try (TestCluster cluster = createCluster(4)) {
            loadDocuments(cluster, "1 day");
            truncateDocuments(cluster);
            cluster.changeCatalog("CREATE TABLE attachments (id bigint PRIMARY KEY, body text)");
            insertRows(cluster, "attachments");
            // Both replicas upload the history of these views, which together is less than that of the copies.
            for (int index = 0; index < 3; index++) {
                cluster.changeCatalog(
                        "CREATE MATERIALIZED VIEW other%d WITH (history_retention = '2 days') AS SELECT id, body FROM attachments"
                                .formatted(index));
            }
            waitForCheckpoint(cluster);
            stallOnFullHistoryBuffer(cluster, "attachments");
            long timestamp = cluster.getClient().getPublishedTimestamp();
            // No history fits, but compaction does, so that no garbage remains.
            runWithFreeBytes(cluster, 60, 90 << 20);
            cluster.runForSeconds(30);
            assertThat(cluster.getStatus().checkpointTimestamp()).isLessThanOrEqualTo(timestamp);

            cluster.waitFor(
                    cluster.getClient().changeCatalog(dropsViews ? DROP_COPIES : formatRetentionChange("1 second")));

            waitForCheckpoint(cluster);
            cluster.verifyResults();
        }
    }

    @Test
    void storesARefusedBlobOnceOnTheNodeThatHasSpace() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            overflowHistory(cluster, "10 minutes");
            SimulatedDisk disk = listLogDisks(cluster).getFirst();
            long usedBytes = disk.getUsedBytes();
            listLogDisks(cluster).forEach(other -> other.setCapacityBytes(other == disk ? 1L << 40 : 0));

            for (int second = 0; second < 20; second++) {
                cluster.runForSeconds(1);
                assertThat(disk.getUsedBytes()).isLessThan(usedBytes + 3L * ObjectLocator.BLOB_BYTES);
            }
        }
    }

    private static TestCluster createClusterWithLongInterval(int workerCount) {
        return new TestCluster(
                1,
                workerCount,
                TestCluster.WORKER,
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(15)));
    }

    private static TestCluster createClusterWithShortRetention(Duration checkpointInterval) {
        SequencerConfiguration defaults = TestCluster.SEQUENCER;
        SequencerConfiguration sequencer = new SequencerConfiguration(
                defaults.members(),
                null,
                defaults.logCopyCount(),
                defaults.minLogCopyCount(),
                defaults.timestampInterval(),
                Duration.ofMinutes(2),
                defaults.logNodeTimeout(),
                defaults.snapshotEntryCount());
        return new TestCluster(
                1,
                2,
                TestCluster.WORKER,
                CoordinatorConfiguration.DEFAULT.withCheckpointInterval(checkpointInterval),
                sequencer);
    }

    private static int countLeaseEntries(TestCluster cluster) {
        SimulatedNode sequencer = cluster.simulation.getNodes().getFirst();
        Messenger messenger = cluster.getClient().getMessenger();
        SequencerProtocol.FenceResponse fence = cluster.waitFor(messenger.call(
                sequencer.getAddress(), SequencerProtocol.GET_GARBAGE_FENCE, new Empty(), TestCluster.TIMEOUT));
        return fence.leases().stream()
                .mapToInt(lease -> lease.roots().size() + lease.blobs().ranges().size())
                .sum();
    }

    private static void enlargeNextCheckpoint(TestCluster cluster) {
        cluster.changeCatalog("CREATE TABLE attachments (id bigint PRIMARY KEY, body text)");
        insertRows(cluster, "attachments");
    }

    /** Takes away the space that is freed meanwhile, so that no large blob fits. */
    private static void runOnFullDisks(TestCluster cluster, int seconds) {
        runWithFreeBytes(cluster, seconds, 28 << 20);
    }

    private static void runWithFreeBytes(TestCluster cluster, int seconds, long freeBytes) {
        for (int step = 0; step < 20 * seconds; step++) {
            limitFreeBytes(cluster, freeBytes);
            cluster.simulation.runFor(Duration.ofMillis(50));
        }
    }

    private static long getUsedBytes(TestCluster cluster) {
        return listLogDisks(cluster).getFirst().getUsedBytes();
    }

    private static TestCluster createCluster(long historyBufferMegabytes) {
        WorkerConfiguration worker = TestCluster.WORKER.withBufferBytes(
                TestCluster.WORKER.exchangeRetentionBytes(), historyBufferMegabytes << 20);
        return new TestCluster(1, 2, worker, TestCluster.COORDINATOR);
    }

    /** Checkpoints a table with {@link #COPY_COUNT} views of all its text, and one view of a sixtieth. */
    private static void loadDocuments(TestCluster cluster, String copyRetention) {
        cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
        cluster.getClient().stopTraffic();
        insertDocuments(cluster);
        cluster.changeCatalog(
                "CREATE MATERIALIZED VIEW prefixes AS SELECT id, left(body, 1600) AS prefix FROM documents");
        for (int index = 0; index < COPY_COUNT; index++) {
            cluster.changeCatalog(
                    "CREATE MATERIALIZED VIEW copy%d WITH (history_retention = '%s') AS SELECT id, body FROM documents"
                            .formatted(index, copyRetention));
        }
        waitForCheckpoint(cluster);
    }

    /** Stops the checkpoints by a timestamp whose history does not fit, and returns a cursor before it. */
    private static long overflowHistory(TestCluster cluster, String copyRetention) {
        loadDocuments(cluster, copyRetention);
        long cursor = cluster.getClient().getPublishedTimestamp();
        cluster.getWorkers().forEach(worker -> worker.setComputeDelay(Duration.ofMillis(100)));
        truncateDocuments(cluster);
        long timestamp = cluster.getClient().getPublishedTimestamp();
        limitFreeBytes(cluster, HISTORY_FREE_BYTES);
        cluster.getWorkers().forEach(worker -> worker.setComputeDelay(Duration.ofMillis(1)));
        cluster.runForSeconds(STALL_SECONDS);
        assertThat(cluster.getStatus().checkpointTimestamp()).isLessThanOrEqualTo(timestamp);
        return cursor;
    }

    private static void stallOnFullHistoryBuffer(TestCluster cluster) {
        stallOnFullHistoryBuffer(cluster, "documents");
    }

    /** Commits a timestamp whose history fits neither the disks nor a small buffer, and one with input after it. */
    private static void stallOnFullHistoryBuffer(TestCluster cluster, String tableName) {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        truncateTable(cluster, tableName);
        truncateTable(cluster, tableName);
        limitFreeBytes(cluster, HISTORY_FREE_BYTES);
        cluster.getWorkers().forEach(SimulatedNode::start);
    }

    private static String formatRetentionChange(String retention) {
        return IntStream.range(0, COPY_COUNT)
                .mapToObj(index ->
                        "ALTER MATERIALIZED VIEW copy%d SET (history_retention = '%s');".formatted(index, retention))
                .collect(Collectors.joining());
    }

    private static void truncateDocuments(TestCluster cluster) {
        truncateTable(cluster, "documents");
    }

    private static void truncateTable(TestCluster cluster, String tableName) {
        cluster.waitFor(cluster.getClient()
                .submitChanges((catalog, builder) -> builder.addChange(
                        ChangeShape.forTruncate(catalog.getTable(tableName).definition()))));
    }

    private static void requestRescaling(TestCluster cluster, boolean isGrowth) {
        if (isGrowth) {
            cluster.addWorker(TestCluster.WORKER);
            cluster.addWorker(TestCluster.WORKER);
        } else {
            cluster.waitFor(cluster.getClient()
                    .getWorkers()
                    .getCoordinator()
                    .setDraining(cluster.getWorkers().getLast().getAddress(), true));
        }
    }

    private static void checkpointDocuments(TestCluster cluster) {
        cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY, body text)");
        cluster.getClient().stopTraffic();
        insertDocuments(cluster);
        cluster.runForSeconds(2);
        waitForCheckpoint(cluster);
    }

    /** Kills three of the four workers, and returns them once the remaining one serves. */
    private static List<SimulatedNode> mergeGroupsOnFullDisks(TestCluster cluster) {
        checkpointDocuments(cluster);
        limitFreeBytes(cluster, FREE_BYTES);
        List<SimulatedNode> killedWorkers = cluster.getWorkers().subList(1, 4);
        killedWorkers.forEach(SimulatedNode::kill);
        cluster.runForSeconds(STALL_SECONDS);
        cluster.waitUntil(status -> status.groupCount() == 1 && status.isServing());
        return killedWorkers;
    }

    private static void assertCheckpointCompletes(TestCluster cluster) {
        long timestamp = cluster.getStatus().checkpointTimestamp();
        cluster.runForSeconds(STALL_SECONDS);
        assertThat(cluster.getStatus().checkpointTimestamp())
                .as("the checkpoint on full disks")
                .isGreaterThan(timestamp);
    }

    private static void dropCopies(TestCluster cluster) {
        cluster.changeCatalog(DROP_COPIES);
    }

    private static void restartWorkers(TestCluster cluster) {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.getWorkers().forEach(SimulatedNode::start);
        cluster.runForSeconds(15);
    }

    private static void limitFreeBytes(TestCluster cluster, long freeBytes) {
        listLogDisks(cluster).forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + freeBytes));
    }

    private static void waitForCheckpoint(TestCluster cluster) {
        long timestamp = cluster.getClient().getPublishedTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);
    }

    /** Reads the history of {@code viewId} after {@code cursor} up to its first deltas, and returns their row count. */
    private static int countDeltaRows(TestCluster cluster, int viewId, long cursor) {
        List<CompletedTimestamp> page = cluster.waitFor(
                cluster.getClient().getWorkers().readHistory(ViewSelection.ofViews(Set.of(viewId)), cursor, 64 << 20));
        int rowCount = page.stream()
                .flatMap(completed -> completed.deltas().stream())
                .mapToInt(ViewDelta::rowCount)
                .sum();
        return rowCount > 0
                ? rowCount
                : countDeltaRows(cluster, viewId, page.getLast().timestamp());
    }

    private static void assertHistoryExpired(TestCluster cluster, int viewId, long cursor) {
        assertThatThrownBy(() -> countDeltaRows(cluster, viewId, cursor))
                .satisfies(failure ->
                        assertThat(LockstepException.from(failure).getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }

    private static List<SimulatedDisk> listLogDisks(TestCluster cluster) {
        return listLogNodes(cluster).stream().map(SimulatedNode::getDisk).toList();
    }

    private static List<SimulatedNode> listLogNodes(TestCluster cluster) {
        return cluster.simulation.getNodes().stream()
                .filter(node -> node.getAddress().host().startsWith("log"))
                .toList();
    }

    private static void insertDocuments(TestCluster cluster) {
        insertRows(cluster, "documents");
    }

    private static void insertRows(TestCluster cluster, String tableName) {
        Random random = new Random(1);
        for (long index = 0; index < ROW_COUNT; index++) {
            long id = index;
            byte[] body = new byte[BODY_BYTES / 2];
            random.nextBytes(body);
            cluster.waitFor(cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(
                            ChangeShape.forInsert(catalog.getTable(tableName).definition()),
                            id,
                            TextWords.fromString(HexFormat.of().formatHex(body), builder.getPool()))));
        }
    }
}
