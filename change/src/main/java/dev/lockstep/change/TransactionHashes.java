package dev.lockstep.change;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Content hashes of transactions, by which a retry is compared with the original. A hash is a polynomial of the hashes
 * of the changes, so it depends on their order but not on how they are packed into segments or cut into chunks. It
 * detects mistakes, and is not meant to resist a producer that deceives itself.
 */
public final class TransactionHashes {
    private static final long BASE = 0xC2B2AE3D27D4EB4FL;

    private final long[] hashes;
    private final int changeCount;
    private final Set<Integer> tableIds;

    /**
     * What identifies the changes of a table.
     *
     * @param ignoredColumns the columns whose values do not count
     * @param defaultHashes by column, the {@linkplain ValuePool#hash hashes} of the values that count as omitted in an insert
     * @param convertedTypes by column, its type in this table, if that is an exact number and another version of the table encodes it differently
     */
    public record TableIdentity(
            long hash,
            Set<Integer> ignoredColumns,
            SetMultimap<Integer, Long> defaultHashes,
            Map<Integer, DataType> convertedTypes,
            List<Integer> primaryKey) {
        public TableIdentity(long hash) {
            this(hash, Set.of(), ImmutableSetMultimap.of(), Map.of(), List.of());
        }
    }

    private TransactionHashes(long[] hashes, int changeCount, Set<Integer> tableIds) {
        this.tableIds = tableIds;
        this.hashes = hashes;
        this.changeCount = changeCount;
    }

    /** Returns the hash of each transaction of a segment, identifying tables by id. */
    public static long[] hashTransactions(ChangeSegment segment) {
        return hashSegment(segment, TableIdentity::new).getHashes();
    }

    /** Hashes the transactions of a segment. {@code identities} gives that of each table id. */
    public static TransactionHashes hashSegment(ChangeSegment segment, IntFunction<TableIdentity> identities) {
        ChangeList changes = new ChangeList();
        ValuePool pool = new ValuePool();
        int[] starts = segment.appendTo(changes, new ColumnCodec(), pool);
        Map<Integer, TableIdentity> tables = new HashMap<>();
        long[][] changeHashes = changes.getGroups().stream()
                .map(group ->
                        hashChanges(group, tables.computeIfAbsent(group.shape().getTableId(), identities::apply), pool))
                .toArray(long[][]::new);
        int[] nextRows = new int[changeHashes.length];
        long[] hashes = new long[starts.length - 1];
        for (int transaction = 0; transaction < hashes.length; transaction++) {
            for (int index = starts[transaction]; index < starts[transaction + 1]; index++) {
                int groupIndex = changes.getGroupIndex(index);
                hashes[transaction] = hashes[transaction] * BASE + changeHashes[groupIndex][nextRows[groupIndex]++];
            }
        }
        return new TransactionHashes(hashes, changes.getChangeCount(), Set.copyOf(tables.keySet()));
    }

    /** Returns the tables that the transactions write. */
    public Set<Integer> getTableIds() {
        return tableIds;
    }

    /** Returns one hash for each transaction. */
    public long[] getHashes() {
        return hashes;
    }

    /** Returns the hash of the single transaction that consists of these chunks and then nextChunk. */
    public TransactionHashes appendChunk(TransactionHashes nextChunk) {
        return new TransactionHashes(
                new long[] {hashes[0] * LongMath.pow(BASE, nextChunk.changeCount) + nextChunk.hashes[0]},
                changeCount + nextChunk.changeCount,
                Sets.union(tableIds, nextChunk.tableIds).immutableCopy());
    }

    /** Returns the hash of each change of {@code group}. */
    private static long[] hashChanges(ChangeList.Group group, TableIdentity table, ValuePool pool) {
        ChangeShape shape = group.shape();
        long[] hashes = new long[group.words().getRowCount()];
        Arrays.fill(
                hashes,
                shape.getKind().hasRule()
                        ? shape.getContentHash()
                        : Hashing.combine(table.hash(), shape.getKind().name().hashCode()));
        boolean isInsert = shape.getKind().isInsert();
        List<Integer> assignedColumns = isInsert
                ? IntStream.range(0, shape.getWordCount()).boxed().toList()
                : ImmutableList.copyOf(Iterables.concat(shape.getSetColumns(), shape.getAddColumns()));
        int keyWidth = shape.getWordCount() - assignedColumns.size();
        for (int index = 0; index < shape.getWordCount(); index++) {
            int column = index < keyWidth ? -1 : assignedColumns.get(index - keyWidth);
            if (table.ignoredColumns().contains(column)
                    || (isInsert && shape.getSetColumns().contains(column))) {
                continue;
            }
            long columnHash = Hashing.combine(
                    Hashing.combine(Hashing.SEED, column), shape.getAddColumns().contains(column) ? 1 : 0);
            Set<Long> omittedHashes = isInsert ? table.defaultHashes().get(column) : Set.of();
            DataType convertedType = table.convertedTypes()
                    .get(index < keyWidth ? Iterables.get(table.primaryKey(), index, -1) : Integer.valueOf(column));
            for (int row = 0; row < hashes.length; row++) {
                long word = group.words().getWord(index, row);
                long wordHash = pool.hash(word);
                if (!omittedHashes.contains(wordHash)) {
                    long valueHash = convertedType == null || Words.isNullOrError(word)
                            ? wordHash
                            : hashNumber(word, convertedType, pool);
                    hashes[row] = Hashing.combine(Hashing.combine(hashes[row], columnHash), valueHash);
                }
            }
        }
        return hashes;
    }

    /** Returns a hash that is independent of the number's type and scale. */
    private static long hashNumber(long word, DataType type, ValuePool pool) {
        byte[] text = new BigDecimal(String.valueOf(Values.toObject(word, type, pool)))
                .stripTrailingZeros()
                .toString()
                .getBytes(StandardCharsets.US_ASCII);
        return Hashing.hashBytes(text, 0, text.length);
    }
}
