package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sum of a topic's deltas after startTimestamp that its subscribers have not received. It is consolidated and
 * encoded once, for all the subscribers that share it.
 */
final class DeltaBuffer {
    static final long MAX_MERGED_WORD_COUNT = 64 << 20;

    private static final int MIN_CONSOLIDATION_ROW_COUNT = 2048;
    private static final int MAX_RETAINED_CAPACITY = 1 << 16;

    final Topic topic;
    final long intervalMillis;
    long startTimestamp;
    /** Whether subscribers whose cursor is startTimestamp may join. */
    boolean isShared;

    int subscriberCount;
    /** Set when a long interval or error has made the sum too large. The rows are lost, so the feeds must end. */
    boolean hasOverflowed;

    private final Map<FeedFormat, List<EncodedRows>> encodings = new HashMap<>(2);
    private Batch rows;
    private long lastTimestamp;
    private boolean isConsolidated = true;
    private int consolidationRowCount = MIN_CONSOLIDATION_ROW_COUNT;

    DeltaBuffer(Topic topic, long intervalMillis, long startTimestamp, boolean isShared) {
        this.topic = topic;
        this.intervalMillis = intervalMillis;
        this.startTimestamp = startTimestamp;
        this.isShared = isShared;
        this.rows = new Batch(topic.view.columns().size());
    }

    Batch getRows() {
        return rows;
    }

    /** Returns the batch to which the caller appends rows of timestamp's delta, which is itself consolidated. */
    Batch prepareAppend(long timestamp, Consolidator consolidator) {
        if (timestamp != lastTimestamp) {
            lastTimestamp = timestamp;
            if (rows.getRowCount() >= consolidationRowCount) {
                consolidate(consolidator);
                discardIfTooLarge();
            }
            isConsolidated = rows.isEmpty();
        }
        return rows;
    }

    /** Adds the rows of a buffer from another pool. */
    void importRows(DeltaBuffer source, ValuePool sourcePool, ValuePool pool) {
        rows = source.rows;
        hasOverflowed = source.hasOverflowed;
        isConsolidated = source.isConsolidated;
        for (long[] column : rows.getColumns()) {
            for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                column[rowIndex] = pool.importWord(column[rowIndex], sourcePool);
            }
        }
    }

    /** Returns the encoded rows. {@link #reset} must follow before the next append. */
    List<EncodedRows> encodeRows(FeedFormat format, long timestamp, ValuePool pool, Consolidator consolidator) {
        if (rows.isEmpty()) {
            return List.of();
        }
        consolidate(consolidator);
        List<EncodedRows> parts = encodings.get(format);
        if (parts == null) {
            parts = EncodedRows.encodeAll(format, topic.view, timestamp, rows, pool);
            encodings.put(format, parts);
        }
        return parts;
    }

    /** Empties the buffer, whose subscribers have received it at timestamp. */
    void reset(long timestamp) {
        startTimestamp = timestamp;
        isShared = true;
        // Rows that cancelled each other leave an encoding too.
        if (!rows.isEmpty() || !encodings.isEmpty()) {
            encodings.clear();
            rows = rows.getWeights().length > MAX_RETAINED_CAPACITY ? new Batch(rows.getColumnCount()) : rows;
            rows.clear();
        }
    }

    private void discardIfTooLarge() {
        if ((long) rows.getRowCount() * (rows.getColumnCount() + 1) > MAX_MERGED_WORD_COUNT) {
            hasOverflowed = true;
            isShared = false;
            rows = new Batch(rows.getColumnCount());
        }
    }

    private void consolidate(Consolidator consolidator) {
        if (!isConsolidated) {
            consolidator.consolidate(rows);
            isConsolidated = true;
        }
        consolidationRowCount = Math.max(MIN_CONSOLIDATION_ROW_COUNT, 3 * rows.getRowCount());
    }
}
