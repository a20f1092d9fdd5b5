package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.kafka.BatchReader.FetchedBatches;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Applies the batches of a topic's partitions in the order of their first timestamps, so that a row's records stay in order when its key
 * moves to another partition. Only each partition's last applied batch can then have a record that is later than an unapplied one.
 * {@link RowVersions} orders those, and {@link HistoryReader} restores it after a reconnection.
 */
final class BatchMerger {
    private static final int MAX_BUFFERED_BYTES = 64 << 20;
    private static final int MIN_PARTITION_BYTES = 16 << 10;

    /** After this much, the source reports its status and saves its transactions. */
    private static final int MAX_APPLIED_BYTES = 4 << 20;

    /** The order of the kinds of batches. No other partition may move before a malformed record is passed. */
    private enum Rank {
        APPLIED,
        MALFORMED,
        PARTLY_APPLIED,
        NEW
    }

    /** A partition's next batch. */
    private record Head(PartitionCursor cursor, Rank rank, long timeMillis) {}

    private final BatchReader batchReader;
    private final Map<PartitionCursor, FetchedBatches> buffers = new HashMap<>();
    /** The next batches of the partitions that have a buffer, or whose buffer was released and is fetched again in its turn. */
    private final Map<PartitionCursor, Head> heads = new HashMap<>();
    /** The partitions whose last fetch had no batch, although it had room. Compaction can remove all that follow a position. */
    private final Set<PartitionCursor> emptyCursors = new HashSet<>();

    BatchMerger(BatchReader batchReader) {
        this.batchReader = batchReader;
    }

    static int computePartitionBytes(int partitionCount) {
        return Math.clamp(
                MAX_BUFFERED_BYTES / 2 / partitionCount, MIN_PARTITION_BYTES, RecordFetcher.MAX_PARTITION_BYTES);
    }

    boolean hasBatches() {
        return !heads.isEmpty();
    }

    /** Returns those of cursors that need a fetch. No other cursor's fetch may be pending. */
    List<PartitionCursor> selectUnfetched(Collection<PartitionCursor> cursors) {
        return cursors.stream().filter(cursor -> !heads.containsKey(cursor)).toList();
    }

    /** Throws if a fetch has failed or shows a gap. */
    void addFetches(Map<PartitionCursor, FetchResponseData.PartitionData> fetches) {
        boolean hadRoom = fetches.values().stream().allMatch(data -> FetchResponse.recordsSize(data) == 0);
        fetches.forEach((cursor, data) -> {
            buffers.put(cursor, batchReader.openFetch(cursor, data, true));
            if (!updateHead(cursor) && hadRoom) {
                emptyCursors.add(cursor);
            } else {
                emptyCursors.remove(cursor);
            }
        });
    }

    /** Applies the batches of cursors until the next one of any is unknown. */
    void applyBatches(Collection<PartitionCursor> cursors) {
        if (cursors.stream().noneMatch(this::awaitsFetch)) {
            Queue<Head> queue =
                    new PriorityQueue<>(Comparator.comparing(Head::rank).thenComparingLong(Head::timeMillis));
            cursors.stream().filter(heads::containsKey).forEach(cursor -> queue.add(heads.get(cursor)));
            long appliedBytes = 0;
            while (!queue.isEmpty() && appliedBytes < MAX_APPLIED_BYTES) {
                Head head = queue.remove();
                PartitionCursor cursor = head.cursor;
                FetchedBatches batches = buffers.get(cursor);
                if (batches == null) {
                    heads.remove(cursor);
                } else {
                    appliedBytes += batches.applyNextBatch();
                    cursor.commitSkip();
                    if (updateHead(cursor)) {
                        queue.add(heads.get(cursor));
                    }
                }
                if (awaitsFetch(cursor)) {
                    discardDrainingBuffers();
                    break;
                }
            }
        }
        releaseLatestBuffers();
    }

    private boolean awaitsFetch(PartitionCursor cursor) {
        return !heads.containsKey(cursor) && cursor.hasUnreadRecords() && !emptyCursors.contains(cursor);
    }

    /** Returns whether the buffer of cursor has another batch, and otherwise removes it. */
    private boolean updateHead(PartitionCursor cursor) {
        FetchedBatches batches = requireNonNull(buffers.get(cursor));
        if (!batches.hasNextBatch()) {
            buffers.remove(cursor);
            heads.remove(cursor);
            return false;
        }
        Rank rank;
        if (batches.getNextEndOffset() <= cursor.getNextOffset()) {
            rank = Rank.APPLIED;
        } else if (cursor.isAtMalformedRecord()) {
            rank = Rank.MALFORMED;
        } else {
            rank = cursor.getReadOffset() < cursor.getNextOffset() ? Rank.PARTLY_APPLIED : Rank.NEW;
        }
        heads.put(cursor, new Head(cursor, rank, batches.getNextTimeMillis()));
        return true;
    }

    /** Each fetch stops the merge for a round trip, so the partitions that would need one soon share it. */
    private void discardDrainingBuffers() {
        for (PartitionCursor cursor : List.copyOf(buffers.keySet())) {
            if (requireNonNull(buffers.get(cursor)).isHalfApplied()) {
                buffers.remove(cursor);
                heads.remove(cursor);
            }
        }
    }

    private void releaseLatestBuffers() {
        long sizeBytes = buffers.values().stream()
                .mapToLong(FetchedBatches::getSizeBytes)
                .sum();
        while (sizeBytes > MAX_BUFFERED_BYTES && buffers.size() > 1) {
            PartitionCursor latest = buffers.keySet().stream()
                    .max(Comparator.comparingLong(cursor -> requireNonNull(heads.get(cursor)).timeMillis))
                    .orElseThrow();
            sizeBytes -= requireNonNull(buffers.remove(latest)).getSizeBytes();
        }
    }
}
