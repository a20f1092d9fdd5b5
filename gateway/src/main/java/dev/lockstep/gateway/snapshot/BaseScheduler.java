package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.lockstep.gateway.read.ComputeThreads;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one gateway write the bases of the views whose retention exceeds the default: the one with the first of the leases {@code base-writer/ID}.
 * Two writers at once only waste space, because each has its own series. Confined to the event loop.
 */
public final class BaseScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseScheduler.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(20);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);
    private static final String ELECTION_PREFIX = "base-writer/";

    private final ExportContext context;
    private final ComputeThreads threads;
    private final String leaseName;
    private final Map<SeriesName.ViewClass, BaseSeriesWriter> writers = new HashMap<>();
    private final Set<SeriesName.ViewClass> runningClasses = new HashSet<>();
    private final Map<String, CompletableFuture<?>> lastRoundsByPool = new HashMap<>();

    private BaseScheduler(ExportContext context) {
        this.context = context;
        this.threads = new ComputeThreads(context.environment(), "base-writer", 1);
        this.leaseName = ELECTION_PREFIX + context.environment().getRandom().nextLong(Long.MAX_VALUE);
    }

    public static void start(ExportContext context) {
        context.environment()
                .getScheduler()
                .scheduleRepeating(ROUND_INTERVAL, new BaseScheduler(context)::maintainBases);
    }

    static boolean needsBases(CatalogView view) {
        return view.historyRetention().compareTo(CatalogView.DEFAULT_HISTORY_RETENTION) > 0;
    }

    private void maintainBases() {
        // The catalog is read after the leases, so that it has the views of all of them.
        logFailure(context.sequencer()
                .listLeases(SeriesName.PREFIX)
                .thenCompose(series -> context.catalogs()
                        .acquireStrictSnapshot()
                        .thenCompose(strict -> {
                            Set<SeriesName.ViewClass> classes = strict.catalog().getMaterializedViews().stream()
                                    .filter(BaseScheduler::needsBases)
                                    .map(view -> BaseSeriesWriter.getViewClass(strict.catalog(), view))
                                    .collect(Collectors.toCollection(LinkedHashSet::new));
                            writers.keySet().retainAll(classes);
                            removeUnneededSeries(series.keySet(), classes, strict.timestamp());
                            return classes.isEmpty()
                                    ? completedFuture(null)
                                    : runElection(strict.timestamp()).thenAccept(isElected -> {
                                        if (isElected) {
                                            classes.forEach(this::startRound);
                                        } else {
                                            writers.clear();
                                        }
                                    });
                        })));
    }

    /** A lease expires by the retention that its views had, which may since have been shortened. */
    private void removeUnneededSeries(Set<String> leaseNames, Set<SeriesName.ViewClass> classes, long timestamp) {
        List<String> unneededNames = leaseNames.stream()
                .filter(name -> {
                    long minAgeMillis = timestamp
                            - SeriesName.parseName(name).firstTimestamp()
                            - BaseSeriesWriter.MAX_SERIES_DURATION.toMillis();
                    return classes.stream().allMatch(viewClass -> viewClass.retentionMillis() < minAgeMillis);
                })
                .toList();
        if (!unneededNames.isEmpty()) {
            logFailure(context.sequencer().getLeaseService().updateLeases(LeaseUpdate.forRemoval(unneededNames)));
        }
    }

    private CompletableFuture<Boolean> runElection(long timestamp) {
        Lease lease = new Lease(List.of(), BlobRanges.EMPTY, null, timestamp + ELECTION_TIMEOUT.toMillis());
        return isFirstCandidate()
                .thenCompose(isFirst -> isFirst
                        ? context.sequencer()
                                .getLeaseService()
                                .updateLeases(LeaseUpdate.forAddition(leaseName, lease, BlobRanges.EMPTY))
                                .thenCompose(_ -> isFirstCandidate())
                        : completedFuture(false));
    }

    private CompletableFuture<Boolean> isFirstCandidate() {
        return context.sequencer()
                .listLeases(ELECTION_PREFIX)
                .thenApply(leases -> leaseName.equals(Iterables.getFirst(leases.keySet(), leaseName)));
    }

    private void startRound(SeriesName.ViewClass viewClass) {
        if (runningClasses.add(viewClass)) {
            BaseSeriesWriter writer =
                    writers.computeIfAbsent(viewClass, _ -> new BaseSeriesWriter(context, threads, viewClass));
            // The rounds of one pool run one after the other, which bounds their buffers.
            CompletableFuture<?> round = lastRoundsByPool
                    .getOrDefault(viewClass.pool(), completedFuture(true))
                    .handle((_, _) -> writer)
                    .thenCompose(BaseSeriesWriter::writeRound)
                    .whenComplete((_, _) -> runningClasses.remove(viewClass));
            lastRoundsByPool.put(viewClass.pool(), round);
            logFailure(round);
        }
    }

    private void logFailure(CompletableFuture<?> task) {
        context.environment()
                .whenComplete(
                        task,
                        _ -> {},
                        failure -> LOGGER.info(
                                "Maintaining the bases of views failed and will be retried: {}", failure.toString()));
    }
}
