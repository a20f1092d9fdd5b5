package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailureArbiterTest {
    private static final long TIMESTAMP = 100;
    private static final ViewFailure REBUILD = new ViewFailure(
            new FailureCause(FailureCause.UNCOMMITTED, TIMESTAMP, 1, "its plan changed", true), List.of(7), Set.of());

    private final Address worker = new Address("worker", 1);
    private final Layout oldLayout = new Layout(1, 1, List.of(List.of(worker)));
    private final Layout newLayout = new Layout(5, 2, List.of(List.of(worker)));
    private final Clock clock = Reflection.newProxy(Clock.class, (_, _, _) -> 0L);
    private final FailureArbiter arbiter =
            new FailureArbiter(new WorkerHealth(clock, CoordinatorConfiguration.DEFAULT), 1, () -> TIMESTAMP);

    /** A shard ignores a failure whose id is not above the logged one, so ids must grow in the order of the commits. */
    @Test
    void commitsNoFailureOfARetiringLayout() {
        Topology switched = Topology.INITIAL.withVersion(9).withLayouts(newLayout, null, oldLayout);
        proposeRebuild(newLayout);
        Topology failed = arbiter.decideProposals(switched).withVersion(10);
        assertThat(failed.viewFailures()).hasSize(1);

        CompletableFuture<FailureArbiter.Verdict> verdict = proposeRebuild(oldLayout);

        assertThat(arbiter.decideProposals(failed).viewFailures()).isEqualTo(failed.viewFailures());
        assertThat(verdict).isCompletedWithValueMatching(FailureArbiter.Verdict::isRejected);
    }

    @Test
    void commitsTheRebuildOfAPendingLayout() {
        proposeRebuild(newLayout);

        Topology failed =
                arbiter.decideProposals(Topology.INITIAL.withVersion(9).withLayouts(oldLayout, newLayout, null));

        assertThat(failed.listViewFailures(newLayout.generation())).hasSize(1);
        assertThat(failed.listViewFailures(oldLayout.generation())).isEmpty();
    }

    private CompletableFuture<FailureArbiter.Verdict> proposeRebuild(Layout layout) {
        return arbiter.addProposal(
                worker, new FailureArbiter.Request(layout.generation(), new FailureProposal(REBUILD, true, 0)));
    }
}
