package dev.lockstep.gateway.feed;

import com.google.common.base.Suppliers;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    private static final int MAX_INLINE_TIMESTAMP_COUNT = 3;
    /** A reconnection storm is collected until it pauses, so that it shares one pass over history. */
    private static final long GATHER_QUIET_MILLIS = 150;

    private static final int BACKLOG_THREAD_COUNT = 8;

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
        this.nearBacklog = new Backlog(context, 0, "feed-near", BACKLOG_THREAD_COUNT);
        this.farBacklog = new Backlog(context, GATHER_QUIET_MILLIS, "feed-history", BACKLOG_THREAD_COUNT);
        this.gapExecutor = context.environment().createComputeExecutor("feed-gap");
    }

    /** Continues a subscriber's feed from its cursor. */
    void addSubscriber(Subscriber subscriber) {
        boolean isNear = subscriber.getStartTimestamp() >= live.getPosition() - RecentHistory.WINDOW_MILLIS;
        (isNear ? nearBacklog : farBacklog).addSubscriber(subscriber);
    }

    /** Keeps the next deltas from being decoded with the columns of an ended feed. */
    void removeEndedSubscribers() {
        live.removeEndedSubscribers();
    }

    void publishTimestamp(CompletedTimestamp completed) {
        if (completed.previousTimestamp() > live.getPosition()
                || completed.selectionVersion() < live.getSelectionVersion()) {
            // The live stream has skipped something, so its subscribers read that from history.
            if (!live.isEmpty()) {
                idleGroups.add(new CatchUp(live, gapExecutor, () -> {}));
            }
            live = createFanOut(completed.previousTimestamp());
        }
        live.applyTimestamps(List.of(completed), true);
        recentHistory.addTimestamp(completed);
        List<CatchUp> groups = List.copyOf(idleGroups);
        idleGroups.clear();
        groups.forEach(CatchUp::advance);
        nearBacklog.startGroups(live.getPosition(), this::startGroup);
        farBacklog.startGroups(live.getPosition(), this::startGroup);
    }

    private void startGroup(List<Subscriber> group, Executor executor, Runnable finishHandler) {
        FanOut fanOut = createFanOut(
                group.stream().mapToLong(Subscriber::getStartTimestamp).min().orElseThrow());
        new CatchUp(fanOut, executor, finishHandler).runInBackground(() -> group.forEach(fanOut::addSubscriber));
    }

    private FanOut createFanOut(long position) {
        return new FanOut(
                position,
                context,
                subscriber -> context.liveExecutor()
                        .execute(() -> writabilityWaiter.accept(subscriber, () -> addSubscriber(subscriber))));
    }

    /** A fan-out on its way to the live position, but never past it. */
    private final class CatchUp {
        private final FanOut fanOut;
        private final Executor executor;
        private final Runnable finishHandler;
        private final Supplier<ViewSelection> selection;
        private final long startPosition;
        private final long startMillis = context.getMonotonicMillis();
        private long historyBytes;

        /** Whether a view is read only from its own oldest cursor on, because another's is beyond its retention. */
        private boolean selectsViewsByCursor;

        private @Nullable CompletableFuture<List<CompletedTimestamp>> prefetchedPage;

        CatchUp(FanOut fanOut, Executor executor, Runnable finishHandler) {
            this.fanOut = fanOut;
            this.executor = executor;
            this.finishHandler = finishHandler;
            this.selection = Suppliers.memoize(() -> Interest.createSelection(streamInterests()));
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
            } else if (recentHistory.isLive(fanOut.getSelectionVersion())) {
                logCompletion();
                live.adoptSubscribers(fanOut);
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
            List<CompletedTimestamp> recent =
                    recentHistory.findTimestamps(fanOut.getPosition(), fanOut.getSelectionVersion());
            CompletableFuture<List<CompletedTimestamp>> page = prefetchedPage;
            prefetchedPage = null;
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
            if (!selectsViewsByCursor) {
                return context.source().readHistory(selection.get(), afterTimestamp, HISTORY_PAGE_BYTES);
            }
            Map<Integer, Long> cursorsByViewId = fanOut.findOldestCursors();
            ViewSelection needed = Interest.createSelection(streamInterests()
                    .filter(interest ->
                            cursorsByViewId.getOrDefault(interest.viewId(), Long.MAX_VALUE) <= afterTimestamp));
            long endTimestamp = cursorsByViewId.values().stream()
                    .filter(cursor -> cursor > afterTimestamp)
                    .reduce(Long.MAX_VALUE, Math::min);
            return context.source()
                    .readHistory(needed, afterTimestamp, HISTORY_PAGE_BYTES)
                    .thenApply(page -> page.stream()
                            .filter(completed -> completed.timestamp() <= endTimestamp)
                            .toList());
        }

        private Stream<Interest> streamInterests() {
            return fanOut.getSubscribers().stream().flatMap(subscriber -> subscriber.interests.stream());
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
            runInBackground(() -> fanOut.applyTimestamps(published, false));
        }

        /** A refusal may concern one view or one cursor only, so each subscriber then finds out for itself. */
        private void handleFailure(LockstepException failure) {
            if (failure.getCode().isRetryable()) {
                idleGroups.add(this);
                return;
            }
            if (!selectsViewsByCursor) {
                selectsViewsByCursor = true;
                advance();
                return;
            }
            for (Subscriber subscriber : fanOut.getSubscribers()) {
                if (!subscriber.isClosed()) {
                    context.whenComplete(
                            Admission.checkHistory(context.source(), subscriber, _ -> true),
                            _ -> addSubscriber(subscriber),
                            cause -> failSubscriber(subscriber, cause));
                }
            }
            fanOut.releaseMemory();
            finishHandler.run();
        }

        /** The history of a dropped view may end before this gateway has the catalog without it, and the drop is the cause then. */
        private void failSubscriber(Subscriber subscriber, LockstepException cause) {
            if (cause.getCode() != ErrorCode.CURSOR_EXPIRED) {
                subscriber.fail(cause);
                return;
            }
            context.whenComplete(
                    context.source().acquireStrictSnapshot(),
                    strict -> {
                        FeedHub.checkAccess(subscriber, strict.catalog());
                        subscriber.fail(cause);
                    },
                    _ -> subscriber.fail(cause));
        }
    }
}
