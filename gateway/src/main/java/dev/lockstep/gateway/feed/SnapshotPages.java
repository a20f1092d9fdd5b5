package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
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
 * and a view that is requested with several filters is read once for all of them, unless that is too large.
 * Confined to the live thread.
 */
final class SnapshotPages {
    /** A page waits for the end of a step, so latency alone would limit fewer reads; workers bound their share. */
    private static final int MAX_CONCURRENT_READS = 48;

    private static final long MAX_CACHED_BYTES = 32 << 20;
    private static final long MAX_SHARED_READ_BYTES = 4 << 20;

    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    /**
     * Two reads of one snapshot may end their pages at different rows, so a page is shared only by those who received its predecessor.
     *
     * @param continuation the predecessor's {@link Page#nextPage}, compared by identity; null for the first page
     */
    record Key(
            FeedView view,
            FeedFormat format,
            long timestamp,
            @Nullable Supplier<CompletableFuture<RowPage>> continuation) {}

    record Page(List<EncodedRows> parts, @Nullable Supplier<CompletableFuture<RowPage>> nextPage) {
        long getSizeBytes() {
            return ENTRY_OVERHEAD_BYTES
                    + parts.stream().mapToLong(part -> part.bytes().length).sum();
        }
    }

    /** The pages that are cut from the rows whose operand is in ranges. */
    private record SharedRead(Expression operand, RangeSet<OrderedWord> ranges, List<Key> keys) {}

    private record ReadGroup(Expression operand, FilterKey.Kind kind) {}

    private final FeedContext context;
    private final Executor encoder;
    private final Map<Key, CompletableFuture<Page>> pagesInProgress = new HashMap<>();
    private final SequencedMap<Key, Page> cachedPages = new LinkedHashMap<>();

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
                Key key = new Key(view, subscriber.format, timestamp, null);
                if (!cachedPages.containsKey(key)
                        && pagesInProgress.putIfAbsent(key, new CompletableFuture<>()) == null) {
                    keysByViewId
                            .computeIfAbsent(view.id(), _ -> new LinkedHashSet<>())
                            .add(key);
                }
            }
        }
        keysByViewId.values().forEach(this::readFirstPages);
    }

    /** Reads one view: the filters with a key by unions of their keys, and the others from all rows. */
    private void readFirstPages(Set<Key> keys) {
        Map<ReadGroup, SharedRead> reads = new LinkedHashMap<>();
        List<Key> unkeyed = new ArrayList<>();
        ValuePool pool = new ValuePool();
        for (Key key : keys) {
            List<FilterKey> filterKeys = FilterKeyFinder.findKeys(key.view().filter(), pool);
            if (filterKeys.isEmpty()) {
                unkeyed.add(key);
                continue;
            }
            FilterKey filterKey = filterKeys.getFirst();
            ReadGroup group = new ReadGroup(filterKey.operand(), filterKey.getKind());
            SharedRead read = reads.get(group);
            if (read == null
                    || read.ranges().asRanges().size() + filterKey.ranges().size() > FilterKey.MAX_LOOKUP_COUNT) {
                if (read != null) {
                    startSharedRead(read);
                }
                read = new SharedRead(filterKey.operand(), TreeRangeSet.create(), new ArrayList<>());
                reads.put(group, read);
            }
            read.ranges().addAll(filterKey.ranges());
            read.keys().add(key);
        }
        readSharedRows(unkeyed, null);
        reads.values().forEach(this::startSharedRead);
    }

    private void startSharedRead(SharedRead read) {
        FilterKey union =
                new FilterKey(read.operand(), List.copyOf(read.ranges().asRanges()), Expressions.TRUE);
        readSharedRows(read.keys(), union.createPredicate());
    }

    /** Returns the page, which is read only if it is neither cached nor in progress. */
    CompletableFuture<Page> getPage(Key key) {
        Page cached = cachedPages.get(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        if (!pagesInProgress.containsKey(key)) {
            pagesInProgress.put(key, new CompletableFuture<>());
            readPage(key);
        }
        return requireNonNull(pagesInProgress.get(key));
    }

    private void readPage(Key key) {
        Supplier<CompletableFuture<RowPage>> reader = key.continuation() != null
                ? key.continuation()
                : () -> context.source().readSnapshot(key.view(), key.timestamp());
        enqueueRead(
                () -> reader.get().thenApplyAsync(rows -> encodePage(key, rows), encoder),
                page -> completePage(key, page),
                failure -> requireNonNull(pagesInProgress.remove(key)).completeExceptionally(failure));
    }

    /** Cuts the pages from the rows that pass sharedFilter. If those are too many or anything fails, each is read by itself. */
    private void readSharedRows(List<Key> keys, @Nullable Expression sharedFilter) {
        if (keys.size() <= 1) {
            keys.forEach(this::readPage);
            return;
        }
        FeedView view = keys.getFirst().view();
        long timestamp = keys.getFirst().timestamp();
        enqueueRead(
                () -> collectRows(
                                new SharedRows(view.columns().size()),
                                context.source()
                                        .readSnapshot(
                                                new FeedView(view.id(), view.name(), view.columns(), sharedFilter),
                                                timestamp))
                        .thenApplyAsync(shared -> cutPages(shared, keys), encoder),
                pages -> IntStream.range(0, keys.size())
                        .forEach(index -> completePage(keys.get(index), pages.get(index))),
                _ -> keys.forEach(this::readPage));
    }

    private CompletableFuture<SharedRows> collectRows(SharedRows shared, CompletableFuture<RowPage> page) {
        return page.thenComposeAsync(
                rows -> {
                    shared.appendPage(rows);
                    checkSize(shared.getSizeBytes(), MAX_SHARED_READ_BYTES);
                    return rows.nextPage() == null
                            ? CompletableFuture.completedFuture(shared)
                            : collectRows(shared, rows.nextPage().get());
                },
                encoder);
    }

    private static List<Page> cutPages(SharedRows shared, List<Key> keys) {
        List<Page> pages = new ArrayList<>();
        long sizeBytes = 0;
        List<IntList> selections = shared.selectRows(Lists.transform(keys, Key::view));
        for (Key key : keys) {
            pages.add(new Page(
                    shared.encodeRows(selections.get(pages.size()), key.view(), key.format(), key.timestamp()), null));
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
