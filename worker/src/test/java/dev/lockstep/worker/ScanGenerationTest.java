package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.client.ScanPosition;
import dev.lockstep.worker.client.WorkerClient;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scan's position is valid only in its generation, since another may have restored another checkpoint into the same shards. */
class ScanGenerationTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(
            1, 2, TestCluster.WORKER, TestCluster.COORDINATOR.withCheckpointInterval(Duration.ofMinutes(5)));

    private final WorkerClient workers = cluster.getClient().getWorkers();
    private int tableId;
    private ScanPosition position;

    @BeforeEach
    void startScan() {
        cluster.changeCatalog("CREATE TABLE entries (id bigint)");
        cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
            tableId = catalog.getTable("entries").id();
            ChangeShape insert =
                    ChangeShape.forInsert(catalog.getTable("entries").definition());
            LongStream.range(0, 40_000).forEach(id -> builder.addChange(insert, id));
        }));
        cluster.runForSeconds(1);
        ReadRequest request = new ReadRequest(
                tableId, cluster.getClient().getPublishedTimestamp(), Expressions.TRUE, List.of(0), ReadRequest.START);
        position = cluster.waitFor(workers.startScan(request, OptionalLong.empty()))
                .next();
    }

    @Test
    void continuesAfterTheLossOfOneReplica() {
        cluster.getWorkers().getFirst().kill();
        cluster.runForSeconds(5);

        assertThat(cluster.waitFor(workers.continueScan(position)).pages()).isNotEmpty();
    }

    @Test
    void failsAfterARollbackIntoTheSameShardsAndGroups() {
        long generation =
                cluster.getGenerations(cluster.getWorkers().getFirst()).getFirst();
        cluster.getWorkers().forEach(SimulatedNode::kill);
        CompletableFuture<?> pendingPage = workers.continueScan(position);
        cluster.waitFor(workers.getCoordinator().reportDivergence(generation));
        cluster.getWorkers().forEach(SimulatedNode::start);
        cluster.runForSeconds(8);

        for (CompletableFuture<?> page : List.of(pendingPage, workers.continueScan(position))) {
            assertThat(page).isCompletedExceptionally();
            LockstepException failure = LockstepException.from(page.exceptionNow());
            assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(failure).hasMessageContaining("during the scan");
        }
    }
}
