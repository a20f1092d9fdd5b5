package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.plan.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard under a {@link TestSupervisor}, whose control records the test chooses. */
final class SupervisedShard implements AutoCloseable {
    final TestSupervisor supervisor = new TestSupervisor();
    final Shard shard;

    SupervisedShard(ShardConfiguration configuration) {
        shard = new Shard(configuration);
        shard.getControl().setSupervisor(supervisor);
    }

    /** Runs the next timestamp with the proposed control record, but logs no failure, as in a replay. */
    StepOutput runStep(@Nullable ChangeSegment segment, @Nullable Catalog catalog) {
        ControlRecord control =
                new ControlRecord(List.of(), shard.getControl().proposeControl().backfill(), SemanticsVersion.CURRENT);
        List<InputSegment> segments = segment == null ? List.of() : List.of(new InputSegment(0, segment, 0));
        shard.beginStep(new StepInput(shard.getTimestamp() + 1, segments, catalog, control));
        for (int stage = 0; shard.hasNextStage(); stage++) {
            byte[][] payloads = shard.runStage(stage, List.of());
            boolean isComplete = false;
            while (!isComplete) {
                isComplete = shard.getControl().completeStage(payloads, !shard.hasNextStage());
            }
        }
        return shard.finishStep();
    }

    @Override
    public void close() {
        shard.close();
    }
}
