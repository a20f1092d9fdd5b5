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
    /** The limit on an encoded segment. Segments are cut at 1 or 2 MiB, so this is in effect the limit on one change. */
    public static final int MAX_SEGMENT_BYTES = 30 << 20;

    /** The pool holds a repeated value once, but the encoding may hold it once for each change. */
    static final int TARGET_CONTENT_BYTES = 2 << 20;

    private static final int TARGET_CHANGE_COUNT = 8192;
    private static final int TARGET_WORD_COUNT = 1 << 17;
    private static final int TARGET_POOL_BYTES = 1 << 20;

    /** A shape holds its rule in two encodings, and possibly decoded. */
    private static final int SHAPE_EXPANSION_FACTOR = 4;

    private final ValuePool pool = new ValuePool();
    private final ColumnCodec codec = new ColumnCodec();
    private final LongArrayList transactionSizes = new LongArrayList();
    private ChangeList changes = new ChangeList();
    private ChangeList spareChanges = new ChangeList();
    private int committedChangeCount;
    private long wordCount;

    /** See {@link ChangeList#computeContentBytes}. */
    private long contentBytes;

    private long committedContentBytes;
    private long shapeBytes;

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
                || contentBytes >= TARGET_CONTENT_BYTES
                || (pool.getSizeBytes() >= TARGET_POOL_BYTES && getChangeCount() > 0);
    }

    /** Returns about the encoded size of the open transaction's shapes and long values that are not built yet. */
    public long getOpenContentBytes() {
        return contentBytes - committedContentBytes;
    }

    /** Returns about the heap that the changes so far take. */
    public long estimateSizeBytes() {
        return 2L * wordCount * Long.BYTES + pool.getSizeBytes() + SHAPE_EXPANSION_FACTOR * shapeBytes;
    }

    /** Adds a change, copying the first {@link ChangeShape#getWordCount} words. */
    public void addChange(ChangeShape shape, long... words) {
        if (changes.append(shape, words)) {
            contentBytes += shape.getSizeBytes();
            shapeBytes += shape.getSizeBytes();
        }
        contentBytes += ChangeList.computeValueBytes(words, shape.getWordCount(), pool);
        wordCount += shape.getWordCount();
    }

    /** Closes the open transaction, which may be empty. */
    public void commitTransaction() {
        transactionSizes.add(getOpenChangeCount());
        committedChangeCount = changes.getChangeCount();
        committedContentBytes = contentBytes;
    }

    /** Discards the changes of the open transaction that are not built yet. */
    public void rollBackTransaction() {
        changes.truncate(committedChangeCount);
        contentBytes = committedContentBytes;
        if (committedChangeCount == 0) {
            changes.clear();
            shapeBytes = 0;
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
        contentBytes = changes.computeContentBytes(pool);
        committedContentBytes = 0;
        shapeBytes = changes.getGroups().stream()
                .mapToLong(group -> group.words().isEmpty() ? 0 : group.shape().getSizeBytes())
                .sum();
    }
}
