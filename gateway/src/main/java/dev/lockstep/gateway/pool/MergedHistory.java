package dev.lockstep.gateway.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.HistoryReader;
import dev.lockstep.gateway.read.PoolReader;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The feed history of several pools, at the timestamps that all of them have computed. Confined to the event loop. */
record MergedHistory(List<PoolReader> pools) implements HistoryReader {
    /** Reads the pools' pages, always from the one that has reached least far, until they include a common timestamp. */
    private final class PageRead {
        final ViewSelection selection;
        final int maxBytes;
        final long startTimestamp;
        final long[] cursors = new long[pools.size()];
        final List<CompletedTimestamp> merged = new ArrayList<>();
        final TimestampMerger merger;

        PageRead(ViewSelection selection, long startTimestamp, int maxBytes) {
            this.selection = selection;
            this.maxBytes = Math.max(maxBytes, MIN_PAGE_BYTES);
            this.startTimestamp = startTimestamp;
            this.merger = new TimestampMerger(pools.size(), startTimestamp, merged::add);
            Arrays.fill(cursors, startTimestamp);
        }

        CompletableFuture<List<CompletedTimestamp>> readPages() {
            int index = Longs.indexOf(cursors, Longs.min(cursors));
            return pools.get(index)
                    .workers()
                    .readHistory(selection, cursors[index], maxBytes)
                    .thenCompose(page -> {
                        for (CompletedTimestamp output : page) {
                            // The merger gives version 0 to a timestamp whose deltas it has discarded.
                            merger.addOutput(index, output.withDeltas(1, output.deltas()));
                            cursors[index] = output.timestamp();
                        }
                        return merged.isEmpty() && !page.isEmpty()
                                ? readPages()
                                : completedFuture(selectCompleteOutputs());
                    });
        }

        private List<CompletedTimestamp> selectCompleteOutputs() {
            List<CompletedTimestamp> complete = merged.stream()
                    .takeWhile(output -> output.selectionVersion() > 0)
                    .toList();
            if (complete.isEmpty() && !merged.isEmpty()) {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "the changes from timestamp=%d to %d, the next that all pools of the feed have computed, are too large for one event; subscribe without a cursor",
                        startTimestamp,
                        merged.getFirst().timestamp());
            }
            return complete;
        }
    }

    /** One common timestamp may need hundreds of a fast pool's. */
    private static final int MIN_PAGE_BYTES = 64 << 10;

    /** The first timestamp has all deltas since the common one before it, which may precede {@code afterTimestamp}. */
    @Override
    public CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        if (pools.stream().anyMatch(pool -> pool.timeline().getPublishedTimestamp() <= afterTimestamp)) {
            return completedFuture(List.of());
        }
        return findCommonTimestamp(afterTimestamp)
                .thenCompose(start -> new PageRead(selection, start, maxBytes).readPages());
    }

    private CompletableFuture<Long> findCommonTimestamp(long maxTimestamp) {
        return Futures.collectAll(pools.stream()
                        .map(pool -> pool.cursors().findLastTimestamp(maxTimestamp))
                        .toList())
                .thenCompose(timestamps -> {
                    long earliest = Collections.min(timestamps);
                    return earliest == Collections.max(timestamps)
                            ? completedFuture(earliest)
                            : findCommonTimestamp(earliest);
                });
    }
}
