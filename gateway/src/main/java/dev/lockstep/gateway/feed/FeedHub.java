package dev.lockstep.gateway.feed;

import dev.lockstep.core.MemoryAccount;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.worker.output.CompletedTimestamp;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * The gateway's feeds. Those that merge timestamps have a {@link FeedLane} of their own, so their bursts of work never delay
 * those that take every timestamp.
 */
public final class FeedHub implements FeedService {
    private final FilterRouter filterRouter = new FilterRouter(this::openSharedFeed);
    private final FeedLane unmergedLane;
    private final FeedLane mergedLane;
    private final List<FeedLane> lanes;

    /** Creates a hub whose buffers may take a quarter of the heap. */
    public FeedHub(Environment environment, FeedSource source) {
        MemoryAccount account =
                new MemoryAccount("feed buffer memory", Runtime.getRuntime().maxMemory() / 4);
        LiveSelection selection = new LiveSelection(environment.getClock(), source);
        unmergedLane = new FeedLane(
                new FeedContext(environment, source, false, account),
                selection,
                LatencyStage.FAN_OUT.createTimer(environment)::recordSince);
        mergedLane = new FeedLane(
                new FeedContext(environment, source, true, account), selection, _ -> selection.updateSelection());
        lanes = List.of(unmergedLane, mergedLane);

        MeterRegistry metrics = environment.getMetrics();
        metrics.gauge(
                "lockstep.gateway.subscribers",
                lanes,
                all -> all.stream().mapToInt(FeedLane::getSubscriberCount).sum());
        metrics.gauge(
                "lockstep.gateway.subscribers.blocked",
                lanes,
                all -> all.stream().mapToInt(FeedLane::getBlockedCount).sum());
        metrics.gauge("lockstep.gateway.feed.buffer.bytes", account, MemoryAccount::getUsedBytes);
        metrics.gauge("lockstep.gateway.feed.buffer.limit.bytes", account, MemoryAccount::getLimitBytes);
        metrics.gauge("lockstep.gateway.subscribers.isolated", filterRouter, FilterRouter::getIsolatedCount);
    }

    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        return filterRouter.openFeed(request, sink);
    }

    /** Delivers the next live timestamp. The catalog that is active at it has been passed to {@link #applyCatalog}. */
    public void publishTimestamp(CompletedTimestamp completed) {
        lanes.forEach(lane -> lane.publishTimestamp(completed));
    }

    /** Ends the feeds whose view was dropped or whose user has lost access. */
    public void applyCatalog(Catalog catalog) {
        lanes.forEach(lane -> lane.applyCatalog(catalog));
    }

    /** Ends the running feeds, and refuses cursors up to {@code timestamp}, because a replay has contradicted their output. */
    public void discardCursors(long timestamp) {
        lanes.forEach(lane -> lane.discardCursors(timestamp));
    }

    private Feed openSharedFeed(FeedRequest request, FeedSink sink) {
        return (request.isMerged() ? mergedLane : unmergedLane).openFeed(request, sink);
    }
}
