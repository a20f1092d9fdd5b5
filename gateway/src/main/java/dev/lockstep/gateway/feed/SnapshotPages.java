package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and encodes the pages of snapshots. Subscribers with the same view, filter, format and timestamp share each
 * page through a bounded cache, and only a few reads run at once, so that snapshots cannot crowd out live work on the
 * workers. Confined to the live thread.
 */
final class SnapshotPages {
    private static final int MAX_CONCURRENT_READS = 12;
    private static final long MAX_CACHED_BYTES = 32 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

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

    /** Returns the page, calling reader only if it is neither cached nor in progress. */
    CompletableFuture<Page> getPage(Key key, Supplier<CompletableFuture<RowPage>> reader) {
        Page cached = cachedPages.get(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        CompletableFuture<Page> page = pagesInProgress.computeIfAbsent(key, _ -> {
            queuedReads.add(() -> context.whenComplete(
                    reader.get().thenApplyAsync(rows -> encodePage(key, rows), encoder),
                    encoded -> finishRead(key).complete(cachePage(key, encoded)),
                    failure -> finishRead(key).completeExceptionally(failure)));
            return new CompletableFuture<>();
        });
        startReads();
        return page;
    }

    private void startReads() {
        while (runningReadCount < MAX_CONCURRENT_READS && !queuedReads.isEmpty()) {
            runningReadCount++;
            queuedReads.remove().run();
        }
    }

    private CompletableFuture<Page> finishRead(Key key) {
        runningReadCount--;
        startReads();
        return requireNonNull(pagesInProgress.remove(key));
    }

    private Page cachePage(Key key, Page page) {
        cachedPages.put(key, page);
        cachedBytes += page.getSizeBytes();
        while (cachedBytes > MAX_CACHED_BYTES) {
            cachedBytes -=
                    requireNonNull(cachedPages.pollFirstEntry()).getValue().getSizeBytes();
        }
        return page;
    }

    private static Page encodePage(Key key, RowPage page) {
        Batch rows = new Batch(key.view().columns().size());
        ValuePool pool = new ValuePool();
        page.appendTo(rows, pool);
        return new Page(EncodedRows.encodeAll(key.format(), key.view(), key.timestamp(), rows, pool), page.nextPage());
    }
}
