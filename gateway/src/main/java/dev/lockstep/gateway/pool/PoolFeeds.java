package dev.lockstep.gateway.pool;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.gateway.ClusterFeedSource;
import dev.lockstep.gateway.feed.FeedHub;
import dev.lockstep.gateway.feed.FeedSource;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.PoolReader;
import dev.lockstep.gateway.read.PoolReaders;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** The feeds of all pools: one {@link FeedHub} for each set of pools that a feed has needed. Confined to the event loop, except where noted. */
public final class PoolFeeds implements FeedService {
    /** Each hub has threads of its own, and holds the output that waits for its slowest pool. */
    private static final int MAX_MERGING_HUB_COUNT = 32;

    final Environment environment;
    final CatalogCache catalogs;
    final PoolReaders readers;
    final FeedPlacements placements;
    private final SequencerClient sequencer;
    private final FeedSource defaultSource;
    private final FeedHub defaultHub;
    private final Map<String, SelectionUnion> selections = new TreeMap<>();
    private final List<Hub> hubs = new CopyOnWriteArrayList<>();

    private final class Hub {
        final Set<String> pools;
        final PoolSetSource source;
        final FeedHub feeds;

        Hub(Set<String> pools, Function<FeedSource, FeedHub> factory) {
            this.pools = pools;
            this.source = new PoolSetSource(PoolFeeds.this, pools, this::publishTimestamp);
            this.feeds = factory.apply(source);
            hubs.add(this);
        }

        private void publishTimestamp(CompletedTimestamp completed) {
            feeds.publishTimestamp(completed);
        }

        void discardCursors() {
            feeds.discardCursors(pools.stream()
                    .mapToLong(pool -> readers.openReader(pool).workers().getDiscardedTimestamp())
                    .max()
                    .orElseThrow());
        }
    }

    public PoolFeeds(Environment environment, SequencerClient sequencer, CatalogCache catalogs, PoolReaders readers) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.catalogs = catalogs;
        this.readers = readers;
        this.placements = new FeedPlacements(readers);
        this.defaultSource = createSource(Pools.DEFAULT);
        this.defaultHub = new Hub(Set.of(Pools.DEFAULT), source -> new FeedHub(environment, source)).feeds;
    }

    /** Thread-safe. */
    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        MovableFeed feed = new MovableFeed(this, request, sink);
        if (FeedPlacements.areAllDefault(catalogs.getCatalog(), request.views())) {
            feed.attachToHub(defaultHub);
        } else {
            routeFeed(feed, request);
        }
        return feed;
    }

    /** Thread-safe. */
    public void joinBudget(HeapBudget budget) {
        defaultHub.joinBudget(budget);
    }

    /** See {@link FeedHub#awaitAppliedCatalogs}. Thread-safe. */
    public CompletableFuture<Void> awaitAppliedCatalogs() {
        return hubs.size() == 1
                ? defaultHub.awaitAppliedCatalogs()
                : CompletableFuture.allOf(hubs.stream()
                        .map(hub -> hub.feeds.awaitAppliedCatalogs())
                        .toArray(CompletableFuture[]::new));
    }

    public void applyCatalog(Catalog catalog) {
        hubs.forEach(hub -> hub.feeds.applyCatalog(catalog));
    }

    public void publishTimestamp(String pool, CompletedTimestamp completed) {
        hubs.forEach(hub -> hub.source.addOutput(pool, completed));
    }

    public void discardCursors(String pool) {
        hubs.stream().filter(hub -> hub.pools.contains(pool)).forEach(Hub::discardCursors);
    }

    /** Attaches {@code feed} to the hub that the cached catalog suggests. If that is outdated, the hub sends the feed back. Thread-safe. */
    void routeFeed(MovableFeed feed, FeedRequest request) {
        long cursor =
                request.cursor() == null ? Long.MAX_VALUE : request.cursor().timestamp();
        environment.whenComplete(
                EventLoopCalls.callOnEventLoop(
                        environment,
                        () -> placements
                                .findPools(catalogs.getCatalog(), request.views(), cursor)
                                .thenApply(this::openHub)),
                feed::attachToHub,
                failure -> feed.handleFailure(LockstepException.from(failure)));
    }

    SelectionUnion.Member addSelection(String pool) {
        return selections
                .computeIfAbsent(
                        pool, _ -> new SelectionUnion(readers.openReader(pool).workers()))
                .addMember();
    }

    /** Thread-safe. */
    FeedSource getDefaultSource() {
        return defaultSource;
    }

    FeedSource createSource(String pool) {
        PoolReader reader = readers.openReader(pool);
        return new ClusterFeedSource(
                environment,
                catalogs,
                reader.viewStates(),
                reader.cursors(),
                reader.workers(),
                reader.router(),
                sequencer::getHistory);
    }

    private FeedHub openHub(Set<String> pools) {
        return hubs.stream().filter(hub -> hub.pools.equals(pools)).findFirst().orElseGet(() -> createHub(pools)).feeds;
    }

    private Hub createHub(Set<String> pools) {
        if (pools.size() > 1
                && hubs.stream().filter(hub -> hub.pools.size() > 1).count() >= MAX_MERGING_HUB_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the feed needs pools=%s, and the gateway already serves its limit of %d other combinations of pools",
                    pools,
                    MAX_MERGING_HUB_COUNT);
        }
        Hub hub = new Hub(pools, defaultHub::createSibling);
        hub.feeds.applyCatalog(catalogs.getCatalog());
        hub.discardCursors();
        return hub;
    }
}
