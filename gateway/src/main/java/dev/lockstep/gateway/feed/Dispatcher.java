package dev.lockstep.gateway.feed;

import com.google.common.base.Suppliers;
import dev.lockstep.core.LockstepException;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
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
    private static final int HISTORY_PAGE_BYTES =
            (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 256);
    private static final int MIN_LOGGED_SUBSCRIBER_COUNT = 20;
    private static final int MAX_INLINE_TIMESTAMP_COUNT = 3;
    /** A reconnection storm is collected until it pauses, so that it shares one pass over history. */
    private static final long GATHER_QUIET_MILLIS = 150;

    private static final int BACKLOG_THREAD_COUNT = 6;

    /** The workers scan most views for a merged group, however few subscribers it has, so groups should be few and large. */
    private static final int MERGED_THREAD_COUNT = 2;

    private final FeedContext context;
    private final BiConsumer<Subscriber, Runnable> writabilityWaiter;
    private final RecentHistory recentHistory = new RecentHistory();
    private final Backlog nearBacklog;
    private final Backlog farBacklog;
    private final Backlog resumedBacklog;
    private final InterruptedPages interruptedPages = new InterruptedPages();
    private final Executor resumeExecutor;
    private final Executor gapExecutor;
    /** Groups that can do nothing before the next live timestamp. */
    private final List<CatchUp> idleGroups = new ArrayList<>();

    private FanOut live;

    Dispatcher(FeedContext context, BiConsumer<Subscriber, Runnable> writabilityWaiter) {
        this.context = context;
        this.writabilityWaiter = writabilityWaiter;
        this.live = createFanOut(0);
        this.nearBacklog = new Backlog(context, 0, "near", BACKLOG_THREAD_COUNT);
        this.farBacklog = new Backlog(
                context,
                context.isMerged() ? 2 * GATHER_QUIET_MILLIS : GATHER_QUIET_MILLIS,
                "history",
                context.isMerged() ? MERGED_THREAD_COUNT : BACKLOG_THREAD_COUNT);
        this.resumedBacklog = new Backlog(context, 0, "resumed", BACKLOG_THREAD_COUNT);
        this.resumeExecutor = context.createExecutor("remainder");
        this.gapExecutor = context.createExecutor("gap");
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
                idleGroups.add(new CatchUp(live, live.getSubscribers(), null));
            }
            live = createFanOut(completed.previousTimestamp());
        }
        live.applyTimestamps(List.of(completed), true);
        recentHistory.addTimestamp(completed);
        List<CatchUp> groups = List.copyOf(idleGroups);
        idleGroups.clear();
        groups.forEach(CatchUp::advance);
        for (Backlog backlog : List.of(nearBacklog, farBacklog, resumedBacklog)) {
            backlog.startGroups(live.getPosition(), this::startGroup);
        }
    }

    private void startGroup(List<Subscriber> group, Backlog.Lease lease) {
        FanOut fanOut = createFanOut(
                group.stream().mapToLong(Subscriber::getStartTimestamp).min().orElseThrow());
        new CatchUp(fanOut, group, lease).runInBackground(() -> group.forEach(fanOut::addSubscriber));
    }

    private FanOut createFanOut(long position) {
        return new FanOut(
                position,
                context,
                (subscriber, page) -> context.liveExecutor().execute(() -> handleFullSink(subscriber, page)));
    }

    private void handleFullSink(Subscriber subscriber, List<CompletedTimestamp> page) {
        if (!page.isEmpty()) {
            interruptedPages.addSubscriber(subscriber, page);
        }
        writabilityWaiter.accept(subscriber, () -> resumeSubscriber(subscriber));
    }

    /** Delivers the rest of the page in which the sink became full. The next page then waits for no other subscriber. */
    private void resumeSubscriber(Subscriber subscriber) {
        List<CompletedTimestamp> remainder = interruptedPages.takeRemainder(subscriber);
        if (remainder.isEmpty()) {
            resumedBacklog.addSubscriber(subscriber);
            return;
        }
        resumeExecutor.execute(() -> {
            FanOut fanOut = createFanOut(subscriber.getStartTimestamp());
            fanOut.addSubscriber(subscriber);
            fanOut.applyTimestamps(remainder, false);
            fanOut.releaseMemory();
            if (!fanOut.isEmpty()) {
                context.liveExecutor().execute(() -> resumedBacklog.addSubscriber(subscriber));
            }
        });
    }

    /** A fan-out on its way to the live position, but never past it. */
    private final class CatchUp {
        private final FanOut fanOut;

        /** Null for the formerly live subscribers, which have a thread of their own. */
        private final Backlog.@Nullable Lease lease;

        private final Supplier<ViewSelection> selection;
        private final MergedHistory mergedHistory;
        private final long startPosition;
        private final long startMillis = context.getMonotonicMillis();
        private long historyBytes;
        private @Nullable CompletableFuture<List<CompletedTimestamp>> prefetchedPage;

        CatchUp(FanOut fanOut, List<Subscriber> subscribers, Backlog.@Nullable Lease lease) {
            this.mergedHistory = new MergedHistory(context.source(), subscribers, HISTORY_PAGE_BYTES);
            this.fanOut = fanOut;
            this.lease = lease;
            this.selection = Suppliers.memoize(() -> Interest.createSelection(
                    fanOut.getSubscribers().stream().flatMap(subscriber -> subscriber.interests.stream())));
            this.startPosition = fanOut.getPosition();
        }

        void runInBackground(Runnable task) {
            (lease == null ? gapExecutor : lease.executor).execute(() -> {
                task.run();
                context.liveExecutor().execute(this::advance);
            });
        }

        void advance() {
            if (fanOut.isEmpty()) {
                releaseThread(List.of());
            } else if (fanOut.getPosition() < live.getPosition()) {
                if (!tryYieldThread()) {
                    applyMissingTimestamps();
                }
            } else if (recentHistory.isLive(fanOut.getSelectionVersion())) {
                logCompletion();
                live.adoptSubscribers(fanOut);
                releaseThread(List.of());
            } else {
                idleGroups.add(this);
            }
        }

        /** Returns to the backlog if others wait and every subscriber has advanced, since an overloaded group may never end. */
        private boolean tryYieldThread() {
            if (lease == null
                    || !lease.isExpired()
                    || fanOut.getSubscribers().stream()
                            .anyMatch(subscriber -> subscriber.getStartTimestamp() <= startPosition)) {
                return false;
            }
            fanOut.releaseMemory();
            releaseThread(fanOut.getSubscribers());
            return true;
        }

        private void releaseThread(List<Subscriber> unfinished) {
            if (lease != null) {
                lease.release(unfinished);
            }
        }

        private void logCompletion() {
            int subscriberCount = fanOut.getSubscribers().size();
            if (historyBytes > HISTORY_PAGE_BYTES || subscriberCount >= MIN_LOGGED_SUBSCRIBER_COUNT) {
                LOGGER.info(
                        "Caught up subscriberCount={} over historyMillis={}: sizeBytes={}, durationMillis={}",
                        subscriberCount,
                        fanOut.getPosition() - startPosition,
                        historyBytes,
                        context.getMonotonicMillis() - startMillis);
            }
        }

        private void applyMissingTimestamps() {
            List<CompletedTimestamp> recent = recentHistory.findTimestamps(
                    fanOut.getPosition(), fanOut.getSelectionVersion(), fanOut.getViewIds());
            CompletableFuture<List<CompletedTimestamp>> page = prefetchedPage;
            prefetchedPage = null;
            MergedHistory.Range range = recent == null || mergedHistory.isReading()
                    ? mergedHistory.takeRange(selection.get(), fanOut.getPosition(), live.getPosition())
                    : null;
            if (range != null) {
                context.whenComplete(
                        range.timestamps(), merged -> handleRange(range, merged), _ -> handleRange(range, List.of()));
                return;
            }
            mergedHistory.skipTo(fanOut.getPosition());
            if (recent == null) {
                context.whenComplete(
                        page != null ? page : readPage(fanOut.getPosition()), this::handlePage, this::handleFailure);
            } else if (recent.size() <= MAX_INLINE_TIMESTAMP_COUNT) {
                fanOut.applyTimestamps(recent, false);
                advance();
            } else {
                runInBackground(() -> fanOut.applyTimestamps(recent, false));
            }
        }

        private CompletableFuture<List<CompletedTimestamp>> readPage(long afterTimestamp) {
            return context.source().readHistory(selection.get(), afterTimestamp, HISTORY_PAGE_BYTES);
        }

        private void handleRange(MergedHistory.Range range, List<CompletedTimestamp> merged) {
            if (MergedHistory.isUsable(merged)) {
                historyBytes += merged.getLast().getSizeBytes();
                runInBackground(() -> fanOut.applyMergedRange(merged));
            } else {
                mergedHistory.skipTo(range.throughTimestamp());
                advance();
            }
        }

        private void handlePage(List<CompletedTimestamp> page) {
            List<CompletedTimestamp> published = page.stream()
                    .filter(completed -> completed.timestamp() <= live.getPosition())
                    .toList();
            if (published.isEmpty()) {
                idleGroups.add(this);
                return;
            }
            // A group whose sinks cannot take its first page ends there.
            if (historyBytes > 0
                    && published.getLast().timestamp() < live.getPosition() - RecentHistory.WINDOW_MILLIS) {
                prefetchedPage = readPage(published.getLast().timestamp());
            }
            historyBytes += published.stream()
                    .mapToLong(CompletedTimestamp::getSizeBytes)
                    .sum();
            runInBackground(() -> fanOut.applyTimestamps(published, false));
        }

        /** A refusal may concern one view or one cursor only, so each subscriber then finds out for itself. */
        private void handleFailure(LockstepException failure) {
            if (failure.getCode().isRetryable()) {
                idleGroups.add(this);
                return;
            }
            for (Subscriber subscriber : fanOut.getSubscribers()) {
                context.whenComplete(
                        context.source()
                                .readHistory(
                                        Interest.createSelection(subscriber.interests.stream()),
                                        subscriber.getStartTimestamp(),
                                        1),
                        _ -> addSubscriber(subscriber),
                        subscriber::fail);
            }
            fanOut.releaseMemory();
            releaseThread(List.of());
        }
    }
}
