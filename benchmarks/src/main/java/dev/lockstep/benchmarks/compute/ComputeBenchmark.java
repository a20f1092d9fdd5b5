package dev.lockstep.benchmarks.compute;

import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.benchmarks.workload.WorkloadCatalog;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.EmbeddedBackend;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures view maintenance alone, without durability, network or subscribers. The timed work runs from encoded change
 * segments to encoded, checksummed view deltas: decoding, base tables with their undo logs, exchanges and operators. The
 * traffic is generated beforehand.
 */
public final class ComputeBenchmark {
    /** 2027-01-01 00:00 UTC. A fixed start makes runs with time windows comparable. */
    private static final long START_TIMESTAMP = 1_798_761_600_000L;

    private static final int SETTLEMENT_COUNT = 5;
    private static final int MAX_SETTLEMENT_CHANGE_COUNT = 200_000;

    private final ComputeOptions options;
    private final PrintStream log;
    private final LocalEngine engine;
    private final EmbeddedBackend backend;
    private final Map<String, Object> figures = new LinkedHashMap<>();

    private StageProfile stages = new StageProfile();

    private ComputeBenchmark(ComputeOptions options, PrintStream log) {
        this.options = options;
        this.log = log;
        this.engine = new LocalEngine(options.threadCount(), true);
        this.backend = new EmbeddedBackend(engine, START_TIMESTAMP);
    }

    /** Loads the workload's data, runs its traffic and checks the views. Progress goes to {@code log}. */
    public static ComputeReport run(Workload workload, ComputeOptions options, PrintStream log) {
        ComputeBenchmark benchmark = new ComputeBenchmark(options, log);
        try (EmbeddedBackend _ = benchmark.backend) {
            return benchmark.runPhases(workload);
        }
    }

    private ComputeReport runPhases(Workload workload) {
        Catalog catalog = WorkloadCatalog.create(backend.getCachedCatalog(), workload, options.disabledRules());
        backend.runStep(1, List.of(), catalog);
        OutputChecker checker = new OutputChecker(catalog, backend.openSession());
        backend.setOutputListener(checker::acceptOutputs);
        InputGenerator input = new InputGenerator(workload, catalog, options.threadCount());
        loadData(input);
        checker.startCheckingInvariants();

        int warmUpStepCount = options.getWarmUpStepCount();
        List<InputGenerator.Step> steps = input.generateTraffic(
                        backend.getTimestamp(), workload.getPeakRate(), options.transactionsPerTimestamp())
                .limit(warmUpStepCount + options.getMeasuredStepCount())
                .toList();
        log.printf(
                "Running up to %d timestamps of %d transactions on %d threads%n",
                steps.size(), options.transactionsPerTimestamp(), options.threadCount());
        int firstMeasuredIndex = runSteps(
                        steps.subList(0, warmUpStepCount), options.maxDuration().dividedBy(2))
                .length;
        log.println("Measuring after the warm-up");
        measureSteps(steps.subList(firstMeasuredIndex, firstMeasuredIndex + options.getMeasuredStepCount()), checker);

        measureSettlements(input);
        log.println("Comparing views with their queries");
        figures.put(
                "checked_views", checker.compareWithQueries(workload.getPrincipalViewNames(), options.checkDuration()));
        return new ComputeReport(figures, checker.getFailures());
    }

    private void loadData(InputGenerator input) {
        log.println("Loading the initial data");
        long startNanos = System.nanoTime();
        input.generateLoad(backend.getTimestamp(), this::runStep);
        figures.put("load_seconds", roundToHundredths((System.nanoTime() - startNanos) / 1e9));
        figures.put("loaded_state_bytes", getStateBytes());
    }

    private void measureSteps(List<InputGenerator.Step> steps, OutputChecker checker) {
        if (options.printsProfile()) {
            engine.getShards().forEach(Shard::enableProfiling);
        }
        OperatorProfile startProfile = OperatorProfile.collect(engine);
        long startRowCount = checker.getRowCount();
        long startSizeBytes = checker.getSizeBytes();
        stages = new StageProfile();
        long[] stepNanos = runSteps(steps, options.maxDuration());
        Arrays.sort(stepNanos);
        long transactionCount = (long) stepNanos.length * options.transactionsPerTimestamp();
        figures.put(
                "transactions_per_second",
                Math.round(transactionCount * 1e9 / Arrays.stream(stepNanos).sum()));
        figures.put("measured_transactions", transactionCount);
        figures.put("threads", options.threadCount());
        figures.put("transactions_per_timestamp", options.transactionsPerTimestamp());
        figures.put("step_p50_ms", roundToHundredths(stepNanos[stepNanos.length / 2] / 1e6));
        figures.put("step_p99_ms", roundToHundredths(stepNanos[(int) (stepNanos.length * 0.99)] / 1e6));
        figures.put("stage_mean_and_slowest_us", stages.listMicros());
        figures.put(
                "deltas_per_transaction",
                roundToHundredths((double) (checker.getRowCount() - startRowCount) / transactionCount));
        figures.put(
                "output_bytes_per_transaction",
                roundToHundredths((double) (checker.getSizeBytes() - startSizeBytes) / transactionCount));
        figures.put("final_state_bytes", getStateBytes());
        if (options.printsProfile()) {
            OperatorProfile.collect(engine).print(startProfile, engine.getActiveCatalog(), transactionCount, log);
        }
    }

    /** Times steps that hold one large transaction each. A short run gets smaller ones. */
    private void measureSettlements(InputGenerator input) {
        int changeCount = Math.clamp(options.measuredTransactionCount() / 40 * 4, 4, MAX_SETTLEMENT_CHANGE_COUNT);
        stages = new StageProfile();
        long[] stepNanos = runSteps(
                input.generateSettlements(backend.getTimestamp(), SETTLEMENT_COUNT, changeCount),
                options.maxDuration());
        if (stepNanos.length > 0) {
            figures.put("settlement_changes", changeCount);
            figures.put(
                    "settlement_ms",
                    Arrays.stream(stepNanos)
                            .mapToObj(nanos -> roundToHundredths(nanos / 1e6))
                            .toList());
            figures.put("settlement_stage_mean_and_slowest_us", stages.listMicros());
        }
    }

    /** Runs steps until they have taken longer than {@code maxDuration}, and returns their durations in nanoseconds. */
    private long[] runSteps(List<InputGenerator.Step> steps, Duration maxDuration) {
        long[] stepNanos = new long[steps.size()];
        int stepCount = 0;
        for (long totalNanos = 0; stepCount < steps.size() && totalNanos <= maxDuration.toNanos(); stepCount++) {
            stepNanos[stepCount] = runStep(steps.get(stepCount));
            totalNanos += stepNanos[stepCount];
            stages.addStep(engine);
        }
        return Arrays.copyOf(stepNanos, stepCount);
    }

    /** Returns the step's duration in nanoseconds. */
    private long runStep(InputGenerator.Step step) {
        long startNanos = System.nanoTime();
        backend.runStep(step.elapsedMillis(), step.segments(), null);
        return System.nanoTime() - startNanos;
    }

    private long getStateBytes() {
        return engine.getShards().stream()
                .mapToLong(shard -> shard.getStatistics().sizeBytes())
                .sum();
    }

    private static double roundToHundredths(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
