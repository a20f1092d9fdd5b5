package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.cluster.ClusterBenchmark;
import dev.lockstep.benchmarks.cluster.RunOptions;
import dev.lockstep.benchmarks.cluster.RunReport;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.cli.cluster.StatusPrinter;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.core.LockstepException;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep demo}. */
@Command(name = "demo", description = "Run the treasury workload on a temporary local cluster, and show live totals.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration WARM_UP = Duration.ofSeconds(3);
    private static final Duration DEFAULT_DURATION = Duration.ofHours(1);
    private static final int PRODUCER_COUNT = 4;
    private static final int SUBSCRIBER_COUNT = 100;
    private static final int LOOKUP_RATE = 20;
    private static final int SETTLEMENT_CHANGE_COUNT = 20_000;
    private static final List<String> QUERIES = List.of(
            "SELECT total FROM total_by_currency WHERE currency = 'EUR'",
            "SELECT coalesce(sum(inflow), 0) FROM branch_flow_card WHERE currency = 'EUR'");

    @Option(
            names = "--duration",
            description =
                    "How long to run before checking the answers and stopping. Without it, the load runs for an hour"
                            + " and the cluster until Ctrl-C.")
    private @Nullable Duration duration;

    @Option(names = "--scale", description = "1 is 40 million accounts and 300,000 transactions/s.")
    private double scale = 0.005;

    @Mixin
    private final LocalClusterOptions clusterOptions = new LocalClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.err.println("starting a local cluster...");
        try (TemporaryCluster temporary = TemporaryCluster.start(clusterOptions);
                LockstepClient client =
                        LockstepClient.connect(temporary.getCluster().getClientUrl())) {
            LocalCluster cluster = temporary.getCluster();
            StatusPrinter.printConnectionHelp(cluster);
            System.out.printf(
                    "Kill any node that 'bin/lockstep cluster status --data-directory %s' lists: the total holds.%n",
                    cluster.getDirectory().path());
            TreasuryWorkload workload = new TreasuryWorkload(scale, 1);
            RunOptions options = new RunOptions(
                    workload.getPeakRate(),
                    WARM_UP,
                    Objects.requireNonNullElse(duration, DEFAULT_DURATION),
                    Duration.ZERO,
                    true,
                    PRODUCER_COUNT,
                    SUBSCRIBER_COUNT,
                    LOOKUP_RATE,
                    SETTLEMENT_CHANGE_COUNT,
                    false,
                    null,
                    null);
            ConsoleObserver observer = new ConsoleObserver(cluster, List.of()) {
                @Override
                String describeState() {
                    return describeTotals(client);
                }
            };
            RunReport report = runWorkload(new ClusterBenchmark(workload, options, observer), cluster);
            if (temporary.isClosed()) {
                // A signal has stopped the cluster, which is what failed the checks.
                return 1;
            }
            int status = ReportPrinter.printReport(report.figures(), report.failures(), false);
            if (duration == null) {
                // The cluster may hold the user's own relations, and the user's DDL may be what ended the load.
                System.err.println("the load has stopped; the cluster runs until Ctrl-C");
                Thread.currentThread().join();
            }
            return status;
        }
    }

    private static RunReport runWorkload(ClusterBenchmark benchmark, LocalCluster cluster)
            throws IOException, InterruptedException {
        try {
            return benchmark.run(ClientConfiguration.fromUrl(cluster.getClientUrl()));
        } catch (LockstepException | CompletionException failure) {
            return new RunReport(
                    Map.of(),
                    new TreeMap<>(),
                    List.of(LockstepException.from(failure).toString()));
        }
    }

    private static String describeTotals(LockstepClient client) {
        return client.queryAsync(QUERIES, QueryOptions.STRICT)
                .thenApply(result -> "  EUR total %s  card inflow %s"
                        .formatted(
                                result.results().getFirst().getValue(0, 0),
                                result.results().getLast().getValue(0, 0)))
                .orTimeout(900, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> "  waiting for the cluster")
                .join();
    }
}
