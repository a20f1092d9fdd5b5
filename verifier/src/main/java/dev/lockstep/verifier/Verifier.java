package dev.lockstep.verifier;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.lockstep.verifier.actor.ActorGroup;
import dev.lockstep.verifier.actor.Context;
import dev.lockstep.verifier.actor.EndpointProbe;
import dev.lockstep.verifier.actor.PlacementSampler;
import dev.lockstep.verifier.actor.PoolSubscriber;
import dev.lockstep.verifier.actor.Producer;
import dev.lockstep.verifier.actor.ProducerSession;
import dev.lockstep.verifier.actor.Reader;
import dev.lockstep.verifier.actor.ReferenceSubscriber;
import dev.lockstep.verifier.actor.RefusalProbe;
import dev.lockstep.verifier.actor.SourceWriter;
import dev.lockstep.verifier.actor.SqlWriter;
import dev.lockstep.verifier.actor.StreamProbe;
import dev.lockstep.verifier.actor.Subscriber;
import dev.lockstep.verifier.actor.ViewDefiner;
import dev.lockstep.verifier.actor.ViewMover;
import dev.lockstep.verifier.check.CheckerLoop;
import dev.lockstep.verifier.check.HistoryChecker;
import dev.lockstep.verifier.fault.ClusterRestore;
import dev.lockstep.verifier.fault.Fault;
import dev.lockstep.verifier.fault.FaultInjector;
import dev.lockstep.verifier.fault.LocalCluster;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.oracle.PostgresOracle;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.JavaClient;
import dev.lockstep.verifier.protocol.ReadRequest;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run: it creates the schema, loads the initial data, runs the clients and the faults, and then requires the
 * cluster to recover and every client to catch up. It uses only the cluster's documented interfaces.
 */
public final class Verifier {
    private static final double SOURCE_RATE_FRACTION = 0.2;
    private static final int SQL_WRITER_COUNT = 2;
    private static final int MERGED_INTERVAL_MILLIS = 250;

    private final Settings settings;
    private final Workload workload;
    private final PostgresOracle oracle;
    private final Optional<LocalCluster> cluster;
    private final Optional<JavaClient.Factory> javaClients;
    private final Findings findings;
    private final HistoryChecker checker;
    private final Context context;
    private final Random seeds;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<FaultInjector.Result> faultResults = new ArrayList<>();
    private final ReferenceSubscriber reference;
    private final ProgressMonitor monitor;
    private long trafficNanos;

    /** {@code cluster} is needed to inject faults and to measure resources. */
    public Verifier(
            Settings settings,
            Workload workload,
            PostgresOracle oracle,
            List<Gateway> gateways,
            Optional<LocalCluster> cluster,
            Optional<JavaClient.Factory> javaClients,
            Consumer<String> log)
            throws IOException, InterruptedException {
        this.javaClients = javaClients;
        this.settings = settings;
        this.workload = workload;
        this.oracle = oracle;
        this.cluster = cluster;
        this.findings = new Findings(log);
        History history = new History(findings);
        Timing timing = new Timing();
        this.checker = new HistoryChecker(oracle.getSchema(), history, timing, findings);
        this.context = new Context(
                oracle.getSchema(),
                new CopyOnWriteArrayList<>(gateways),
                history,
                timing,
                findings,
                checker::getTableRowCount,
                cluster.isPresent() ? cluster.get().listPools() : List.of());
        this.seeds = new Random(settings.seed());
        this.reference = new ReferenceSubscriber(context, new Random(seeds.nextLong()));
        this.monitor = new ProgressMonitor(context, cluster, settings.reportInterval());
    }

    /** Drops its relations afterwards, unless it has found a violation. */
    public Report runVerification() throws IOException, InterruptedException, ExecutionException, TimeoutException {
        SchemaInstaller installer = new SchemaInstaller(context, settings.recoveryTimeout());
        installer.createRelations();
        try (ActorGroup monitors = new ActorGroup(findings);
                ActorGroup observers = new ActorGroup(findings);
                ActorGroup writers = new ActorGroup(findings);
                CheckerLoop loop = new CheckerLoop(checker, oracle, findings, settings.sampleInterval())) {
            monitors.startActor(reference);
            monitors.startActor(monitor);
            waitUntil(() -> reference.getTimestamp() != 0, "the first snapshot arrived");
            observePools(monitors);
            loadInitialData();
            if (settings.source().isPresent()) {
                Settings.Source source = settings.source().get();
                installer.executeStatement(source.statement());
                writers.startActor(new SourceWriter(
                        context,
                        workload,
                        createRandom(),
                        source.command(),
                        SOURCE_RATE_FRACTION * settings.transactionsPerSecond()));
            }
            runTraffic(observers, writers, loop);
            finishHistory(observers, writers, loop);
        } catch (IOException | TimeoutException failure) {
            findings.addViolation(Promise.RECOVERY, failure.toString());
        }
        if (settings.faults().contains(Fault.RESTORE) && findings.getViolationCount() == 0) {
            checkRestore();
        }
        Report report = createReport();
        if (report.passed()) {
            installer.dropRelations();
        }
        return report;
    }

    private void checkRestore() throws InterruptedException {
        try {
            new ClusterRestore(
                            cluster.orElseThrow(), findings, context.gateways().getFirst(), javaClients.orElseThrow())
                    .checkRestore();
        } catch (IOException | TimeoutException failure) {
            findings.addViolation(Promise.SINGLE_HISTORY, failure.toString());
        }
    }

    private void observePools(ActorGroup monitors) throws IOException, InterruptedException, TimeoutException {
        if (context.pools().size() > 1) {
            context.pools().forEach(pool -> monitors.startActor(new PoolSubscriber(context, createRandom(), pool)));
            monitors.startActor(new PlacementSampler(context, createRandom()));
            waitUntil(
                    () -> context.history().getPools().getPoolCount()
                            == context.pools().size(),
                    "each pool published a timestamp");
        }
    }

    private void loadInitialData() throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ProducerSession session = new ProducerSession(context, createRandom());
        try (Stream<List<Change>> initialData = workload.openInitialData()) {
            for (var transactions = Stream.concat(Stream.of(List.of(OrderWitness.INITIAL_ROW)), initialData)
                            .iterator();
                    transactions.hasNext(); ) {
                List<Change> changes = transactions.next();
                var commit = new FutureTask<>(() -> {
                    session.commitTransactions(List.of(changes));
                    return null;
                });
                Thread.startVirtualThread(commit);
                try {
                    commit.get(settings.recoveryTimeout().toMillis(), TimeUnit.MILLISECONDS);
                } finally {
                    commit.cancel(true);
                }
            }
        }
        long loadedTimestamp = context.history().getKnownTimestamp();
        waitUntil(() -> checker.getCheckedTimestamp() >= loadedTimestamp, "the initial data was visible");
        context.timing().resetSummaries();
        findings.logMessage("loaded %d rows; traffic begins".formatted(checker.getTableRowCount()));
    }

    private void runTraffic(ActorGroup observers, ActorGroup writers, CheckerLoop loop)
            throws IOException, InterruptedException, TimeoutException {
        FaultInjector injector = cluster.isEmpty()
                ? null
                : new FaultInjector(
                        cluster.get(), context, createRandom(), settings.faults(), settings.recoveryTimeout());
        startClients(observers, writers);
        long startNanos = System.nanoTime();
        while (trafficNanos < settings.duration().toNanos()) {
            Thread.sleep(
                    Comparators.min(settings.faultGap(), settings.duration().minusNanos(trafficNanos)));
            loop.checkRunning();
            if (injector != null && settings.faults().stream().anyMatch(fault -> fault != Fault.RESTORE)) {
                faultResults.add(injector.injectNextFault());
            }
            trafficNanos = System.nanoTime() - startNanos;
        }
        if (injector != null) {
            injector.waitUntilHealthy();
        }
        RequestCoverage.waitForEachKind(findings, javaClients.isPresent(), settings.recoveryTimeout());
        trafficNanos = System.nanoTime() - startNanos;
    }

    private void startClients(ActorGroup observers, ActorGroup writers) {
        for (int index = 0; index < settings.clientCount(); index++) {
            writers.startActor(new Producer(
                    context, workload, createRandom(), settings.transactionsPerSecond() / settings.clientCount()));
            for (ReadRequest.Mode mode : ReadRequest.Mode.values()) {
                observers.startActor(new Reader(context, createRandom(), mode));
            }
            subscribers.add(new Subscriber(context, createRandom(), index % 3 == 2 ? MERGED_INTERVAL_MILLIS : 0));
        }
        subscribers.forEach(observers::startActor);
        for (int index = 0; index < SQL_WRITER_COUNT; index++) {
            writers.startActor(new SqlWriter(context, workload, createRandom()));
        }
        writers.startActor(new RefusalProbe(context, createRandom()));
        writers.startActor(new StreamProbe(context, createRandom(), javaClients));
        observers.startActor(new EndpointProbe(context, createRandom()));
        writers.startActor(new ViewDefiner(context, createRandom()));
        if (context.pools().size() > 1) {
            writers.startActor(new ViewMover(context, createRandom()));
        }
    }

    private void finishHistory(ActorGroup observers, ActorGroup writers, CheckerLoop loop)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        findings.logMessage("traffic ends; waiting for all clients to catch up");
        writers.stopActors(settings.recoveryTimeout());
        waitUntil(() -> !context.history().hasSourceTransactions(), "the source had applied all transactions");
        Iterator<Gateway> gateways = Iterables.cycle(context.gateways()).iterator();
        waitUntil(() -> context.readStrictTimestamp(gateways.next()) > 0, "a strict read succeeded");
        long writtenTimestamp = context.history().getKnownTimestamp();
        waitUntil(
                () -> subscribers.stream().allMatch(subscriber -> subscriber.getTimestamp() >= writtenTimestamp),
                "all subscribers caught up");
        observers.stopActors(settings.recoveryTimeout());
        long finalTimestamp = context.history().getKnownTimestamp();
        waitUntil(() -> reference.getTimestamp() >= finalTimestamp, "the reference feed caught up");

        waitUntil(() -> !context.history().getPools().hasUncheckedEvents(), "the feeds of all pools caught up");
        loop.finishAt(finalTimestamp);
    }

    private Report createReport() {
        Timing.Summary timing = context.timing().summarizeTotal();
        settings.maxVisibleLatency()
                .filter(bound -> timing.visibleP99Millis() > bound.toMillis())
                .ifPresent(bound -> findings.addViolation(
                        Promise.FRESHNESS,
                        "visibleP99Millis=%d exceeds %d".formatted(timing.visibleP99Millis(), bound.toMillis())));
        long violationCount = findings.getViolationCount();
        long rate = trafficNanos == 0 ? 0 : Math.round(findings.getCount("transactions") * 1e9 / trafficNanos);
        return new Report(
                violationCount == 0,
                settings.seed(),
                rate,
                timing,
                findings.getCounts(),
                monitor.getIntervals(),
                faultResults,
                violationCount,
                findings.getViolations());
    }

    private void waitUntil(Polling.Condition condition, String description)
            throws IOException, InterruptedException, TimeoutException {
        Polling.waitUntil(condition, settings.recoveryTimeout(), () -> description);
    }

    private Random createRandom() {
        return new Random(seeds.nextLong());
    }
}
