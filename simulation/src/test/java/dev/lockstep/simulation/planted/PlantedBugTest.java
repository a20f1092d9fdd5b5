package dev.lockstep.simulation.planted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.raft.RemovedRestartGate;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.SeedRunner;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.client.ClientWorkload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.simulation.inputlog.InputLogWorkload;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shows that the checks can fail: each test plants one bug and expects a seed that violates the matching invariant. */
class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 200;

    @Test
    void catchesSkippedFsyncOnLogNodes() {
        // The acknowledged blobs are gone, so the input behind them can never be read.
        assertCaught(InputLogWorkload::new, NodeRole.LOG, SkippedFsync::new, Invariant.RECOVERY);
    }

    @Test
    void catchesSkippedFsyncOnSequencers() {
        assertCaught(InputLogWorkload::new, NodeRole.SEQUENCER, SkippedFsync::new, Invariant.RECORD_AGREEMENT);
    }

    @Test
    void catchesRemovedRestartGate() {
        assertCaught(InputLogWorkload::new, NodeRole.SEQUENCER, RemovedRestartGate::new, Invariant.RECORD_AGREEMENT);
    }

    @Test
    void catchesStaleReadAfterFailover() {
        assertCaught(
                EngineWorkload::new, NodeRole.SEQUENCER, StaleReadAfterFailover::new, Invariant.STRICT_READ_FRESHNESS);
    }

    @Test
    void catchesPublicationBeforeTheFrontier() {
        assertCaught(EngineWorkload::new, NodeRole.GATEWAY, EarlyPublication::new, Invariant.FROM_SCRATCH_EQUALITY);
    }

    @Test
    void catchesDuplicatedDelta() {
        assertCaught(EngineWorkload::new, NodeRole.GATEWAY, DuplicatedDelta::new, Invariant.FROM_SCRATCH_EQUALITY);
    }

    @Test
    void catchesUnchainedEntries() {
        assertCaught(
                ClientWorkload::new, NodeRole.SEQUENCER, RewrittenRequests::unchainEntries, Invariant.STREAM_PREFIX);
    }

    @Test
    void catchesUnmatchedPredecessor() {
        assertCaught(
                ClientWorkload::new,
                NodeRole.SEQUENCER,
                RewrittenRequests::ignoreFirstSequence,
                Invariant.STREAM_PREFIX);
    }

    @Test
    void catchesEpochThatOutlivesItsRefusal() {
        assertCaught(
                ClientWorkload::new, NodeRole.SEQUENCER, RewrittenRequests::ignoreEpochEnd, Invariant.TRUTHFUL_REPLY);
    }

    private static void assertCaught(
            BiFunction<Simulation, EnvironmentDecorator, Workload> workloadFactory,
            NodeRole faultyRole,
            UnaryOperator<Environment> bug,
            Invariant expected) {
        EnvironmentDecorator decorator =
                (role, environment) -> role == faultyRole ? bug.apply(environment) : environment;
        boolean isCaught = LongStream.range(0, MAX_SEED_COUNT)
                .parallel()
                .mapToObj(seed ->
                        SeedRunner.findFailure(seed, simulation -> workloadFactory.apply(simulation, decorator)))
                .anyMatch(failure -> failure.isPresent()
                        && Throwables.getRootCause(failure.get()) instanceof Invariant.Violation violation
                        && violation.getInvariant() == expected);

        assertThat(isCaught)
                .as("one of %d seeds violates %s", MAX_SEED_COUNT, expected)
                .isTrue();
    }
}
