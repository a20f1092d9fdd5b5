package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.join.MultimapJoin;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.topology.OutputSeal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Published output does not depend on the layout, the limits or the platform of a later replay. */
class FinalityTest {
    private static final String PAIRS_VIEW = """
        CREATE MATERIALIZED VIEW pairs AS
            SELECT a.k % 2, count(*) FROM a JOIN a AS b ON a.k = b.k AND a.id + b.id <> -1 GROUP BY 1""";
    private static final String PAIRS = "CREATE TABLE a (id bigint PRIMARY KEY, k bigint NOT NULL); " + PAIRS_VIEW;

    /** One shard exceeds it with the rows of {@link #insertRows}, and each of two shards does not. */
    private static final WorkerConfiguration LIMITED = TestCluster.WORKER.withDataflow(new DataflowOptions(
            new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 8_000), 32, SemanticsVersion.CURRENT));

    private static final Map<List<Long>, Long> PAIR_ROWS = Map.of(List.of(0L, 5_000L), 1L, List.of(1L, 5_000L), 1L);
    private static final CoordinatorConfiguration NO_CHECKPOINTS =
            TestCluster.COORDINATOR.withCheckpointInterval(Duration.ofMinutes(5));

    @Test
    void keepsFailureInAnotherLayoutUntilTheViewIsRebuilt() {
        try (TestCluster cluster = new TestCluster(1, 2, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            insertRows(cluster);
            List<ViewError> errors = cluster.getClient().getPublished().errors();
            assertThat(errors)
                    .singleElement()
                    .extracting(ViewError::getMessage)
                    .asString()
                    .contains("max_join_rows=8000");
            List<String> published = summarizeHistory(cluster, startTimestamp);

            cluster.addWorker(LIMITED);
            cluster.addWorker(LIMITED);
            cluster.waitUntil(status -> status.groupCount() == 2);
            cluster.runForSeconds(2);
            assertThat(summarizeHistory(cluster, startTimestamp)).containsSequence(published);
            assertThat(cluster.getStatus().views())
                    .anyMatch(view -> view.name().equals("pairs") && view.suspensionReason() != null);

            cluster.changeCatalog("REFRESH MATERIALIZED VIEW pairs");
            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
            assertThat(cluster.waitFor(cluster.getClient().scanPairs("pairs"))).isEqualTo(PAIR_ROWS);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(1_000);
            cluster.verifyResults();
        }
    }

    @Test
    void finishesDrainBySuspendingViewAtANewTimestamp() {
        try (TestCluster cluster = new TestCluster(7, 4, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            insertRows(cluster);
            List<String> published = summarizeHistory(cluster, startTimestamp);
            drainTwoWorkers(cluster);
            for (int batchIndex = 1; cluster.getStatus().groupCount() == 2; batchIndex++) {
                assertThat(batchIndex).isLessThan(200);
                submitRows(cluster, batchIndex);
                cluster.simulation.runFor(Duration.ofMillis(100));
            }
            cluster.runForSeconds(2);

            List<ViewError> errors = cluster.getClient().getPublished().errors();
            assertThat(errors)
                    .singleElement()
                    .extracting(ViewError::getMessage)
                    .asString()
                    .contains("max_join_rows=8000");
            long failureTimestamp = errors.getFirst().failure().timestamp();
            assertThat(cluster.waitFor(cluster.getClient()
                            .getWorkers()
                            .readHistory(ViewSelection.EMPTY, startTimestamp, 16 << 20)))
                    .anyMatch(output -> output.timestamp() == failureTimestamp)
                    .allMatch(output -> output.errors().isEmpty() == (output.timestamp() < failureTimestamp));
            assertThat(summarizeHistory(cluster, startTimestamp)).containsSequence(published);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(1_000);
            cluster.verifyResults();
        }
    }

    @Test
    void finishesDrainWithoutSuspendingAViewThatOneReplicaComputes() {
        try (TestCluster cluster = new TestCluster(7, 4, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            SimulatedNode limited = cluster.getWorkers().get(2);
            SimulatedNode enlarged = cluster.getWorkers().get(3);
            enlarged.setComputeDelay(Duration.ofMillis(100));
            drainTwoWorkers(cluster);
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            submitRows(cluster, 0);
            enlarged.setComputeDelay(Duration.ofMillis(1));
            cluster.waitUntil(status -> status.pendingGroupCount() == null);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(2);

            cluster.restartWorker(enlarged, TestCluster.WORKER);
            enlarged.setComputeDelay(Duration.ofMillis(100));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            submitRows(cluster, 1);
            cluster.runForSeconds(1);
            enlarged.setComputeDelay(Duration.ofMillis(1));
            cluster.waitUntil(status -> status.groupCount() == 1);
            cluster.waitForState(limited, WorkerClusterStatus.State.SERVING);

            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
            cluster.verifyResults();
        }
    }

    @Test
    @KnownBug(id = "R68", failure = "the errors during the drain.*max_join_rows=8000")
    void suspendsNoViewThatOnlyTheLargerLayoutComputes() {
        try (TestCluster cluster = new TestCluster(9, 4, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            insertRows(cluster);
            assertThat(cluster.getClient().getPublished().errors()).isEmpty();

            drainTwoWorkers(cluster);
            for (int batchIndex = 1; batchIndex < 200; batchIndex++) {
                submitRows(cluster, batchIndex);
                cluster.simulation.runFor(Duration.ofMillis(100));
                assertThat(cluster.getClient().getPublished().errors())
                        .as("the errors during the drain")
                        .isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"REFRESH MATERIALIZED VIEW pairs", "DROP MATERIALIZED VIEW pairs; " + PAIRS_VIEW})
    void finishesDrainWhileAViewOverTheLimitIsRebuilt(String rebuildSql) {
        try (TestCluster cluster = new TestCluster(9, 4, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            drainTwoWorkers(cluster);
            for (int batchIndex = 0; cluster.getClient().getPublished().errors().isEmpty(); batchIndex++) {
                assertThat(batchIndex).isLessThan(200);
                submitRows(cluster, batchIndex);
                cluster.simulation.runFor(Duration.ofMillis(100));
            }
            SimulatedNode slow = cluster.getWorkers().getLast();
            slow.setComputeDelay(Duration.ofSeconds(1));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            cluster.runForSeconds(1);
            long pendingGeneration = cluster.getGenerations(slow).getLast();

            cluster.changeCatalog(rebuildSql);
            submitRows(cluster, 200);
            cluster.runForSeconds(2);
            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
            long publishedTimestamp = cluster.getClient().getPublishedTimestamp();
            slow.setComputeDelay(Duration.ofMillis(1));
            cluster.waitUntil(status -> status.groupCount() == 1);
            cluster.runForSeconds(2);

            assertThat(cluster.getGenerations(slow)).endsWith(pendingGeneration);
            List<ViewError> errors = cluster.getClient().getPublished().errors();
            assertThat(errors)
                    .singleElement()
                    .extracting(ViewError::getMessage)
                    .asString()
                    .contains("max_join_rows=8000");
            assertThat(readFailedTimestamps(cluster, publishedTimestamp - 1).getFirst())
                    .matches(output -> output.timestamp() == publishedTimestamp && hasRetroactiveFailure(output));
            cluster.getWorkers().forEach(worker -> cluster.restartWorker(worker, TestCluster.WORKER));
            cluster.verifyResults();
            assertThat(ViewError.listFailures(cluster.getClient().getPublished().errors()))
                    .isEqualTo(ViewError.listFailures(errors));
            cluster.changeCatalog(rebuildSql);
            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        }
    }

    @Test
    void keepsViewIfANewerCheckpointLetsTheDrainFinish() {
        try (TestCluster cluster = new TestCluster(8, 4, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            insertRows(cluster);
            drainTwoWorkers(cluster);
            cluster.waitUntil(status -> status.groupCount() == 1);
            cluster.runForSeconds(2);

            assertThat(cluster.waitFor(cluster.getClient().scanPairs("pairs"))).isEqualTo(PAIR_ROWS);
            cluster.verifyResults();
        }
    }

    @Test
    void marksTheTimestampsAtWhichAReplayWithLowerLimitsFailsAPublishedView() {
        try (TestCluster cluster = new TestCluster(10, 2, TestCluster.WORKER, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            submitRows(cluster, 0);
            cluster.simulation.runFor(Duration.ofMillis(300));
            CompletedTimestamp published = cluster.getClient().getPublished();
            assertThat(published.errors()).isEmpty();

            cluster.getWorkers().forEach(worker -> cluster.restartWorker(worker, LIMITED));
            cluster.verifyResults();
            cluster.runForSeconds(2);

            List<CompletedTimestamp> failed = readFailedTimestamps(cluster, startTimestamp);
            assertThat(failed)
                    .filteredOn(output -> output.timestamp() <= published.timestamp())
                    .isNotEmpty()
                    .allMatch(FinalityTest::hasRetroactiveFailure);
            assertThat(hasRetroactiveFailure(failed.getLast())).isFalse();
        }
    }

    @Test
    void marksNoTimestampIfAllReplicasMeetTheLimitAtANewOne() {
        try (TestCluster cluster = new TestCluster(11, 2, LIMITED, NO_CHECKPOINTS)) {
            cluster.changeCatalog(PAIRS);
            cluster.runForSeconds(1);
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            insertRows(cluster);

            assertThat(readFailedTimestamps(cluster, startTimestamp))
                    .isNotEmpty()
                    .noneMatch(FinalityTest::hasRetroactiveFailure);
        }
    }

    private static List<CompletedTimestamp> readFailedTimestamps(TestCluster cluster, long afterTimestamp) {
        return cluster
                .waitFor(cluster.getClient().getWorkers().readHistory(ViewSelection.EMPTY, afterTimestamp, 16 << 20))
                .stream()
                .filter(output -> !output.errors().isEmpty())
                .toList();
    }

    private static boolean hasRetroactiveFailure(CompletedTimestamp output) {
        return output.errors().getFirst().failure().isRetroactive();
    }

    @Test
    void keepsViewThatOneReplicaCanCompute() {
        try (TestCluster cluster = new TestCluster(2, 2)) {
            SimulatedNode limited = cluster.getWorkers().getFirst();
            cluster.restartWorker(limited, LIMITED);
            cluster.waitForState(limited, WorkerClusterStatus.State.SERVING);
            cluster.changeCatalog(PAIRS);
            insertRows(cluster);
            cluster.waitForState(limited, WorkerClusterStatus.State.SERVING);

            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
            assertThat(cluster.waitFor(cluster.getClient().scanPairs("pairs"))).isEqualTo(PAIR_ROWS);
            cluster.verifyResults();
        }
    }

    @Test
    void activatesViewAtThePublishedTimestampWithAnyShardCount() {
        try (TestCluster cluster = new TestCluster(3, 3, LIMITED, NO_CHECKPOINTS.withReplicaCount(1))) {
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            cluster.changeCatalog("CREATE TABLE a (id bigint PRIMARY KEY, k bigint NOT NULL)");
            insertRows(cluster);
            cluster.changeCatalog("CREATE MATERIALIZED VIEW ranked AS SELECT id, rank() OVER (ORDER BY k) FROM a");
            cluster.runForSeconds(1);
            List<String> published = summarizeHistory(cluster, startTimestamp);

            cluster.getWorkers().getFirst().kill();
            cluster.waitUntil(status -> status.groupCount() == 2 && status.isServing());
            cluster.verifyResults();
            assertThat(summarizeHistory(cluster, startTimestamp)).containsSequence(published);
        }
    }

    @Test
    void discardsCursorsIfAReplayContradictsTheSeal() {
        try (TestCluster cluster = new TestCluster(4, 4, TestCluster.WORKER, NO_CHECKPOINTS)) {
            List<Long> discardedTimestamps = new ArrayList<>();
            WorkerClient workers = cluster.getClient().getWorkers();
            workers.setDiscardListener(discardedTimestamps::add);
            CompletedTimestamp published = cluster.getClient().getPublished();
            OutputChecksum other = new OutputChecksum(
                    published.checksum().scope(), published.checksum().sum() + 1);
            long generation =
                    cluster.getGenerations(cluster.getWorkers().getFirst()).getFirst();
            cluster.getWorkers().forEach(SimulatedNode::kill);
            // The history's first timestamp from there on has the checksum that is compared.
            cluster.waitFor(workers.getCoordinator()
                    .getTopology(0, new OutputSeal(generation, published.timestamp() + 1_500, other, 0)));
            cluster.runForSeconds(2);
            cluster.getWorkers().forEach(SimulatedNode::start);

            cluster.simulation.runUntil(
                    () -> cluster.getClient().getPublishedTimestamp() > published.timestamp() + 1_500,
                    TestCluster.TIMEOUT);
            assertThat(discardedTimestamps).singleElement().matches(timestamp -> timestamp > published.timestamp());
            cluster.verifyResults();
        }
    }

    @Test
    void suspendsOnlyTheViewsThatAnotherPlatformAffects() {
        try (TestCluster cluster = new TestCluster(5, 2)) {
            cluster.changeCatalog("""
        CREATE TABLE events (id bigint PRIMARY KEY, at timestamptz);
        CREATE MATERIALIZED VIEW local_times AS SELECT id, at AT TIME ZONE 'Europe/Rome' FROM events""");
            WorkerConfiguration upgraded = TestCluster.WORKER.withDataflow(new DataflowOptions(
                    ResourceLimits.SUPERVISED, 32, new SemanticsVersion(SemanticsVersion.CURRENT.revision(), "other")));
            for (SimulatedNode worker : cluster.getWorkers()) {
                cluster.restartWorker(worker, upgraded);
                cluster.waitForState(worker, WorkerClusterStatus.State.SERVING);
                cluster.runForSeconds(1);
                assertThat(cluster.getClient().getPublished().errors())
                        .singleElement()
                        .matches(error -> error.viewId() == cluster.getClient().getViewId("local_times")
                                && error.failure().isOutdated());
                assertThat(cluster.getStatus().isUpgrading())
                        .isEqualTo(worker.equals(cluster.getWorkers().getFirst()));
            }

            cluster.changeCatalog("REFRESH MATERIALIZED VIEW local_times");
            assertThat(cluster.getClient().getPublished().errors()).isEmpty();
            cluster.verifyResults();
        }
    }

    @Test
    void replaysWithoutViewWhoseOperatorThrows() {
        try (TestCluster cluster = new TestCluster(6, 2)) {
            cluster.setWorkerDecorator(FinalityTest::makeJoinsThrow);
            cluster.getWorkers().forEach(worker -> cluster.restartWorker(worker, TestCluster.WORKER));
            cluster.changeCatalog(PAIRS);
            insertRows(cluster);

            cluster.verifyResults();
            assertThat(cluster.getClient().getPublished().errors())
                    .singleElement()
                    .extracting(ViewError::getMessage)
                    .asString()
                    .contains("ArithmeticException: planted");
        }
    }

    /** Every operator reads the clock. */
    private static Environment makeJoinsThrow(Environment environment) {
        Clock clock = Reflection.newProxy(Clock.class, (_, method, arguments) -> {
            if (StackWalker.getInstance()
                    .<Boolean>walk(frames -> frames.limit(20)
                            .anyMatch(frame -> frame.getClassName().equals(MultimapJoin.class.getName())))) {
                throw new ArithmeticException("planted");
            }
            return method.invoke(environment.getClock(), arguments);
        });
        return Reflection.newProxy(
                Environment.class,
                (_, method, arguments) ->
                        method.getReturnType() == Clock.class ? clock : method.invoke(environment, arguments));
    }

    private static void drainTwoWorkers(TestCluster cluster) {
        for (SimulatedNode worker : cluster.getWorkers().subList(0, 2)) {
            cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(worker.getAddress(), true));
        }
    }

    private static void insertRows(TestCluster cluster) {
        submitRows(cluster, 0);
        cluster.runForSeconds(1);
    }

    /** Inserts 1,000 rows with 100 join keys that no other {@code batchIndex} has. */
    private static void submitRows(TestCluster cluster, long batchIndex) {
        cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
            for (int id = 0; id < 1_000; id++) {
                builder.addChange(
                        ChangeShape.forInsert(catalog.getTable("a").definition()),
                        batchIndex * 1_000 + id,
                        batchIndex * 100 + id % 100);
            }
        }));
    }

    private static List<String> summarizeHistory(TestCluster cluster, long afterTimestamp) {
        return cluster
                .waitFor(cluster.getClient().getWorkers().readHistory(ViewSelection.EMPTY, afterTimestamp, 16 << 20))
                .stream()
                .map(output -> "%d %d %s %s"
                        .formatted(
                                output.timestamp(),
                                output.activeCatalogVersion(),
                                ViewError.listFailures(output.errors()),
                                output.checksum()))
                .toList();
    }
}
