package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides where a feed's filters run. The threads that all feeds share evaluate a bounded number of filters of bounded cost
 * for each row; any other feed becomes an {@link IsolatedFeed}. Thread-safe.
 */
final class FilterRouter implements FeedService {
    private static final int MAX_SHARED_FILTERS_PER_INTEREST = 32;

    private final FeedService sharedFeeds;
    private final Map<Interest, Multiset<FeedView>> sharedFilters = new HashMap<>();
    private final AtomicInteger isolatedCount = new AtomicInteger();

    FilterRouter(FeedService sharedFeeds) {
        this.sharedFeeds = sharedFeeds;
    }

    int getIsolatedCount() {
        return isolatedCount.get();
    }

    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        List<FeedView> filtered =
                request.views().stream().filter(view -> view.filter() != null).toList();
        if (filtered.stream().allMatch(view -> ExpressionCosts.hasBoundedCost(requireNonNull(view.filter())))
                && tryAddFilters(filtered)) {
            return addCloseListener(sharedFeeds.openFeed(request, sink), () -> removeFilters(filtered));
        }
        isolatedCount.incrementAndGet();
        return addCloseListener(IsolatedFeed.start(sharedFeeds, request, sink), isolatedCount::decrementAndGet);
    }

    private synchronized boolean tryAddFilters(List<FeedView> views) {
        boolean isWithinLimit = true;
        for (FeedView view : views) {
            Multiset<FeedView> filters = sharedFilters.computeIfAbsent(Interest.of(view), _ -> HashMultiset.create());
            filters.add(view);
            isWithinLimit &= filters.elementSet().size() <= MAX_SHARED_FILTERS_PER_INTEREST;
        }
        if (!isWithinLimit) {
            removeFilters(views);
        }
        return isWithinLimit;
    }

    private synchronized void removeFilters(List<FeedView> views) {
        for (FeedView view : views) {
            sharedFilters.computeIfPresent(
                    Interest.of(view), (_, filters) -> filters.remove(view) && filters.isEmpty() ? null : filters);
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
