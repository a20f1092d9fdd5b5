package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TextWords;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** After a restart, a large keyless table loads behind the first steps; the steps that need its rows must wait. */
class DeferredRestoreTest {
    private static final long NOTE_COUNT = 40;
    private static final long DELETED_COUNT = 4;
    private static final String PADDING = "x".repeat(300_000);

    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 4);

    @Test
    void replaysDeletesOfRowsThatAreNotLoadedYet() {
        insertNotes();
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

    @Test
    void retainsDeferredPartsThatNewerCheckpointsReplace() {
        cluster.runForSeconds(6);
        insertNotes();
        cluster.runForSeconds(6);
        SimulatedNode restarted = cluster.getReplicas(0).getLast();
        restarted.setComputeDelay(Duration.ofSeconds(10));
        cluster.restartWorker(restarted, TestCluster.WORKER);
        cluster.runForSeconds(3);
        deleteNotes(0, 0);
        deleteNotes(0, 1);

        assertThat(cluster.observePhases(restarted, Duration.ofMinutes(2)))
                .containsExactly(Phase.RESTORING, Phase.RUNNING);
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

    private void insertNotes() {
        cluster.changeCatalog("""
                CREATE TABLE notes (parity bigint, id bigint, body text);
                CREATE MATERIALIZED VIEW counts AS SELECT parity, count(*) AS n FROM notes GROUP BY parity;
                """);
        for (long index = 0; index < NOTE_COUNT; index++) {
            long id = index;
            cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(
                            ChangeShape.forInsert(catalog.getTable("notes").definition()),
                            id % 2,
                            id,
                            TextWords.fromString(id + PADDING, builder.getPool())));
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
