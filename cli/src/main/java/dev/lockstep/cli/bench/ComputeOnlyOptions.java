package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.compute.ComputeBenchmark;
import dev.lockstep.benchmarks.compute.ComputeOptions;
import dev.lockstep.benchmarks.compute.ComputeReport;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.optimizer.relation.Rule;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of {@code lockstep bench --compute-only}. */
final class ComputeOnlyOptions {
    @Option(
            names = "--compute-only",
            description = "Measure view maintenance alone, in this process, as fast as it goes.")
    private boolean isSelected;

    @Option(names = "--threads", paramLabel = "N", description = "Compute-only: shards, each with a thread.")
    private int threadCount = 1;

    @Option(names = "--transactions-per-timestamp", paramLabel = "N", description = "Compute-only: the batch size.")
    private int transactionsPerTimestamp = 15_000;

    @Option(
            names = "--transaction-count",
            paramLabel = "N",
            description =
                    "Compute-only: measured transactions, unless --duration ends first, after half as many of warm-up.")
    private long transactionCount = 6_000_000;

    @Option(
            names = "--check-for",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "Compute-only: the time for checking views beyond the principal ones.")
    private Duration checkDuration = Duration.ZERO;

    @Option(
            names = "--disable-rules",
            split = ",",
            paramLabel = "RULE",
            showDefaultValue = Visibility.NEVER,
            description = "Compute-only: any of ${COMPLETION-CANDIDATES}.")
    private Set<Rule> disabledRules = EnumSet.noneOf(Rule.class);

    @Option(names = "--profile", description = "Compute-only: print each operator's time and state size.")
    private boolean printsProfile;

    boolean isSelected() {
        return isSelected;
    }

    int runBenchmark(Workload workload, Duration maxDuration, boolean isJson) throws IOException {
        ComputeOptions options = new ComputeOptions(
                threadCount,
                transactionsPerTimestamp,
                transactionCount / 2,
                transactionCount,
                maxDuration,
                checkDuration,
                disabledRules,
                printsProfile);
        ComputeReport report = ComputeBenchmark.run(workload, options, System.err);
        return ReportPrinter.printReport(report.figures(), report.failures(), isJson);
    }
}
