package dev.lockstep.change;

import com.google.common.math.LongMath;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;

/**
 * Content hashes of transactions, by which a retry is compared with the original. A hash is a polynomial of the hashes
 * of the changes, so it depends on their order but not on how they are packed into segments or cut into chunks. It
 * detects mistakes, and is not meant to resist a producer that deceives itself.
 */
public final class TransactionHashes {
    private static final long BASE = 0xC2B2AE3D27D4EB4FL;

    private TransactionHashes() {}

    /** Returns the hash of each transaction of a valid segment. */
    public static long[] hashTransactions(ChangeSegment segment) {
        return hashTransactions(segment, new ChangeList());
    }

    /** Returns the hash of a transaction's chunks so far, given that of the earlier ones, which is 0 for none. */
    public static long extendHash(long hash, ChangeSegment chunk) {
        ChangeList changes = new ChangeList();
        long chunkHash = hashTransactions(chunk, changes)[0];
        return hash * LongMath.pow(BASE, changes.getChangeCount()) + chunkHash;
    }

    private static long[] hashTransactions(ChangeSegment segment, ChangeList changes) {
        ValuePool pool = new ValuePool();
        int[] starts = segment.appendTo(changes, new ColumnCodec(), pool);
        int[] nextRows = new int[changes.getGroups().size()];
        long[] hashes = new long[starts.length - 1];
        for (int transaction = 0; transaction < hashes.length; transaction++) {
            for (int index = starts[transaction]; index < starts[transaction + 1]; index++) {
                ChangeList.Group group = changes.getGroups().get(changes.getGroupIndex(index));
                int row = nextRows[group.index()]++;
                long changeHash = group.shape().getContentHash();
                for (long[] column : group.words().getColumns()) {
                    changeHash = Hashing.combine(changeHash, pool.hash(column[row]));
                }
                hashes[transaction] = hashes[transaction] * BASE + changeHash;
            }
        }
        return hashes;
    }
}
