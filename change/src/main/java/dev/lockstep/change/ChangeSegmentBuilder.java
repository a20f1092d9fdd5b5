package dev.lockstep.change;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/**
 * Builds segments. Changes go into the open transaction, which {@link #commitTransaction} closes. Adding a change does
 * not allocate, and does not check values: see {@link ChangeDraft} and {@link SegmentValidator}. One thread owns it.
 *
 * <p>When {@link #isFull} after a change or a commit: call {@link #buildSegment} if there are committed transactions,
 * and otherwise {@link #buildChunk}. The last chunk of a transaction is built by a commit and {@link #buildSegment}.
 * Building invalidates the handles of {@link #getPool} that the builder does not hold.
 */
public final class ChangeSegmentBuilder {
    private static final int TARGET_CHANGE_COUNT = 8192;
    private static final int TARGET_WORD_COUNT = 1 << 17;
    private static final int TARGET_POOL_BYTES = 1 << 20;

    private final ValuePool pool = new ValuePool();
    private final ColumnCodec codec = new ColumnCodec();
    private final LongArrayList transactionSizes = new LongArrayList();
    private ChangeList changes = new ChangeList();
    private ChangeList spareChanges = new ChangeList();
    private int committedChangeCount;
    private long wordCount;

    /** Returns the pool that the words of added changes belong to. */
    public ValuePool getPool() {
        return pool;
    }

    /** Returns the number of committed transactions that are not built yet. */
    public int getTransactionCount() {
        return transactionSizes.size();
    }

    /** Returns the number of changes that are not built yet, including the open transaction's. */
    public int getChangeCount() {
        return changes.getChangeCount();
    }

    /** Returns the changes that are not built yet, which the caller must not modify. */
    public ChangeList getChanges() {
        return changes;
    }

    public int getOpenChangeCount() {
        return changes.getChangeCount() - committedChangeCount;
    }

    public boolean isFull() {
        return Math.max(getChangeCount(), getTransactionCount()) >= TARGET_CHANGE_COUNT
                || wordCount >= TARGET_WORD_COUNT
                || (pool.getSizeBytes() >= TARGET_POOL_BYTES && getChangeCount() > 0);
    }

    /** Returns about the heap that the changes so far take. */
    public long estimateSizeBytes() {
        return 2L * wordCount * Long.BYTES + pool.getSizeBytes();
    }

    /** Adds a change, copying the first {@link ChangeShape#getWordCount} words. */
    public void addChange(ChangeShape shape, long... words) {
        changes.append(shape, words);
        wordCount += shape.getWordCount();
    }

    /** Closes the open transaction, which may be empty. */
    public void commitTransaction() {
        transactionSizes.add(getOpenChangeCount());
        committedChangeCount = changes.getChangeCount();
    }

    /** Discards the changes of the open transaction that are not built yet. */
    public void rollBackTransaction() {
        changes.truncate(committedChangeCount);
        if (committedChangeCount == 0) {
            wordCount = 0;
        }
    }

    /** Encodes and removes the committed transactions. The open transaction stays open. */
    public ChangeSegment buildSegment() {
        ChangeList committed = changes;
        changes = spareChanges;
        spareChanges = committed;
        if (committed.getChangeCount() > committedChangeCount) {
            int[] openIndexes = IntStream.range(committedChangeCount, committed.getChangeCount())
                    .toArray();
            changes.appendSelection(committed, committed.computeRows(), openIndexes, openIndexes.length);
            committed.truncate(committedChangeCount);
        }
        ChangeSegment segment = ChangeSegment.encode(transactionSizes.toLongArray(), committed, codec, pool);
        committed.clear();
        transactionSizes.clear();
        committedChangeCount = 0;
        sweepPool();
        return segment;
    }

    /** Encodes and removes the changes of the open transaction so far, as a segment of one transaction. */
    public ChangeSegment buildChunk() {
        checkState(transactionSizes.isEmpty(), "transactionCount=%s must be built first", transactionSizes.size());
        commitTransaction();
        return buildSegment();
    }

    private void sweepPool() {
        LongArrayList words = new LongArrayList(0);
        for (ChangeList.Group group : changes.getGroups()) {
            for (long[] column : group.words().getColumns()) {
                words.addElements(words.size(), column, 0, group.words().getRowCount());
            }
        }
        words.forEach((long word) -> pool.retain(word));
        pool.sweep();
        words.forEach((long word) -> pool.release(word));
        wordCount = words.size();
    }
}
