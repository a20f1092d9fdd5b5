package dev.lockstep.change;

import com.google.common.math.LongMath;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import java.util.function.IntToLongFunction;

/**
 * Content hashes of transactions, by which a retry is compared with the original. A hash is a polynomial of the hashes
 * of the changes, so it depends on their order but not on how they are packed into segments or cut into chunks. It
 * detects mistakes, and is not meant to resist a producer that deceives itself.
 */
public final class TransactionHashes {
    private static final long BASE = 0xC2B2AE3D27D4EB4FL;

    private final long[] hashes;
    private final int changeCount;

    private TransactionHashes(long[] hashes, int changeCount) {
        this.hashes = hashes;
        this.changeCount = changeCount;
    }

    /** Returns the hash of each transaction of a segment, identifying tables by id. */
    public static long[] hashTransactions(ChangeSegment segment) {
        return hashSegment(segment, tableId -> tableId).getHashes();
    }

    /** Hashes the transactions of a segment, identifying each table by the result of tableHasher for its id. */
    public static TransactionHashes hashSegment(ChangeSegment segment, IntToLongFunction tableHasher) {
        ChangeList changes = new ChangeList();
        ValuePool pool = new ValuePool();
        int[] starts = segment.appendTo(changes, new ColumnCodec(), pool);
        long[] shapeHashes = changes.getGroups().stream()
                .mapToLong(group -> hashShape(group.shape(), tableHasher))
                .toArray();
        int[] nextRows = new int[shapeHashes.length];
        long[] hashes = new long[starts.length - 1];
        for (int transaction = 0; transaction < hashes.length; transaction++) {
            for (int index = starts[transaction]; index < starts[transaction + 1]; index++) {
                ChangeList.Group group = changes.getGroups().get(changes.getGroupIndex(index));
                int row = nextRows[group.index()]++;
                long changeHash = shapeHashes[group.index()];
                for (long[] column : group.words().getColumns()) {
                    changeHash = Hashing.combine(changeHash, pool.hash(column[row]));
                }
                hashes[transaction] = hashes[transaction] * BASE + changeHash;
            }
        }
        return new TransactionHashes(hashes, changes.getChangeCount());
    }

    /** Returns one hash for each transaction. */
    public long[] getHashes() {
        return hashes;
    }

    /** Returns the hash of the single transaction that consists of these chunks and then nextChunk. */
    public TransactionHashes appendChunk(TransactionHashes nextChunk) {
        return new TransactionHashes(
                new long[] {hashes[0] * LongMath.pow(BASE, nextChunk.changeCount) + nextChunk.hashes[0]},
                changeCount + nextChunk.changeCount);
    }

    private static long hashShape(ChangeShape shape, IntToLongFunction tableHasher) {
        if (shape.getKind().hasRule()) {
            return shape.getContentHash();
        }
        ByteWriter writer = new ByteWriter(32)
                .writeEnum(shape.getKind())
                .writeLong(tableHasher.applyAsLong(shape.getTableId()))
                .writeIntList(shape.getSetColumns())
                .writeIntList(shape.getAddColumns());
        return Hashing.hashBytes(writer.getArray(), 0, writer.getSize());
    }
}
