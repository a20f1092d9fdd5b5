package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.gateway.read.RowPage;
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
    final long intervalMillis;
    long startTimestamp;
    /** Whether subscribers whose cursor is startTimestamp may join. */
    boolean isShared;

    int subscriberCount;
    /** Set when the sum did not fit the account or could not be computed. The rows are lost, so the feeds must end. */
    @Nullable
    LockstepException overflow;

    private final MemoryAccount account;
    private final MemoryAccount.Reservation reservation;

    private final Map<FeedFormat, List<EncodedRows>> encodings = new HashMap<>(2);
    private Batch rows;
    private long lastTimestamp;
    private boolean isConsolidated = true;
    private boolean mayHaveFailingRows;
    private int consolidationRowCount = MIN_CONSOLIDATION_ROW_COUNT;

    DeltaBuffer(Topic topic, long intervalMillis, long startTimestamp, boolean isShared, MemoryAccount account) {
        this.account = account;
        this.reservation = account.openReservation();
        this.topic = topic;
        this.intervalMillis = intervalMillis;
        this.startTimestamp = startTimestamp;
        this.isShared = isShared;
        this.rows = new Batch(topic.view.columns().size());
    }

    Batch getRows() {
        return rows;
    }

    /** Appends rows of timestamp's delta, which is itself consolidated. */
    void appendAll(long timestamp, Batch added, Consolidator consolidator) {
        if (prepareAppend(timestamp, added.getRowCount(), consolidator)) {
            rows.appendAll(added);
        }
    }

    /** Appends one row of timestamp's delta. If the filter fails for it, a later delta may still retract it before the next event. */
    void appendRow(long timestamp, Batch source, int rowIndex, boolean isFailing, Consolidator consolidator) {
        if (prepareAppend(timestamp, 1, consolidator)) {
            rows.appendRow(source, rowIndex, source.getWeight(rowIndex));
            mayHaveFailingRows |= isFailing;
        }
    }

    /** Adds a withheld snapshot to an empty buffer. Its rows need not pass the filter. */
    void appendSnapshot(List<byte[]> batches, ValuePool pool) {
        Topic unkeyed = new Topic(topic.view, null);
        for (byte[] batch : batches) {
            Batch decoded = new Batch(rows.getColumnCount());
            new RowPage(List.of(batch), null).appendTo(decoded, pool);
            for (int rowIndex = 0; rowIndex < decoded.getRowCount(); rowIndex++) {
                long result = unkeyed.evaluateRow(decoded, rowIndex, pool);
                if (result == Words.TRUE || Words.isError(result)) {
                    rows.appendRow(decoded, rowIndex, decoded.getWeight(rowIndex));
                    mayHaveFailingRows |= Words.isError(result);
                }
            }
        }
        reservation.setSizeBytes(rows.getCapacityBytes());
    }

    /** Returns a buffer with the same rows and no subscribers. */
    DeltaBuffer createCopy() {
        DeltaBuffer copy = new DeltaBuffer(topic, intervalMillis, startTimestamp, false, account);
        copy.overflow = overflow;
        copy.isConsolidated = isConsolidated;
        copy.mayHaveFailingRows = mayHaveFailingRows;
        if (copy.reserveOrOverflow(rows.getCapacityBytes())) {
            copy.rows.appendAll(rows);
        }
        return copy;
    }

    /** Throws if the filter fails for one of the rows that are about to be delivered. */
    void checkFilter(ValuePool pool, Consolidator consolidator) {
        if (mayHaveFailingRows) {
            consolidate(consolidator);
            for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                topic.matchesRow(rows, rowIndex, pool);
            }
            mayHaveFailingRows = false;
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
        markFailed(LockstepException.format(
                sizeBytes > account.getLimitBytes() / 4 ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                "the undelivered changes of view \"%s\" need sizeBytes=%d, and all feeds share %s, half of it for merged or withheld changes",
                topic.view.name(),
                sizeBytes,
                account.describeLimit()));
    }

    /** Discards the rows, so that the buffer's feeds end with failure. */
    void markFailed(LockstepException failure) {
        overflow = failure;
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
            isConsolidated = rows.isEmpty() && consolidator.areDeltasConsolidated();
        }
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
        LockstepException refusal = sizeBytes > GUARANTEED_BYTES ? reservation.findBudgetRefusal(sizeBytes) : null;
        if (refusal != null) {
            markFailed(refusal);
            return false;
        }
        reservation.setSizeBytes(sizeBytes);
        return true;
    }

    /** Adds the rows of a buffer from another pool. */
    void importRows(DeltaBuffer source, ValuePool sourcePool, ValuePool pool) {
        rows = source.rows;
        source.releaseMemory();
        reservation.setSizeBytes(rows.getCapacityBytes());
        overflow = source.overflow;
        isConsolidated = source.isConsolidated;
        mayHaveFailingRows = source.mayHaveFailingRows;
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
