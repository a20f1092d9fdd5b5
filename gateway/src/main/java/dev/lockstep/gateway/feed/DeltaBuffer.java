package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.Consolidator;
import dev.lockstep.query.feed.FeedFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sum of a topic's deltas after startTimestamp that its subscribers have not received. It is consolidated and
 * encoded once, for all the subscribers that share it.
 *
 * <p>All buffers share one {@link MemoryAccount}. Those that sum several timestamps may fill only half of it, so that they
 * never end a feed that keeps up.
 */
final class DeltaBuffer {
    /** A buffer may always grow to this size. */
    private static final int GUARANTEED_BYTES = 16 << 10;

    private static final int MIN_CONSOLIDATION_ROW_COUNT = 2048;
    private static final int MAX_RETAINED_CAPACITY = 1 << 16;

    final Topic topic;
    final int viewId;
    final long intervalMillis;
    long startTimestamp;
    /** Whether subscribers whose cursor is startTimestamp may join. */
    boolean isShared;

    int subscriberCount;
    /** Set when the sum did not fit the account. The rows are lost, so the feeds must end. */
    @Nullable
    LockstepException overflow;

    private final MemoryAccount account;
    private final MemoryAccount.Reservation reservation;

    private final Map<FeedFormat, List<EncodedRows>> encodings = new HashMap<>(2);
    private Batch rows;

    /** The delta of lastTimestamp in {@link DeltaFormat}, as the workers sent it. While it is set, rows is empty. */
    private @Nullable EncodedRows encodedRows;

    private long lastTimestamp;
    private boolean isConsolidated = true;
    private int consolidationRowCount = MIN_CONSOLIDATION_ROW_COUNT;

    DeltaBuffer(Topic topic, long intervalMillis, long startTimestamp, boolean isShared, MemoryAccount account) {
        this.account = account;
        this.reservation = account.openReservation();
        this.topic = topic;
        this.viewId = topic.view.id();
        this.intervalMillis = intervalMillis;
        this.startTimestamp = startTimestamp;
        this.isShared = isShared;
        this.rows = new Batch(topic.view.columns().size());
    }

    Batch getRows() {
        return rows;
    }

    /** Takes timestamp's delta without decoding it, if the buffer is empty and does not merge timestamps. */
    boolean trySetEncodedRows(long timestamp, EncodedRows delta) {
        if (intervalMillis > 0 || timestamp <= startTimestamp || encodedRows != null || !rows.isEmpty()) {
            return false;
        }
        encodedRows = delta;
        lastTimestamp = timestamp;
        isConsolidated = true;
        return true;
    }

    boolean hasEncodedRows(long timestamp) {
        return encodedRows != null && lastTimestamp == timestamp;
    }

    /** Decodes what {@link #trySetEncodedRows} took. That must precede an append, and any format but {@link DeltaFormat}. */
    void decodeRows(DeltaDecoder decoder, ValuePool pool) {
        EncodedRows delta = encodedRows;
        encodedRows = null;
        if (delta != null && reserveRows(delta.rowCount())) {
            decoder.decode(new ByteReader(delta.bytes()), rows, pool);
        }
    }

    void markUnconsolidated() {
        isConsolidated = false;
    }

    /** Appends rows of timestamp's delta, which is itself consolidated. */
    void appendAll(long timestamp, Batch added, Consolidator consolidator) {
        if (prepareAppend(timestamp, added.getRowCount(), consolidator)) {
            rows.appendAll(added);
        }
    }

    /** Appends one row of timestamp's delta. */
    void appendRow(long timestamp, Batch source, int rowIndex, Consolidator consolidator) {
        if (prepareAppend(timestamp, 1, consolidator)) {
            rows.appendRow(source, rowIndex, source.getWeight(rowIndex));
        }
    }

    /** Reserves memory for {@link #encodeRows}, in which a value takes its size each time that it occurs; or overflows. */
    void reserveEncoding(ValuePool pool, Consolidator consolidator) {
        if (!rows.isEmpty() && encodings.isEmpty()) {
            consolidate(consolidator);
            long encodedBytes = rows.getSizeBytes(pool);
            if (encodedBytes > GUARANTEED_BYTES) {
                reserveOrOverflow(rows.getCapacityBytes() + encodedBytes);
            }
        }
    }

    /** Discards the rows, which need sizeBytes. The error is retryable if other buffers hold most of the memory. */
    void markOverflowed(long sizeBytes) {
        overflow = LockstepException.format(
                sizeBytes > account.getLimitBytes() / 4 ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                "the undelivered changes of view \"%s\" need sizeBytes=%d, and all feeds share %s, half of it for merged or withheld changes",
                topic.view.name(),
                sizeBytes,
                account.describeLimit());
        isShared = false;
        releaseMemory();
    }

    void releaseMemory() {
        rows = new Batch(rows.getColumnCount());
        reservation.close();
    }

    /** Returns whether the buffer takes addedRowCount rows of timestamp. */
    private boolean prepareAppend(long timestamp, int addedRowCount, Consolidator consolidator) {
        if (timestamp <= startTimestamp || overflow != null) {
            return false;
        }
        if (timestamp != lastTimestamp) {
            lastTimestamp = timestamp;
            if (rows.getRowCount() >= consolidationRowCount) {
                consolidate(consolidator);
            }
            isConsolidated = rows.isEmpty();
        }
        return reserveRows(addedRowCount);
    }

    private boolean reserveRows(int addedRowCount) {
        long rowCount = (long) rows.getRowCount() + addedRowCount;
        long capacity = rows.getWeights().length;
        return rowCount <= capacity
                || reserveOrOverflow(Math.max(rowCount, 2 * capacity) * (rows.getColumnCount() + 1) * Long.BYTES);
    }

    private boolean reserveOrOverflow(long sizeBytes) {
        long limitBytes = account.getLimitBytes() / (isConsolidated ? 1 : 2);
        if (sizeBytes > GUARANTEED_BYTES
                && account.getUsedBytes() - reservation.getSizeBytes() + sizeBytes > limitBytes) {
            markOverflowed(sizeBytes);
            return false;
        }
        reservation.setSizeBytes(sizeBytes);
        return true;
    }

    /** Adds the rows of a buffer from another pool. */
    void importRows(DeltaBuffer source, ValuePool sourcePool, ValuePool pool) {
        rows = source.rows;
        encodedRows = source.encodedRows;
        source.releaseMemory();
        reservation.setSizeBytes(rows.getCapacityBytes());
        overflow = source.overflow;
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
            return encodedRows == null ? List.of() : List.of(encodedRows);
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
        encodedRows = null;
        // Rows that cancelled each other leave an encoding too.
        if (!rows.isEmpty() || !encodings.isEmpty()) {
            encodings.clear();
            if (rows.getWeights().length > MAX_RETAINED_CAPACITY
                    || account.getUsedBytes() > account.getLimitBytes() / 4) {
                releaseMemory();
            }
            rows.clear();
            reservation.setSizeBytes(rows.getCapacityBytes());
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
