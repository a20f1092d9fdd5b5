package dev.lockstep.benchmarks.compute;

import dev.lockstep.dataflow.LocalEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Sums the time that shards work in each stage. The difference of the slowest and the mean is time spent waiting. */
final class StageProfile {
    private final List<StageTime> stages = new ArrayList<>();
    private int stepCount;

    private static final class StageTime {
        double meanNanos;
        long slowestNanos;
    }

    /** Adds the engine's last step. */
    void addStep(LocalEngine engine) {
        stepCount++;
        List<LongSummaryStatistics> stageNanos = engine.summarizeStageNanos();
        for (int stage = 0; stage < stageNanos.size(); stage++) {
            if (stage == stages.size()) {
                stages.add(new StageTime());
            }
            stages.get(stage).meanNanos += stageNanos.get(stage).getAverage();
            stages.get(stage).slowestNanos += stageNanos.get(stage).getMax();
        }
    }

    /** Returns, for each part of {@link LocalEngine#summarizeStageNanos}, the mean shard's and the slowest shard's microseconds per step. */
    List<List<Long>> listMicros() {
        return stages.stream()
                .map(time -> List.of(
                        Math.round(time.meanNanos / stepCount / 1e3), Math.round(time.slowestNanos / 1e3 / stepCount)))
                .toList();
    }
}
