package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.core.LockstepException;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    private static final int HISTORY_PAGE_BYTES = 16 << 20;
    private static final int MAX_INLINE_TIMESTAMP_COUNT = 3;
    /** A reconnection storm is collected until it pauses, so that it shares one pass over history. */
    private static final long GATHER_QUIET_MILLIS = 150;

    private static final long MAX_GATHER_MILLIS = 2000;

    private final FeedContext context;
    private final BiConsumer<Subscriber, Runnable> writabilityWaiter;
    private final RecentHistory recentHistory = new RecentHistory();
    private final Backlog nearBacklog;
    private final Backlog farBacklog;
    private final Executor gapExecutor;
    /** Groups that can do nothing before the next live timestamp. */
    private final List<CatchUp> idleGroups = new ArrayList<>();

    private FanOut live;

    Dispatcher(FeedContext context, BiConsumer<Subscriber, Runnable> writabilityWaiter) {
        this.context = context;
        this.writabilityWaiter = writabilityWaiter;
        this.live = createFanOut(0);
        this.nearBacklog = new Backlog(0, "feed-near", 3);
        this.gapExecutor = nearBacklog.freeSlots.getFirst().getFirst();
        this.farBacklog = new Backlog(GATHER_QUIET_MILLIS, "feed-history", 2);
    }

    /** Continues a subscriber's feed from its cursor. */
    void addSubscriber(Subscriber subscriber) {
        boolean isNear = subscriber.getStartTimestamp() >= live.getPosition() - RecentHistory.WINDOW_MILLIS;
        (isNear ? nearBacklog : farBacklog).addSubscriber(subscriber);
    }

    void publishTimestamp(CompletedTimestamp completed) {
        if (completed.previousTimestamp() > live.getPosition()
                || completed.selectionVersion() < live.getSelectionVersion()) {
            // The live stream has skipped something, so its subscribers read that from history.
            if (!live.isEmpty()) {
                idleGroups.add(new CatchUp(List.of(live), List.of(gapExecutor), () -> {}));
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

    /** Subscribers that wait for one of a fixed number of slots, each of which has two threads. */
    private final class Backlog {
        final Deque<List<Executor>> freeSlots = new ArrayDeque<>();
        final List<Subscriber> waiting = new ArrayList<>();
        final long quietMillis;
        long firstArrivalMillis;
        long lastArrivalMillis;

        Backlog(long quietMillis, String threadName, int slotCount) {
            this.quietMillis = quietMillis;
            for (int index = 0; index < slotCount; index++) {
                freeSlots.add(IntStream.of(2 * index, 2 * index + 1)
                        .mapToObj(number -> context.environment().createComputeExecutor(threadName + "-" + number))
                        .toList());
            }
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
            while (isGathered && !waiting.isEmpty() && !freeSlots.isEmpty()) {
                List<Executor> slot = freeSlots.remove();
                List<Subscriber> group = takeGroup();
                long position = group.stream()
                        .mapToLong(Subscriber::getStartTimestamp)
                        .min()
                        .orElseThrow();
                // Subscribers that merge timestamps get a fan-out of their own, which applies many timestamps at once.
                FanOut merging = createFanOut(position);
                FanOut other = createFanOut(position);
                new CatchUp(List.of(merging, other), slot, () -> freeSlots.add(slot))
                        .runInBackground(fanOut -> group.stream()
                                .filter(subscriber ->
                                        (subscriber.request.minIntervalMillis() > 0) == (fanOut == merging))
                                .forEach(fanOut::addSubscriber));
            }
        }

        /** Takes the longest-waiting subscriber and all that are within a factor of about two of its lag. */
        private List<Subscriber> takeGroup() {
            long lagMillis = getLagMillis(waiting.getFirst());
            Map<Boolean, List<Subscriber>> partition = waiting.stream()
                    .collect(Collectors.partitioningBy(subscriber ->
                            getLagMillis(subscriber) <= 2 * lagMillis && 2 * getLagMillis(subscriber) >= lagMillis));
            waiting.clear();
            waiting.addAll(requireNonNull(partition.get(false)));
            return requireNonNull(partition.get(true));
        }

        private long getLagMillis(Subscriber subscriber) {
            return Math.max(RecentHistory.WINDOW_MILLIS, live.getPosition() - subscriber.getStartTimestamp());
        }
    }

    /** Fan-outs with one position that share each read of history, on their way to the live position but never past it. */
    private final class CatchUp {
        private final List<FanOut> fanOuts;
        private final List<Executor> executors;
        private final Runnable finishHandler;
        private final long startPosition;
        private final long startMillis = context.getMonotonicMillis();
        private final Supplier<ViewSelection> selection = Suppliers.memoize(() -> Interest.createSelection(
                getSubscribers().stream().flatMap(subscriber -> subscriber.interests.stream())));
        private long historyBytes;
        private @Nullable CompletableFuture<List<CompletedTimestamp>> prefetchedPage;

        CatchUp(List<FanOut> fanOuts, List<Executor> executors, Runnable finishHandler) {
            this.fanOuts = fanOuts;
            this.executors = executors;
            this.finishHandler = finishHandler;
            this.startPosition = getPosition();
        }

        void runInBackground(Consumer<FanOut> task) {
            AtomicInteger runningCount = new AtomicInteger(fanOuts.size());
            for (int index = 0; index < fanOuts.size(); index++) {
                FanOut fanOut = fanOuts.get(index);
                executors.get(index).execute(() -> {
                    task.accept(fanOut);
                    if (runningCount.decrementAndGet() == 0) {
                        context.liveExecutor().execute(this::advance);
                    }
                });
            }
        }

        void advance() {
            if (fanOuts.stream().allMatch(FanOut::isEmpty)) {
                finishHandler.run();
            } else if (getPosition() < live.getPosition()) {
                applyMissingTimestamps();
            } else if (recentHistory.isLive(getSelectionVersion())) {
                logCompletion();
                fanOuts.forEach(live::absorb);
                finishHandler.run();
            } else {
                idleGroups.add(this);
            }
        }

        private long getPosition() {
            return fanOuts.getFirst().getPosition();
        }

        private long getSelectionVersion() {
            return fanOuts.stream().mapToLong(FanOut::getSelectionVersion).max().orElseThrow();
        }

        private List<Subscriber> getSubscribers() {
            return fanOuts.stream()
                    .flatMap(fanOut -> fanOut.getSubscribers().stream())
                    .toList();
        }

        private void logCompletion() {
            if (historyBytes > HISTORY_PAGE_BYTES) {
                LOGGER.info(
                        "Caught up subscriberCount={} over historyMillis={}: sizeBytes={}, durationMillis={}",
                        getSubscribers().size(),
                        getPosition() - startPosition,
                        historyBytes,
                        context.getMonotonicMillis() - startMillis);
            }
        }

        private void applyMissingTimestamps() {
            List<CompletedTimestamp> recent = recentHistory.findTimestamps(getPosition(), getSelectionVersion());
            CompletableFuture<List<CompletedTimestamp>> page = prefetchedPage;
            prefetchedPage = null;
            if (recent == null) {
                context.whenComplete(
                        page != null ? page : readPage(getPosition()), this::handlePage, this::handleFailure);
            } else if (recent.size() <= MAX_INLINE_TIMESTAMP_COUNT) {
                fanOuts.forEach(fanOut -> fanOut.applyTimestamps(recent, false));
                advance();
            } else {
                runInBackground(fanOut -> fanOut.applyTimestamps(recent, false));
            }
        }

        private CompletableFuture<List<CompletedTimestamp>> readPage(long afterTimestamp) {
            return context.source().readHistory(selection.get(), afterTimestamp, HISTORY_PAGE_BYTES);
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
            runInBackground(fanOut -> fanOut.applyTimestamps(published, false));
        }

        /** A refusal may concern one view or one cursor only, so each subscriber then finds out for itself. */
        private void handleFailure(LockstepException failure) {
            if (failure.getCode().isRetryable()) {
                idleGroups.add(this);
                return;
            }
            for (Subscriber subscriber : getSubscribers()) {
                context.whenComplete(
                        context.source()
                                .readHistory(
                                        Interest.createSelection(subscriber.interests.stream()),
                                        subscriber.getStartTimestamp(),
                                        1),
                        _ -> addSubscriber(subscriber),
                        subscriber::fail);
            }
            finishHandler.run();
        }
    }
}
