package dev.lockstep.cli.verify;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.lockstep.cli.options.JsonPrinter;
import dev.lockstep.testing.PostgresServer;
import dev.lockstep.verifier.Report;
import dev.lockstep.verifier.Settings;
import dev.lockstep.verifier.Verifier;
import dev.lockstep.verifier.fault.Fault;
import dev.lockstep.verifier.fault.LocalCluster;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.oracle.PostgresOracle;
import dev.lockstep.verifier.workload.FileWorkload;
import dev.lockstep.verifier.workload.FreightWorkload;
import dev.lockstep.verifier.workload.TelecomWorkload;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code lockstep verify} command. */
@Command(
        name = "verify",
        description =
                "Record what clients send and receive while nodes fail, and check it against every promise, with PostgreSQL"
                        + " as the oracle. Without --http-url or --data-directory it starts and deletes a local cluster.")
public final class VerifyCommand implements Callable<Integer> {
    private static final Duration PROMISED_VISIBLE_LATENCY = Duration.ofSeconds(1);

    private enum WorkloadName {
        FREIGHT,
        TELECOM
    }

    @Mixin
    private TargetOptions target = new TargetOptions();

    @Option(names = "--workload", description = "The built-in workload: ${COMPLETION-CANDIDATES}.")
    private WorkloadName workloadName = WorkloadName.FREIGHT;

    @Option(names = "--duration", description = "The time of traffic; a fault that has begun is finished.")
    private Duration duration = Duration.ofMinutes(2);

    @Option(names = "--rate", description = "Transactions per second.")
    private double rate = 5_000;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "The number of producers, of subscribers, and of readers in each mode.")
    private int clientCount = 6;

    @Option(names = "--seed", description = "The seed of the traffic and the faults.")
    private long seed = 1;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description =
                    "For a local cluster: ${COMPLETION-CANDIDATES}. Default: all on a temporary cluster, and otherwise none.")
    private Set<Fault> faults = EnumSet.noneOf(Fault.class);

    @Option(names = "--no-faults", description = "Inject no faults, and expect none from outside.")
    private boolean hasNoFaults;

    @Option(names = "--fault-gap", description = "The time from each recovery to the next fault.")
    private Duration faultGap = Duration.ofSeconds(1);

    @Option(names = "--recovery-timeout", description = "The time in which the cluster must recover.")
    private Duration recoveryTimeout = Duration.ofMinutes(2);

    @Option(
            names = "--max-visible-latency",
            paramLabel = "DURATION",
            description = "Fail if the 99th percentile exceeds this. Default: 1s with --no-faults.")
    private Optional<Duration> maxVisibleLatency = Optional.empty();

    @Option(names = "--sample-interval", description = "The shortest time between comparisons with PostgreSQL.")
    private Duration sampleInterval = Duration.ofSeconds(2);

    @Option(
            names = "--report-interval",
            description = "The time between reports of latency, memory, disk and file descriptors.")
    private Duration reportInterval = Duration.ofSeconds(10);

    @Option(
            names = "--oracle-url",
            paramLabel = "JDBC_URL",
            description = "A PostgreSQL database with the collation C. Default: a temporary server.")
    private Optional<String> oracleUrl = Optional.empty();

    @Option(
            names = "--schema",
            paramLabel = "FILE",
            description = "Instead of the built-in workload: CREATE TABLE statements.")
    private Optional<Path> schemaFile = Optional.empty();

    @Option(names = "--views", paramLabel = "FILE", description = "With --schema: CREATE MATERIALIZED VIEW statements.")
    private Optional<Path> viewsFile = Optional.empty();

    @Option(
            names = "--transactions",
            paramLabel = "FILE",
            description = "With --schema: one JSON transaction on each line.")
    private Optional<Path> trafficFile = Optional.empty();

    @Option(
            names = "--initial-data",
            paramLabel = "FILE",
            description = "With --schema: transactions to send before the traffic.")
    private Optional<Path> initialDataFile = Optional.empty();

    @Option(
            names = "--source-statement",
            paramLabel = "SQL",
            description = "A CREATE SOURCE statement, to verify a source too.")
    private Optional<String> sourceStatement = Optional.empty();

    @Option(
            names = "--source-command",
            paramLabel = "COMMAND",
            description = "A shell command that sends each line of its input to that source, in order.")
    private Optional<String> sourceCommand = Optional.empty();

    @Option(names = "--json", description = "Print the report as one line of JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException, SQLException, TimeoutException {
        try (Workload workload = createWorkload();
                PostgresOracle oracle = new PostgresOracle(
                        oracleUrl.orElseGet(() -> PostgresServer.getShared().getJdbcUrl("postgres")),
                        workload.getScript())) {
            Optional<LocalCluster> cluster = target.openLocalCluster();
            if (cluster.isEmpty() && !faults.isEmpty()) {
                throw new IllegalArgumentException("--faults=%s needs a local cluster".formatted(faults));
            }
            Report report = new Verifier(
                            createSettings(),
                            workload,
                            oracle,
                            target.openGateways(cluster),
                            cluster,
                            target.createClientFactory(cluster),
                            VerifyCommand::printProgress)
                    .runVerification();
            printReport(report);
            return report.passed() ? 0 : 1;
        }
    }

    private Workload createWorkload() throws IOException {
        if (schemaFile.isPresent() && viewsFile.isPresent() && trafficFile.isPresent()) {
            return new FileWorkload(List.of(schemaFile.get(), viewsFile.get()), initialDataFile, trafficFile.get());
        }
        if (Stream.of(schemaFile, viewsFile, trafficFile, initialDataFile).anyMatch(Optional::isPresent)) {
            throw new IllegalArgumentException("a workload from files needs --schema, --views and --transactions");
        }
        return switch (workloadName) {
            case FREIGHT -> new FreightWorkload();
            case TELECOM -> new TelecomWorkload();
        };
    }

    private Settings createSettings() {
        if (sourceStatement.isPresent() != sourceCommand.isPresent()) {
            throw new IllegalArgumentException("--source-statement and --source-command need each other");
        }
        Set<Fault> chosenFaults = faults.isEmpty() && target.isTemporary() ? EnumSet.allOf(Fault.class) : faults;
        return new Settings(
                duration,
                rate,
                clientCount,
                seed,
                hasNoFaults ? Set.of() : chosenFaults,
                faultGap,
                recoveryTimeout,
                sampleInterval,
                reportInterval,
                maxVisibleLatency.or(() -> hasNoFaults ? Optional.of(PROMISED_VISIBLE_LATENCY) : Optional.empty()),
                sourceStatement.map(statement -> new Settings.Source(statement, sourceCommand.orElseThrow())));
    }

    private static void printProgress(String message) {
        System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    }

    private void printReport(Report report) throws IOException {
        if (isJson) {
            JsonPrinter.printJson(new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .valueToTree(report));
            return;
        }
        report.counts().forEach((name, count) -> System.out.printf("%-40s %,15d%n", name.replace('_', ' '), count));
        Timing.Summary timing = report.timing();
        System.out.printf(
                "%,d transactions/s; visible p50 %d ms, p99 %d ms; longest stall %d ms%n",
                report.transactionsPerSecond(),
                timing.visibleP50Millis(),
                timing.visibleP99Millis(),
                timing.maxStallMillis());
        report.violations().forEach(violation -> System.out.println(violation.promise() + ": " + violation.message()));
        System.out.println(
                report.passed()
                        ? "PASSED"
                        : "FAILED with %d violations, seed %d".formatted(report.violationCount(), report.seed()));
    }
}
