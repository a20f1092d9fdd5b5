package dev.lockstep.gateway.read;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.history.ServiceTime;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.topology.HistoryHold;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the history of views in error. A cursor within an error needs the view's deltas from the start of that error, so their
 * retention must count from its end. Confined to the event loop.
 *
 * <p>All gateways maintain one hold for each pool. Each adds a view at most half of its retention after it has seen an error begin, and removes one
 * only after it has itself seen no error for the whole retention, so they never undo each other's changes.
 */
public final class ErrorHistoryHold {
    /** Not the name of any connector's hold. */
    private static final String NAME = "views in error";

    private static final long MAX_UNHELD_MILLIS = 30_000;
    private static final long CHECK_INTERVAL_MILLIS = 250;

    /**
     * A view's errors that are less than its retention apart.
     *
     * @param afterTimestamp a timestamp before them that all pools have computed, or 0 if the gateway did not see one
     */
    private record Episode(long afterTimestamp, long startMillis, long lastMillis) {}

    private final ServiceTime serviceTime;
    private final Supplier<@Nullable HistoryHold> holdReader;
    private final Function<@Nullable HistoryHold, CompletableFuture<?>> holdWriter;
    private final Map<Integer, Episode> episodesByViewId = new HashMap<>();
    private CompletableFuture<?> write = CompletableFuture.completedFuture(null);
    private long lastTimestamp;
    private long serviceMillis;
    private long checkMillis;

    /** Both functions use null for the absence of the hold. */
    ErrorHistoryHold(
            Clock clock,
            Supplier<@Nullable HistoryHold> holdReader,
            Function<@Nullable HistoryHold, CompletableFuture<?>> holdWriter) {
        this.serviceTime = new ServiceTime(clock);
        this.holdReader = holdReader;
        this.holdWriter = holdWriter;
    }

    public static ErrorHistoryHold create(Clock clock, WorkerClient workers, String pool) {
        String name = Pools.isDefault(pool) ? NAME : NAME + " in " + pool;
        return new ErrorHistoryHold(
                clock,
                () -> workers.findHold(name),
                hold -> hold == null
                        ? workers.getCoordinator().releaseHistory(name)
                        : workers.getCoordinator().holdHistory(name, hold.viewIds(), hold.afterTimestamp()));
    }

    /** A feed over several pools has its views only as of a timestamp that all have computed, of which {@code commonTimestamp} is the newest so far. */
    public void publishTimestamp(CompletedTimestamp completed, long commonTimestamp, Catalog catalog) {
        serviceMillis += serviceTime.measureStepMillis(completed);
        for (ViewError error : completed.errors()) {
            if (error.failure() == null && !error.isMarker()) {
                episodesByViewId.merge(
                        error.viewId(),
                        new Episode(lastTimestamp, serviceMillis, serviceMillis),
                        (first, _) -> new Episode(first.afterTimestamp, first.startMillis, serviceMillis));
            }
        }
        lastTimestamp = commonTimestamp;
        if (write.isDone() && serviceMillis - checkMillis >= CHECK_INTERVAL_MILLIS) {
            checkMillis = serviceMillis;
            updateHold(catalog);
        }
    }

    private void updateHold(Catalog catalog) {
        episodesByViewId.entrySet().removeIf(entry -> isExpired(catalog, entry.getKey(), entry.getValue().lastMillis));
        HistoryHold hold = holdReader.get();
        Set<Integer> heldIds = hold == null ? Set.of() : hold.viewIds();
        Set<Integer> viewIds = new TreeSet<>(heldIds);
        viewIds.removeIf(viewId ->
                viewId < catalog.getNextId() && !episodesByViewId.containsKey(viewId) && isExpired(catalog, viewId, 0));
        long afterTimestamp = hold == null || viewIds.isEmpty() ? Long.MAX_VALUE : hold.afterTimestamp();
        for (Map.Entry<Integer, Episode> entry : episodesByViewId.entrySet()) {
            Episode episode = entry.getValue();
            long unheldMillis = Math.min(MAX_UNHELD_MILLIS, getRetentionMillis(catalog, entry.getKey()) / 2);
            if (serviceMillis - episode.startMillis >= unheldMillis && viewIds.add(entry.getKey())) {
                afterTimestamp = Math.min(afterTimestamp, episode.afterTimestamp);
            }
        }
        if (!viewIds.equals(heldIds)) {
            write = holdWriter.apply(viewIds.isEmpty() ? null : new HistoryHold(viewIds, afterTimestamp));
        }
    }

    /** Returns whether the cursors of an error that was last seen at lastMillis are beyond the view's retention. */
    private boolean isExpired(Catalog catalog, int viewId, long lastMillis) {
        return serviceMillis - lastMillis > getRetentionMillis(catalog, viewId);
    }

    /** Returns -1 for a table or a dropped view. */
    private static long getRetentionMillis(Catalog catalog, int viewId) {
        return catalog.findRelation(viewId) instanceof CatalogView view
                ? view.historyRetention().toMillis()
                : -1;
    }
}
