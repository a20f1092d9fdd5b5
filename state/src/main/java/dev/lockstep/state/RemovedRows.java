package dev.lockstep.state;

import dev.lockstep.core.WordArray;
import java.util.function.IntConsumer;

/**
 * The rows that a table has lost since a timestamp, by position, in native memory under the budget. It is a chained hash table
 * whose buckets are ranges of positions. Their number follows from the table's size, so the order of the removals does not matter.
 */
final class RemovedRows {
    private static final int ROWS_PER_BUCKET = 64;
    private static final int ROW_BITS = Integer.SIZE - 1;

    private final long bucketCount;

    /** By bucket, 1 plus the index of its first entry, or 0. */
    private final WordArray heads;

    /** Two words for each entry: {@code position << ROW_BITS | row}, and 1 plus the index of the bucket's next entry, or 0. */
    private final WordArray entries;

    private int size;

    /** @param rowLimit an upper bound of the number of rows at the timestamp */
    RemovedRows(StateStore store, int rowLimit) {
        bucketCount = 1L + rowLimit / ROWS_PER_BUCKET;
        heads = store.createWordArray();
        entries = store.createWordArray();
    }

    int getSize() {
        return size;
    }

    void addRow(long position, int row) {
        heads.ensureCapacity(bucketCount);
        entries.ensureCapacity(2L * size + 2);
        entries.setWord(2L * size, position << ROW_BITS | row);
        entries.setWord(2L * size + 1, heads.getWord(getBucket(position)));
        heads.setWord(getBucket(position), ++size);
    }

    /** Visits the rows whose position is at least {@code fromPosition} and below {@code toPosition}. */
    void scanRange(long fromPosition, long toPosition, IntConsumer consumer) {
        for (long bucket = getBucket(fromPosition); size > 0 && bucket <= getBucket(toPosition - 1); bucket++) {
            for (long index = heads.getWord(bucket) - 1; index >= 0; index = entries.getWord(2 * index + 1) - 1) {
                long entry = entries.getWord(2 * index);
                if (entry >>> ROW_BITS >= fromPosition && entry >>> ROW_BITS < toPosition) {
                    consumer.accept((int) entry & Integer.MAX_VALUE);
                }
            }
        }
    }

    void free() {
        heads.free();
        entries.free();
    }

    private long getBucket(long position) {
        return position * bucketCount / RowTable.POSITION_LIMIT;
    }
}
