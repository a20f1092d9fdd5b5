package dev.lockstep.worker.history;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the head of {@code range} for about {@code maxBytes} of history, and for at least one timestamp.
 *
 * @param isForFeed whether the views' retention applies; {@code AS OF} reads may use whatever is still stored
 * @param mergedThroughTimestamp unless 0, asks for exactly the timestamps up to this one, with all deltas summed in the last
 */
public record HistoryRequest(
        long generation,
        GroupRange range,
        ViewSelection selection,
        long afterTimestamp,
        long maxBytes,
        boolean isForFeed,
        long hedgeDelayMillis,
        long mergedThroughTimestamp) {
    public static final RpcType<HistoryRequest, HistoryPage> TYPE =
            RpcType.of(330, Lane.BULK, HistoryRequest.class, HistoryPage.class);

    /** Each group may send this multiple of an even share, because views are not spread evenly. */
    private static final int SKEW_FACTOR = 2;

    /** Asks each of {@code parts} for its share of this request, and merges the answers with {@code localPages}. */
    public CompletableFuture<HistoryPage> gatherPages(
            ReplicaCaller caller,
            Layout layout,
            List<GroupRange> parts,
            List<CompletableFuture<HistoryPage>> localPages) {
        List<CompletableFuture<HistoryPage>> pages = new ArrayList<>(localPages);
        for (GroupRange part : parts) {
            HistoryRequest request = new HistoryRequest(
                    generation,
                    part,
                    selection,
                    afterTimestamp,
                    getShareBytes(part.count()),
                    isForFeed,
                    hedgeDelayMillis,
                    mergedThroughTimestamp);
            pages.add(caller.call(layout.getReplicas(part.head()), TYPE, request, Duration.ofMillis(hedgeDelayMillis)));
        }
        return Futures.collectAll(pages)
                .thenApply(results ->
                        HistoryPage.merge(results).truncate(mergedThroughTimestamp == 0 ? maxBytes : Long.MAX_VALUE));
    }

    /** Returns the bytes that {@code groupCount} of the range's groups may contribute. */
    public long getShareBytes(int groupCount) {
        return Math.min(maxBytes, SKEW_FACTOR * maxBytes * groupCount / range.count());
    }
}
