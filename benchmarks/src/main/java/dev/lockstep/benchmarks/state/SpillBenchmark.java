package dev.lockstep.benchmarks.state;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import org.HdrHistogram.Histogram;

/**
 * Restores what {@link CheckpointBenchmark} wrote under a memory budget, and runs the treasury traffic as fast as it goes. Run it on a machine whose page
 * cache cannot hold the state.
 *
 * <pre>
 * CHECKPOINT_DIRECTORY SCALE BUDGET_MB LOGICAL_RATE LOGICAL_SECONDS
 * </pre>
 */
public final class SpillBenchmark {
    private static final int STEP_MILLIS = 100;
    private static final int REPORT_SECONDS = 10;

    private SpillBenchmark() {}

    public static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[3]);
        Path directory = Path.of(arguments[0]);
        try (MemoryBudget budget = MemoryBudget.create(Long.parseLong(arguments[2]) << 20, directory);
                TreasuryEngine engine = new TreasuryEngine(
                        new LocalEngine(new CheckpointDirectory(directory).restoreShards(budget), true),
                        Double.parseDouble(arguments[1]),
                        rate,
                        STEP_MILLIS)) {
            for (int seconds = 0; seconds < Integer.parseInt(arguments[4]); seconds += REPORT_SECONDS) {
                Histogram stepNanos = new Histogram(3);
                while (stepNanos.getTotalCount() < REPORT_SECONDS * 1000 / STEP_MILLIS) {
                    stepNanos.recordValue(engine.runStep());
                }
                System.out.printf(
                        "%.0f transactions/s; steps %s; resident %d MB, of which cached rows %d MB, spilled %d MB%n",
                        rate * STEP_MILLIS * 1e6 / stepNanos.getMean(),
                        Durations.formatPercentiles(stepNanos),
                        budget.getResidentBytes() >> 20,
                        budget.getCacheBytes() >> 20,
                        budget.getSpilledBytes() >> 20);
            }
        }
    }
}
