package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.LockstepException;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the live subscribers, and brings the others up to them. Subscribers that are behind are collected into
 * groups; each group reads and decodes history once, on a background thread, and then joins the live {@link FanOut}.
 * Groups that are seconds behind never wait for those that are minutes behind. Confined to the live thread.
 */
final class Dispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);
    private static final int HISTORY_PAGE_BYTES = 8 << 20;
    private static final int MAX_INLINE_TIMESTAMP_COUNT = 3;
    /** A reconnection storm is collected until it pauses, so that it shares one pass over history. */
    private static final long GATHER_QUIET_MILLIS = 60;

    private static final long MAX_GATHER_MILLIS = 800;

    private final FeedContext context;
    private final BiConsumer<Subscriber, Runnable> writabilityWaiter;
    private final RecentHistory recentHistory = new RecentHistory();
    private final Backlog nearBacklog;
    private final Backlog farBacklog;
    /** Groups that can do nothing before the next live timestamp. */
    private final List<CatchUp> idleGroups = new ArrayList<>();

    private FanOut live;

    Dispatcher(FeedContext context, BiConsumer<Subscriber, Runnable> writabilityWaiter) {
        this.context = context;
        this.writabilityWaiter = writabilityWaiter;
        this.live = createFanOut(0);
        this.nearBacklog = new Backlog(0, "feed-near-0", "feed-near-1");
        this.farBacklog = new Backlog(GATHER_QUIET_MILLIS, "feed-history-0", "feed-history-1", "feed-history-2");
    }

    /** Continues a subscriber's feed from its cursor. */
    void addSubscriber(Subscriber subscriber) {
        boolean isNear = subscriber.getStartTimestamp() >= live.getPosition() - RecentHistory.WINDOW_MILLIS;
        (isNear ? nearBacklog : farBacklog).addSubscriber(subscriber);
    }

    void publishTimestamp(CompletedTimestamp completed) {
        if (completed.previousTimestamp() > live.getPosition()
                || !RecentHistory.coversViews(completed, live.getViewIds())) {
            // The live stream has skipped something, so its subscribers read that from history.
            if (!live.isEmpty()) {
                idleGroups.add(new CatchUp(live, nearBacklog.executors.getFirst(), () -> {}));
            }
            live = createFanOut(completed.previousTimestamp());
        }
        live.applyTimestamps(List.of(completed), true);
        recentHistory.addTimestamp(completed);
        List<CatchUp> groups = List.copyOf(idleGroups);
        idleGroups.clear();
        groups.forEach(CatchUp::advance);
        nearBacklog.startGroups();
        farBacklog.startGroups();
    }

    private FanOut createFanOut(long position) {
        return new FanOut(
                position,
                subscriber -> context.liveExecutor()
                        .execute(() -> writabilityWaiter.accept(subscriber, () -> addSubscriber(subscriber))));
    }

    /** Subscribers that wait for one of a fixed set of threads. */
    private final class Backlog {
        final List<Executor> executors;
        final Deque<Executor> freeExecutors;
        final List<Subscriber> waiting = new ArrayList<>();
        final long quietMillis;
        long firstArrivalMillis;
        long lastArrivalMillis;

        Backlog(long quietMillis, String... threadNames) {
            this.quietMillis = quietMillis;
            this.executors = Arrays.stream(threadNames)
                    .map(context.environment()::createComputeExecutor)
                    .toList();
            this.freeExecutors = new ArrayDeque<>(executors);
        }

        void addSubscriber(Subscriber subscriber) {
            lastArrivalMillis = context.getMonotonicMillis();
            firstArrivalMillis = waiting.isEmpty() ? lastArrivalMillis : firstArrivalMillis;
            waiting.add(subscriber);
        }

        void startGroups() {
            long nowMillis = context.getMonotonicMillis();
            boolean isGathered =
                    nowMillis - lastArrivalMillis >= quietMillis || nowMillis - firstArrivalMillis >= MAX_GATHER_MILLIS;
            while (isGathered && !waiting.isEmpty() && !freeExecutors.isEmpty()) {
                Executor executor = freeExecutors.remove();
                List<Subscriber> group = takeGroup();
                FanOut fanOut = createFanOut(group.stream()
                        .mapToLong(Subscriber::getStartTimestamp)
                        .min()
                        .orElseThrow());
                CatchUp catchUp = new CatchUp(fanOut, executor, () -> freeExecutors.add(executor));
                catchUp.runInBackground(() -> group.forEach(fanOut::addSubscriber));
            }
        }

        /**
         * Takes the longest-waiting subscriber and all that are within a factor of about two of its lag. Subscribers
         * that merge timestamps form their own groups, which can apply many timestamps at once.
         */
        private List<Subscriber> takeGroup() {
            long lagMillis = getLagMillis(waiting.getFirst());
            boolean isMerging = waiting.getFirst().request.minIntervalMillis() > 0;
            Map<Boolean, List<Subscriber>> partition = waiting.stream()
                    .collect(Collectors.partitioningBy(
                            subscriber -> (subscriber.request.minIntervalMillis() > 0) == isMerging
                                    && getLagMillis(subscriber) <= 2 * lagMillis
                                    && 2 * getLagMillis(subscriber) >= lagMillis));
            waiting.clear();
            waiting.addAll(requireNonNull(partition.get(false)));
            return requireNonNull(partition.get(true));
        }

        private long getLagMillis(Subscriber subscriber) {
            return Math.max(RecentHistory.WINDOW_MILLIS, live.getPosition() - subscriber.getStartTimestamp());
        }
    }

    /** A group on its way to the live position, which it never passes. */
    private final class CatchUp {
        private final FanOut fanOut;
        private final Executor executor;
        private final Runnable finishHandler;
        private final long startPosition;
        private final long startMillis = context.getMonotonicMillis();
        private long historyBytes;
        private @Nullable CompletableFuture<List<CompletedTimestamp>> prefetchedPage;

        CatchUp(FanOut fanOut, Executor executor, Runnable finishHandler) {
            this.fanOut = fanOut;
            this.executor = executor;
            this.finishHandler = finishHandler;
            this.startPosition = fanOut.getPosition();
        }

        void runInBackground(Runnable task) {
            executor.execute(() -> {
                task.run();
                context.liveExecutor().execute(this::advance);
            });
        }

        void advance() {
            if (fanOut.isEmpty()) {
                finishHandler.run();
            } else if (fanOut.getPosition() < live.getPosition()) {
                applyMissingTimestamps();
            } else if (recentHistory.isLive(fanOut.getViewIds())) {
                logCompletion();
                live.absorb(fanOut);
                finishHandler.run();
            } else {
                idleGroups.add(this);
            }
        }

        private void logCompletion() {
            if (historyBytes > HISTORY_PAGE_BYTES) {
                LOGGER.info(
                        "Caught up subscriberCount={} over historyMillis={}: sizeBytes={}, durationMillis={}",
                        fanOut.getSubscribers().size(),
                        fanOut.getPosition() - startPosition,
                        historyBytes,
                        context.getMonotonicMillis() - startMillis);
            }
        }

        private void applyMissingTimestamps() {
            List<CompletedTimestamp> recent = recentHistory.findTimestamps(fanOut.getPosition(), fanOut.getViewIds());
            CompletableFuture<List<CompletedTimestamp>> page = prefetchedPage;
            prefetchedPage = null;
            if (recent == null) {
                context.whenComplete(
                        page != null ? page : readPage(fanOut.getPosition()), this::handlePage, this::handleFailure);
            } else if (recent.size() <= MAX_INLINE_TIMESTAMP_COUNT) {
                applyTimestamps(recent);
                advance();
            } else {
                runInBackground(() -> applyTimestamps(recent));
            }
        }

        private CompletableFuture<List<CompletedTimestamp>> readPage(long afterTimestamp) {
            return context.source().readHistory(new TreeSet<>(fanOut.getViewIds()), afterTimestamp, HISTORY_PAGE_BYTES);
        }

        private void handlePage(List<CompletedTimestamp> page) {
            List<CompletedTimestamp> published = page.stream()
                    .filter(completed -> completed.timestamp() <= live.getPosition())
                    .toList();
            if (published.isEmpty()) {
                idleGroups.add(this);
                return;
            }
            if (published.getLast().timestamp() < live.getPosition() - RecentHistory.WINDOW_MILLIS) {
                prefetchedPage = readPage(published.getLast().timestamp());
            }
            historyBytes += published.stream()
                    .mapToLong(CompletedTimestamp::getSizeBytes)
                    .sum();
            runInBackground(() -> applyTimestamps(published));
        }

        private void applyTimestamps(List<CompletedTimestamp> timestamps) {
            long position = fanOut.getPosition();
            for (CompletedTimestamp completed : timestamps) {
                if (completed.previousTimestamp() > position || completed.timestamp() <= position) {
                    throw new IllegalStateException("timestamp=%d with previousTimestamp=%d does not follow position=%d"
                            .formatted(completed.timestamp(), completed.previousTimestamp(), position));
                }
                position = completed.timestamp();
            }
            fanOut.applyTimestamps(timestamps, false);
        }

        /** A refusal may concern one view or one cursor only, so each subscriber then finds out for itself. */
        private void handleFailure(LockstepException failure) {
            if (failure.getCode().isRetryable()) {
                idleGroups.add(this);
                return;
            }
            for (Subscriber subscriber : fanOut.getSubscribers()) {
                context.whenComplete(
                        context.source().readHistory(subscriber.getViewIds(), subscriber.getStartTimestamp(), 1),
                        _ -> addSubscriber(subscriber),
                        subscriber::fail);
            }
            finishHandler.run();
        }
    }
}
