package dev.lockstep.gateway.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides where a feed's filters run. The threads that all feeds share search the keys of any number of filters, and evaluate
 * expressions of bounded cost: the residuals, and a bounded number of filters without a key. Any other feed becomes an
 * {@link IsolatedFeed}, as does one that exceeds the {@link OverlapBudget}. Thread-safe.
 */
final class FilterRouter implements FeedService {
    private static final int MAX_UNKEYED_FILTERS_PER_VIEW = 32;

    /** The predicate of such a key is small enough to be analyzed again. */
    private static final int MAX_ISOLATED_RANGE_COUNT = 512;

    /** With its index entries, a filter takes a few times the size of its expression. */
    private static final int LARGE_FILTER_HEAP_DIVISOR = 64;

    private final FeedService sharedFeeds;
    private final Map<Integer, Multiset<FeedView>> unkeyedFiltersByViewId = new HashMap<>();
    private final MemoryAccount largeFilterAccount =
            new MemoryAccount("large shared filters", Runtime.getRuntime().maxMemory() / LARGE_FILTER_HEAP_DIVISOR);
    private final AtomicInteger isolatedCount = new AtomicInteger();

    FilterRouter(FeedService sharedFeeds) {
        this.sharedFeeds = sharedFeeds;
    }

    int getIsolatedCount() {
        return isolatedCount.get();
    }

    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        List<FeedView> unkeyed = new ArrayList<>();
        long largeFilterBytes = 0;
        boolean isShareable = true;
        for (FeedView view : request.views()) {
            Expression filter = view.filter();
            if (filter == null) {
                continue;
            }
            List<FilterKey> keys = FilterKeyFinder.findKeys(filter, new ValuePool());
            if (!ExpressionCosts.hasBoundedCost(filter)) {
                isShareable &= keys.stream().anyMatch(key -> ExpressionCosts.hasBoundedCost(key.residual()));
                largeFilterBytes += ExpressionCosts.estimateSizeBytes(filter);
            } else if (keys.isEmpty()) {
                unkeyed.add(view);
            }
        }
        MemoryAccount.Reservation reservation = largeFilterAccount.openReservation();
        if (isShareable && reservation.tryResize(largeFilterBytes) && tryAddFilters(unkeyed)) {
            return addCloseListener(openEvictableFeed(request, sink), () -> {
                removeFilters(unkeyed);
                reservation.close();
            });
        }
        reservation.close();
        return countIsolatedFeed(IsolatedFeed.start(
                this::openEvictableFeed, key -> key.ranges().size() <= MAX_ISOLATED_RANGE_COUNT, request, sink));
    }

    private Feed openEvictableFeed(FeedRequest request, FeedSink sink) {
        return EvictableFeed.start(sharedFeeds, this::openEvictedFeed, request, sink);
    }

    private Feed openEvictedFeed(FeedRequest request, FeedSink sink) {
        return countIsolatedFeed(IsolatedFeed.start(sharedFeeds, FilterKey::isEquality, request, sink));
    }

    private Feed countIsolatedFeed(Feed feed) {
        isolatedCount.incrementAndGet();
        return addCloseListener(feed, isolatedCount::decrementAndGet);
    }

    private synchronized boolean tryAddFilters(List<FeedView> views) {
        boolean isWithinLimit = true;
        for (FeedView view : views) {
            Multiset<FeedView> filters = unkeyedFiltersByViewId.computeIfAbsent(view.id(), _ -> HashMultiset.create());
            filters.add(view);
            isWithinLimit &= filters.elementSet().size() <= MAX_UNKEYED_FILTERS_PER_VIEW;
        }
        if (!isWithinLimit) {
            removeFilters(views);
        }
        return isWithinLimit;
    }

    private synchronized void removeFilters(List<FeedView> views) {
        for (FeedView view : views) {
            unkeyedFiltersByViewId.computeIfPresent(
                    view.id(), (_, filters) -> filters.remove(view) && filters.isEmpty() ? null : filters);
        }
    }

    static Feed addCloseListener(Feed feed, Runnable listener) {
        AtomicBoolean isClosed = new AtomicBoolean();
        return new Feed() {
            @Override
            public void resume() {
                feed.resume();
            }

            @Override
            public void close() {
                if (!isClosed.getAndSet(true)) {
                    feed.close();
                    listener.run();
                }
            }
        };
    }
}
