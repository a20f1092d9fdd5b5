package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.cluster.ClusterBenchmark;
import dev.lockstep.benchmarks.cluster.RunOptions;
import dev.lockstep.benchmarks.cluster.RunReport;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.verifier.protocol.Gateway;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep bench}. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Run an open-loop workload with subscribers, and check the answers. Without --url or"
                + " --data-directory it starts and deletes a local cluster.")
public final class BenchCommand implements Callable<Integer> {
    @Mixin
    private final WorkloadOptions workloadOptions = new WorkloadOptions();

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean isJson;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "A running cluster: lockstep://user:password@host:port,...")
    private @Nullable String url;

    @Option(
            names = "--http-url",
            split = ",",
            paramLabel = "URL",
            description =
                    "With --url, the gateways' HTTP ports, for the latency of each stage: http[s]://user:password@host:port.")
    private List<URI> httpUrls = new ArrayList<>();

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "A running local cluster.")
    private @Nullable Path dataDirectory;

    @Option(names = "--loaded", description = "The cluster already holds the workload's tables, views and data.")
    private boolean isLoaded;

    @Option(names = "--duration", defaultValue = "120s", description = "The length of the measurement.")
    private Duration duration = Duration.ZERO;

    @Option(names = "--warm-up", defaultValue = "30s", description = "Traffic before the measurement.")
    private Duration warmUp = Duration.ZERO;

    @Option(
            names = "--history",
            paramLabel = "LENGTH",
            defaultValue = "0s",
            description = "Past traffic to load in bulk before the warm-up, which ages the cluster.")
    private Duration history = Duration.ZERO;

    @Option(names = "--allow-shortfall", description = "Pass although the cluster does not sustain the rate.")
    private boolean allowsShortfall;

    @Option(names = "--rate", description = "Transactions per second. Default: the workload's peak.")
    private @Nullable Double rate;

    @Option(names = "--producers", paramLabel = "N", description = "Producer connections.")
    private int producerCount = 16;

    @Option(
            names = "--http-input",
            description = "Send the traffic as JSON over HTTP instead of through the Java client.")
    private boolean usesHttpInput;

    @Option(names = "--subscribers", paramLabel = "N", description = "Subscriber connections.")
    private int subscriberCount = 5000;

    @Option(names = "--lookup-rate", description = "Key lookups per second.")
    private double lookupRate = 2000;

    @Option(
            names = "--settlement-rows",
            paramLabel = "N",
            description = "The changes of the large transaction every 10 s; 0 for none.")
    private int settlementChangeCount = 200_000;

    @Option(
            names = "--fault",
            paramLabel = "KIND:NODE@OFFSET+LENGTH",
            converter = Fault.Converter.class,
            showDefaultValue = Visibility.NEVER,
            description = "Pause, slow or kill a local node, the 'leader' or 'all': pause:worker-0@30s+10s.")
    private List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--disconnect-at",
            paramLabel = "OFFSET",
            description = "When all subscribers disconnect, to resume together after --disconnect-for.")
    private @Nullable Duration outageOffset;

    @Option(
            names = "--disconnect-for",
            paramLabel = "LENGTH",
            defaultValue = "30s",
            description = "The age of their cursors.")
    private Duration outageLength = Duration.ZERO;

    @Option(
            names = "--snapshots-at",
            paramLabel = "OFFSET",
            description = "When a fifth more subscribers connect at once.")
    private @Nullable Duration snapshotStormOffset;

    @Option(
            names = "--timeline",
            paramLabel = "FILE",
            description = "Write the highest visible latency of each 50 ms as CSV.")
    private @Nullable Path timelineFile;

    @Mixin
    private final LocalClusterOptions clusterOptions = new LocalClusterOptions();

    @Mixin
    private final ComputeOnlyOptions computeOptions = new ComputeOnlyOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = workloadOptions.createWorkload(isLoaded);
        if (computeOptions.isSelected()) {
            return computeOptions.runBenchmark(workload, duration, isJson);
        }
        LocalCluster cluster = dataDirectory == null ? null : new LocalCluster(dataDirectory);
        if (url != null) {
            if (cluster == null && !faults.isEmpty()) {
                throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "--fault needs a local cluster");
            }
            return runBenchmark(workload, url, cluster);
        }
        if (cluster != null) {
            return runBenchmark(workload, cluster.getClientUrl(), cluster);
        }
        System.err.println("starting a local cluster...");
        try (TemporaryCluster temporary = TemporaryCluster.start(clusterOptions)) {
            return runBenchmark(workload, temporary.getCluster().getClientUrl(), temporary.getCluster());
        }
    }

    private List<URI> listHttpUrls(@Nullable LocalCluster cluster) throws IOException {
        List<URI> urls = new ArrayList<>(httpUrls);
        if (cluster != null && urls.isEmpty()) {
            for (var ports : cluster.listGatewayPorts()) {
                urls.add(URI.create(cluster.getUrls(ports).get("http_url")));
            }
        }
        return urls;
    }

    private int runBenchmark(Workload workload, String clientUrl, @Nullable LocalCluster cluster)
            throws IOException, InterruptedException {
        RunOptions options = new RunOptions(
                Objects.requireNonNullElse(rate, workload.getPeakRate()),
                warmUp,
                duration,
                history,
                allowsShortfall,
                producerCount,
                subscriberCount,
                lookupRate,
                settlementChangeCount,
                isLoaded,
                outageOffset == null ? null : new RunOptions.Outage(outageOffset, outageLength),
                snapshotStormOffset);
        ConsoleObserver observer = new ConsoleObserver(cluster, faults);
        ClientConfiguration configuration = ClientConfiguration.fromUrl(clientUrl);
        List<URI> gatewayUrls = listHttpUrls(cluster);
        if (!gatewayUrls.isEmpty()) {
            URI metricsUrl = gatewayUrls.getFirst();
            observer.enableBreakdown(new Gateway(
                            new Gateway.Urls(metricsUrl, metricsUrl),
                            Optional.ofNullable(configuration.trustedCertificateFile()))
                    .getHttp());
        }
        ClusterBenchmark benchmark = new ClusterBenchmark(workload, options, observer);
        if (usesHttpInput) {
            benchmark.setSenderFactory(HttpSegmentSender.createFactory(gatewayUrls, workload));
        }
        RunReport report = benchmark.run(configuration);
        report.figures().putAll(observer.getBreakdownFigures());
        report.figures().putAll(observer.getRecoveryFigures());
        if (timelineFile != null) {
            List<String> lines = new ArrayList<>(List.of("offset_ms,visible_max_ms"));
            report.timeline().forEach((offsetMillis, micros) -> lines.add(offsetMillis + "," + micros / 1000.0));
            Files.write(timelineFile, lines);
        }
        return ReportPrinter.printReport(report.figures(), report.failures(), isJson);
    }
}
