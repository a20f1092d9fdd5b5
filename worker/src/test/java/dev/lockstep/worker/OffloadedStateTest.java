package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.core.TextWords;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A keyless table and the join that keeps its rows stay in the checkpoint, and are read from the cache or from the log nodes. */
class OffloadedStateTest {
    private static final long NOTE_COUNT = 40;
    private static final long DELETED_COUNT = 4;
    private static final String PADDING = "x".repeat(300_000);

    private static final WorkerConfiguration WORKER =
            TestCluster.WORKER.withStorage(new StorageOptions(1, Long.MAX_VALUE));

    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 4, WORKER, TestCluster.COORDINATOR);

    @Test
    void replaysDeletesOfRowsThatAreNotLoaded() {
        insertNotes(PADDING);
        // One delete per timestamp across a checkpoint, so that the first replayed step has one.
        for (long index = 0; index < 30 * DELETED_COUNT; index++) {
            deleteNotes(1, index / 30 * 2 + 1);
            cluster.simulation.runFor(Duration.ofMillis(50));
        }

        restartWorkers();

        assertThat(scanPairs("counts"))
                .containsOnlyKeys(List.of(0L, NOTE_COUNT / 2), List.of(1L, NOTE_COUNT / 2 - DELETED_COUNT));
        assertThat(scanPairs("notes")).hasSize((int) (NOTE_COUNT - DELETED_COUNT));
        cluster.verifyResults();
    }

    /** The first log nodes stand for cold storage. Their parts stay leased, while later checkpoints go to other nodes. */
    @Test
    void keepsItsReplicasWhileQueriesCannotReadLeasedParts() {
        insertNotes(PADDING);
        cluster.runForSeconds(12);
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, WORKER.withStorage(new StorageOptions(1, 0))));
        List<SimulatedNode> firstLogNodes = cluster.getLogNodes();
        IntStream.range(0, 3).forEach(_ -> cluster.addLogNode());
        cluster.runForSeconds(12);
        firstLogNodes.forEach(SimulatedNode::kill);
        cluster.runForSeconds(12);
        List<Long> generations = cluster.getGenerations(cluster.getWorkers().getFirst());
        long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();

        for (int second = 0; second < 30; second++) {
            CompletableFuture<?> scan = cluster.getClient().scanPairs("notes");
            assertThat(cluster.observePhases(cluster.getWorkers().getFirst(), Duration.ofSeconds(1)))
                    .containsExactly(Phase.RUNNING);
            assertThat(scan).isNotCompleted();
        }

        assertThat(cluster.getGenerations(cluster.getWorkers().getFirst())).isEqualTo(generations);
        assertThat(cluster.getStatus().checkpointTimestamp()).isGreaterThan(checkpointTimestamp + 20_000);
    }

    @Test
    void retainsPartsThatNewerCheckpointsReplace() {
        cluster.runForSeconds(6);
        insertNotes(PADDING);
        cluster.runForSeconds(6);
        SimulatedNode restarted = cluster.getReplicas(0).getLast();
        restarted.setComputeDelay(Duration.ofSeconds(10));
        cluster.restartWorker(restarted, WORKER);
        cluster.runForSeconds(3);
        deleteNotes(0, 0);
        deleteNotes(0, 1);

        assertThat(cluster.observePhases(restarted, Duration.ofMinutes(2)))
                .containsExactly(Phase.RESTORING, Phase.RUNNING);
    }

    @Test
    void restartsFromTheCacheWithoutReadingPartsFromLogNodes() {
        insertNotes("");
        cluster.runForSeconds(14);
        List<Environment> environments = new ArrayList<>();
        cluster.setWorkerDecorator(environment -> {
            environments.add(environment);
            return environment;
        });
        restartWorkers();

        verifyNotes();
        assertThat(environments)
                .hasSize(4)
                .allMatch(environment -> environment
                                .getMetrics()
                                .get("lockstep.worker.cache.missed.bytes")
                                .counter()
                                .count()
                        == 0);
    }

    @Test
    void readsLogNodesInsteadOfCorruptCachedParts() {
        insertNotes("");
        cluster.runForSeconds(14);
        for (int flipCount = 0; flipCount < 200; flipCount++) {
            cluster.getWorkers()
                    .forEach(node ->
                            assertThat(node.getDisk().corruptRandomFile()).isTrue());
        }
        restartWorkers();

        verifyNotes();
    }

    @Test
    void servesAndRescalesWithoutACache() {
        insertNotes("");
        cluster.runForSeconds(7);
        WorkerConfiguration uncached = WORKER.withStorage(new StorageOptions(1, 0));
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, uncached));
        SimulatedNode added = cluster.addWorker(uncached);
        cluster.addWorker(uncached);
        cluster.waitForState(added, WorkerClusterStatus.State.SERVING);
        cluster.runForSeconds(12);

        verifyNotes();
    }

    @Test
    void refusesAScanWhileItsRunsAreUnreachable() {
        insertNotes("");
        cluster.runForSeconds(12);
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, WORKER.withStorage(new StorageOptions(1, 0))));
        cluster.runForSeconds(8);
        List<SimulatedNode> logNodes = cluster.simulation.getNodes().stream()
                .filter(node -> node.getAddress().host().startsWith("log"))
                .toList();
        cluster.getClient().stopTraffic();
        cluster.runForSeconds(1);
        logNodes.forEach(SimulatedNode::kill);

        CompletableFuture<?> scan = cluster.getClient().scanPairs("notes");
        cluster.simulation.runUntil(scan::isDone, TestCluster.TIMEOUT);

        assertThat(LockstepException.from(scan.exceptionNow()).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        logNodes.forEach(SimulatedNode::start);
        cluster.runForSeconds(10);
        verifyNotes();
    }

    /** The second flag follows the first after each delay in turn, so that a checkpoint commits just after the next mark. */
    @Test
    void writesCheckpointsWithoutARestoreAfterMissingAConfirmation() {
        insertNotes("");
        cluster.runForSeconds(12);
        SimulatedNode writer = cluster.getReplicas(0).getFirst();
        List<Long> generations = cluster.getGenerations(writer);

        for (int delayMillis = 300; delayMillis <= 900; delayMillis += 50) {
            cluster.getSequencer().requestCheckpoint(Pools.DEFAULT);
            cluster.runFor(Duration.ofMillis(delayMillis));
            cluster.getSequencer().requestCheckpoint(Pools.DEFAULT);
            assertThat(cluster.observePhases(writer, Duration.ofSeconds(2))).containsExactly(Phase.RUNNING);
        }

        long timestamp = cluster.getClient().getPublishedTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);
        assertThat(cluster.getGenerations(writer)).isEqualTo(generations);
        cluster.runForSeconds(12);
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, WORKER.withStorage(new StorageOptions(1, 0))));
        cluster.runForSeconds(8);
        verifyNotes();
    }

    @Test
    @KnownBug(id = "R122", failure = "the stall of other views by a lookup without a cache")
    void publishesOtherViewsWhileAJoinReadsOldRowsFromLogNodes() {
        insertNotes("");
        cluster.runForSeconds(12);
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, WORKER.withStorage(new StorageOptions(1, 0))));
        cluster.runForSeconds(8);
        cluster.getLogNodes().forEach(node -> node.getDisk().setLatency(Duration.ofMillis(300)));
        cluster.runForSeconds(5);
        cluster.getClient().resetMaxStall();
        cluster.runForSeconds(5);
        long usualStallMillis = cluster.getClient().getMaxStallMillis();

        cluster.getClient()
                .submitChanges((catalog, builder) -> builder.addChange(
                        ChangeShape.forInsert(catalog.getTable("labels").definition()), 7, 70));
        cluster.runForSeconds(5);

        assertThat(cluster.getClient().getMaxStallMillis())
                .as("the stall of other views by a lookup without a cache")
                .isLessThan(usualStallMillis + 100);
    }

    private void verifyNotes() {
        cluster.getClient()
                .submitChanges((catalog, builder) -> builder.addChange(
                        ChangeShape.forInsert(catalog.getTable("labels").definition()), 7, 70));
        cluster.runForSeconds(1);
        assertThat(scanPairs("labeled")).isEqualTo(Map.of(List.of(7L, 70L), 1L));
        assertThat(scanPairs("notes")).hasSize((int) NOTE_COUNT);
        cluster.verifyResults();
    }

    private void deleteNotes(int column, long value) {
        Expression predicate = Calls.bind(
                ScalarFunction.EQUAL,
                new Expression.ColumnReference(column, DataType.BIGINT),
                new Expression.Literal(value, DataType.BIGINT));
        cluster.getClient()
                .submitChanges((catalog, builder) -> builder.addChange(
                        ChangeShape.forDeleteWhere(catalog.getTable("notes").definition(), predicate)));
    }

    private void insertNotes(String padding) {
        cluster.changeCatalog("""
                CREATE TABLE notes (parity bigint, id bigint, body text);
                CREATE MATERIALIZED VIEW counts AS SELECT parity, count(*) AS n FROM notes GROUP BY parity;
                CREATE TABLE labels (id bigint PRIMARY KEY, label bigint);
                CREATE MATERIALIZED VIEW labeled AS SELECT n.id, l.label FROM notes n JOIN labels l ON l.id = n.id;
                """);
        for (long index = 0; index < NOTE_COUNT; index++) {
            long id = index;
            cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(
                            ChangeShape.forInsert(catalog.getTable("notes").definition()),
                            id % 2,
                            id,
                            TextWords.fromString(id + padding, builder.getPool())));
            cluster.simulation.runFor(Duration.ofMillis(50));
        }
    }

    private void restartWorkers() {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.getWorkers().forEach(SimulatedNode::start);
        cluster.runForSeconds(8);
    }

    private Map<List<Long>, Long> scanPairs(String name) {
        CompletableFuture<Map<List<Long>, Long>> rows = cluster.getClient().scanPairs(name);
        cluster.runForSeconds(1);
        return rows.resultNow();
    }
}
