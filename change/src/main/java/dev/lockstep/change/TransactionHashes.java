package dev.lockstep.change;

import com.google.common.math.LongMath;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Content hashes of transactions, by which a retry is compared with the original. A hash is a polynomial of the hashes
 * of the changes, so it depends on their order but not on how they are packed into segments or cut into chunks. It
 * detects mistakes, and is not meant to resist a producer that deceives itself.
 */
public final class TransactionHashes {
    private static final long BASE = 0xC2B2AE3D27D4EB4FL;

    private final long[] hashes;
    private final int changeCount;

    /**
     * What a table contributes to the hashes of its changes, which ALTER TABLE must not change.
     *
     * @param addedDefaults the defaults of the columns after the original ones; an insert that has them equals one that predates them
     */
    public record TableIdentity(long hash, int originalColumnCount, List<Expression> addedDefaults) {
        public static TableIdentity ofId(int tableId) {
            return new TableIdentity(tableId, Integer.MAX_VALUE, List.of());
        }
    }

    private TransactionHashes(long[] hashes, int changeCount) {
        this.hashes = hashes;
        this.changeCount = changeCount;
    }

    /** Returns the hash of each transaction of a segment, identifying tables by id. */
    public static long[] hashTransactions(ChangeSegment segment) {
        return hashSegment(segment, TableIdentity::ofId).getHashes();
    }

    /** Hashes the transactions of a segment, identifying each table by the result of tableHasher for its id. */
    public static TransactionHashes hashSegment(ChangeSegment segment, IntFunction<TableIdentity> tableHasher) {
        ChangeList changes = new ChangeList();
        ValuePool pool = new ValuePool();
        int[] starts = segment.appendTo(changes, new ColumnCodec(), pool);
        long[][] changeHashes = changes.getGroups().stream()
                .map(group -> hashChanges(group, tableHasher.apply(group.shape().getTableId()), pool))
                .toArray(long[][]::new);
        int[] nextRows = new int[changeHashes.length];
        long[] hashes = new long[starts.length - 1];
        for (int transaction = 0; transaction < hashes.length; transaction++) {
            for (int index = starts[transaction]; index < starts[transaction + 1]; index++) {
                int groupIndex = changes.getGroupIndex(index);
                hashes[transaction] = hashes[transaction] * BASE + changeHashes[groupIndex][nextRows[groupIndex]++];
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

    private static long[] hashChanges(ChangeList.Group group, TableIdentity table, ValuePool pool) {
        int firstOptionalColumn = group.shape().getKind().isInsert() ? table.originalColumnCount() : Integer.MAX_VALUE;
        long[] hashes = new long[group.words().getRowCount()];
        Arrays.fill(hashes, hashShape(group.shape(), table.hash(), firstOptionalColumn));
        for (int column = 0; column < group.shape().getWordCount(); column++) {
            long[] words = group.words().getColumn(column);
            boolean isOptional = column >= firstOptionalColumn;
            long defaultWord = isOptional
                    ? Evaluator.evaluateConstant(
                            Expressions.bindNow(table.addedDefaults().get(column - firstOptionalColumn), 0), pool)
                    : Words.NULL;
            for (int row = 0; row < hashes.length; row++) {
                if (!isOptional || words[row] != defaultWord) {
                    hashes[row] = Hashing.combine(hashes[row] + column, pool.hash(words[row]));
                }
            }
        }
        return hashes;
    }

    private static long hashShape(ChangeShape shape, long tableHash, int firstOptionalColumn) {
        if (shape.getKind().hasRule()) {
            return shape.getContentHash();
        }
        ByteWriter writer = new ByteWriter(32)
                .writeEnum(shape.getKind())
                .writeLong(tableHash)
                .writeIntList(shape.getSetColumns().stream()
                        .filter(column -> column < firstOptionalColumn)
                        .toList())
                .writeIntList(shape.getAddColumns());
        return Hashing.hashBytes(writer.getArray(), 0, writer.getSize());
    }
}
