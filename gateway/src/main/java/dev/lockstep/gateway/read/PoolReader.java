package dev.lockstep.gateway.read;

import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import java.util.concurrent.CompletableFuture;

/** What a gateway knows of one pool's output, and its means to read the pool's views. Confined to the event loop. */
public record PoolReader(
        String pool,
        WorkerClient workers,
        Timeline timeline,
        ViewStates viewStates,
        CursorValidator cursors,
        ScanRouter router) {
    static PoolReader create(
            Environment environment,
            SequencerClient sequencer,
            CatalogCache catalogs,
            String pool,
            WorkerClient workers) {
        Timeline timeline = new Timeline(environment, pool, workers::shouldAwaitStep);
        ViewStates viewStates = new ViewStates(catalogs, timeline, workers);
        return new PoolReader(
                pool,
                workers,
                timeline,
                viewStates,
                new CursorValidator(timeline, viewStates, sequencer::getHistory),
                new ScanRouter(environment, workers, timeline, catalogs::getCatalog));
    }

    /** Returns whether the pool has computed {@code timestamp}, once it has passed it. Fails with CURSOR_EXPIRED beyond its history. */
    public CompletableFuture<Boolean> hasComputed(long timestamp) {
        return cursors.findLastTimestamp(timestamp).thenApply(last -> last == timestamp);
    }

    FreedViews getFreedViews() {
        return new FreedViews(viewStates, router);
    }
}
