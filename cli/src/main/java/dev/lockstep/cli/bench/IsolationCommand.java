package dev.lockstep.cli.bench;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmarks.isolation.ExpensiveSql;
import dev.lockstep.benchmarks.isolation.ExtendedSql;
import dev.lockstep.benchmarks.isolation.GatewayAccount;
import dev.lockstep.benchmarks.isolation.IsolationBenchmark;
import dev.lockstep.benchmarks.isolation.Scenario;
import dev.lockstep.benchmarks.isolation.Scenarios;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.server.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep bench-isolation}. */
@Command(
        name = "bench-isolation",
        description = "Runs expensive statements on a temporary cluster, and measures their effect on another user.")
public final class IsolationCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-18s %6s %8s %9s %12s %11s  %s%n";

    @Mixin
    private LocalClusterOptions clusterOptions = new LocalClusterOptions();

    @Option(
            names = "--scenarios",
            paramLabel = "REGEX",
            description = "The fixed scenarios to run. Default: all, or none with --seeds.")
    private @Nullable String scenarioPattern;

    @Option(names = "--seeds", paramLabel = "N", description = "The number of scenarios of random statements.")
    private int seedCount;

    @Option(names = "--first-seed", paramLabel = "N", description = "The seed of the first random scenario.")
    private long firstSeed = 1;

    @Option(names = "--read-only", description = "Random statements neither write nor create views.")
    private boolean isReadOnly;

    @Option(
            names = "--extended",
            description =
                    "Random statements are recursions, replacements, indexes, copies, snapshots and savepoints instead.")
    private boolean isExtended;

    @Option(names = "--duration", paramLabel = "DURATION", description = "The time for each scenario.")
    private Duration duration = Duration.ofSeconds(10);

    @Option(names = "--verbose", description = "Prints each statement and its outcome.")
    private boolean isVerbose;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Scenario> scenarios = selectScenarios();
        try (TemporaryCluster temporary = TemporaryCluster.start(clusterOptions);
                IsolationBenchmark benchmark = startBenchmark(temporary.getCluster())) {
            System.out.printf(
                    ROW_FORMAT, "scenario", "exits", "p99_ms", "stall_ms", "read_p99_ms", "overrun_ms", "outcomes");
            boolean hasViolation = false;
            for (Scenario scenario : scenarios) {
                IsolationBenchmark.Result result = benchmark.runScenario(scenario, duration);
                System.out.printf(
                        ROW_FORMAT,
                        result.scenario(),
                        result.exitedNodeCount(),
                        result.visibleP99Millis(),
                        result.maxStallMillis(),
                        result.readP99Millis(),
                        result.timeoutOverrunMillis(),
                        result.outcomeCounts());
                result.violations().forEach(violation -> System.out.println("  VIOLATION: " + violation));
                hasViolation |= !result.violations().isEmpty();
                if (result.exitedNodeCount() > 0) {
                    break;
                }
            }
            return hasViolation ? 1 : 0;
        }
    }

    private List<Scenario> selectScenarios() {
        if (isExtended && isReadOnly) {
            throw new IllegalArgumentException("--extended writes, so it cannot be combined with --read-only");
        }
        String pattern = Objects.requireNonNullElse(scenarioPattern, seedCount > 0 ? "" : ".*");
        List<Scenario> fixed = Scenarios.listScenarios();
        List<Scenario> selected = Stream.concat(
                        fixed.stream().filter(scenario -> scenario.name().matches(pattern)),
                        LongStream.range(firstSeed, firstSeed + seedCount)
                                .mapToObj(seed -> isExtended
                                        ? ExtendedSql.createScenario(seed)
                                        : ExpensiveSql.createScenario(seed, isReadOnly)))
                .toList();
        if (selected.isEmpty()) {
            throw new IllegalArgumentException("--scenarios=%s matches none of %s"
                    .formatted(pattern, fixed.stream().map(Scenario::name).toList()));
        }
        return selected;
    }

    private IsolationBenchmark startBenchmark(LocalCluster cluster) throws IOException {
        Map<String, String> urls = cluster.getUrls(cluster.listGatewayPorts().getFirst());
        List<LocalNode> nodes = cluster.getNodes();
        return new IsolationBenchmark(
                GatewayAccount.fromUrls(
                        URI.create(requireNonNull(urls.get("sql_url"))),
                        URI.create(requireNonNull(urls.get("client_url")))),
                () -> nodes.stream()
                        .filter(node -> cluster.getProcess(node).findProcess().isEmpty())
                        .map(LocalNode::id)
                        .toList(),
                isVerbose ? System.out::println : _ -> {});
    }
}
