package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and encodes the pages of snapshots. A bounded number of reads run at once.
 * Subscribers with the same view, filter, format and timestamp share each page through a bounded cache,
 * and a view that is requested with several filters is read once, whole, unless it is large. Confined to the live thread.
 */
final class SnapshotPages {
    /** A page waits for the end of a step, so latency alone would limit fewer reads; workers bound their share. */
    private static final int MAX_CONCURRENT_READS = 48;

    private static final long MAX_CACHED_BYTES = 32 << 20;
    private static final long MAX_WHOLE_VIEW_BYTES = 4 << 20;
    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    record Key(FeedView view, FeedFormat format, long timestamp, int pageIndex) {}

    record Page(List<EncodedRows> parts, @Nullable Supplier<CompletableFuture<RowPage>> nextPage) {
        long getSizeBytes() {
            return ENTRY_OVERHEAD_BYTES
                    + parts.stream().mapToLong(part -> part.bytes().length).sum();
        }
    }

    private final FeedContext context;
    private final Executor encoder;
    private final Map<Key, CompletableFuture<Page>> pagesInProgress = new HashMap<>();
    private final SequencedMap<Key, Page> cachedPages = new LinkedHashMap<>();
    private final Set<Integer> largeViewIds = new HashSet<>();
    private final Deque<Runnable> queuedReads = new ArrayDeque<>();
    private long cachedBytes;
    private int runningReadCount;

    SnapshotPages(FeedContext context) {
        this.context = context;
        this.encoder = context.environment().createComputeExecutor("feed-snapshot");
    }

    boolean isSaturated() {
        return !queuedReads.isEmpty();
    }

    /** Starts on the first pages of subscribers with one snapshot timestamp. A read costs more as its timestamp ages. */
    void prefetchFirstPages(List<Subscriber> subscribers, long timestamp) {
        Map<Integer, Set<Key>> keysByViewId = new TreeMap<>();
        for (Subscriber subscriber : subscribers) {
            for (FeedView view : subscriber.views) {
                Key key = new Key(view, subscriber.format, timestamp, 0);
                if (!cachedPages.containsKey(key)
                        && pagesInProgress.putIfAbsent(key, new CompletableFuture<>()) == null) {
                    keysByViewId
                            .computeIfAbsent(view.id(), _ -> new LinkedHashSet<>())
                            .add(key);
                }
            }
        }
        keysByViewId.forEach((viewId, keys) -> {
            if (keys.size() > 1 && !largeViewIds.contains(viewId)) {
                readSharedView(List.copyOf(keys));
            } else {
                keys.forEach(this::readFirstPage);
            }
        });
    }

    private void readFirstPage(Key key) {
        readPage(key, () -> context.source().readSnapshot(key.view(), key.timestamp()));
    }

    /** Returns the page, calling reader only if it is neither cached nor in progress. */
    CompletableFuture<Page> getPage(Key key, Supplier<CompletableFuture<RowPage>> reader) {
        Page cached = cachedPages.get(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        if (!pagesInProgress.containsKey(key)) {
            pagesInProgress.put(key, new CompletableFuture<>());
            readPage(key, reader);
        }
        return requireNonNull(pagesInProgress.get(key));
    }

    private void readPage(Key key, Supplier<CompletableFuture<RowPage>> reader) {
        enqueueRead(
                () -> reader.get().thenApplyAsync(rows -> encodePage(key, rows), encoder),
                page -> completePage(key, page),
                failure -> requireNonNull(pagesInProgress.remove(key)).completeExceptionally(failure));
    }

    /** If the whole view is too large or anything fails, each filter is read by itself. */
    private void readSharedView(List<Key> keys) {
        FeedView view = keys.getFirst().view();
        long timestamp = keys.getFirst().timestamp();
        enqueueRead(
                () -> readWholeView(
                                new WholeView(view.columns().size()),
                                context.source()
                                        .readSnapshot(
                                                new FeedView(view.id(), view.name(), view.columns(), null), timestamp))
                        .thenApplyAsync(whole -> cutPages(whole, keys), encoder),
                pages -> IntStream.range(0, keys.size())
                        .forEach(index -> completePage(keys.get(index), pages.get(index))),
                failure -> {
                    if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED) {
                        largeViewIds.add(view.id());
                    }
                    keys.forEach(this::readFirstPage);
                });
    }

    private CompletableFuture<WholeView> readWholeView(WholeView whole, CompletableFuture<RowPage> page) {
        return page.thenComposeAsync(
                rows -> {
                    whole.appendPage(rows);
                    checkSize(whole.getSizeBytes(), MAX_WHOLE_VIEW_BYTES);
                    return rows.nextPage() == null
                            ? CompletableFuture.completedFuture(whole)
                            : readWholeView(whole, rows.nextPage().get());
                },
                encoder);
    }

    private static List<Page> cutPages(WholeView whole, List<Key> keys) {
        List<Page> pages = new ArrayList<>();
        long sizeBytes = 0;
        for (Key key : keys) {
            pages.add(new Page(whole.encodeRows(key.view(), key.format(), key.timestamp()), null));
            sizeBytes += pages.getLast().getSizeBytes();
            checkSize(sizeBytes, MAX_CACHED_BYTES);
        }
        return pages;
    }

    private static void checkSize(long sizeBytes, long maxBytes) {
        if (sizeBytes > maxBytes) {
            throw LockstepException.format(ErrorCode.LIMIT_EXCEEDED, "sizeBytes=%d exceeds %d", sizeBytes, maxBytes);
        }
    }

    private <T> void enqueueRead(
            Supplier<CompletableFuture<T>> read, Consumer<T> onSuccess, Consumer<LockstepException> onFailure) {
        queuedReads.add(() -> context.whenComplete(
                read.get()
                        .whenCompleteAsync(
                                (_, _) -> {
                                    runningReadCount--;
                                    startReads();
                                },
                                context.liveExecutor()),
                onSuccess,
                onFailure));
        startReads();
    }

    private void startReads() {
        while (runningReadCount < MAX_CONCURRENT_READS && !queuedReads.isEmpty()) {
            runningReadCount++;
            queuedReads.remove().run();
        }
    }

    private void completePage(Key key, Page page) {
        cachedPages.put(key, page);
        cachedBytes += page.getSizeBytes();
        while (cachedBytes > MAX_CACHED_BYTES) {
            cachedBytes -=
                    requireNonNull(cachedPages.pollFirstEntry()).getValue().getSizeBytes();
        }
        requireNonNull(pagesInProgress.remove(key)).complete(page);
    }

    private static Page encodePage(Key key, RowPage page) {
        Batch rows = new Batch(key.view().columns().size());
        ValuePool pool = new ValuePool();
        page.appendTo(rows, pool);
        return new Page(EncodedRows.encodeAll(key.format(), key.view(), key.timestamp(), rows, pool), page.nextPage());
    }
}
