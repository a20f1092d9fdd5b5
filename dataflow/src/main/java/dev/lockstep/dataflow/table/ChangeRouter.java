package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Splits the changes of a segment by shard, keeping their order. A change with a key goes to the shard that owns the key, an
 * insert into a keyless table stays, and a change with a predicate or a trimmed key goes to every shard. Changes of a table that was
 * dropped after they were validated go nowhere.
 */
final class ChangeRouter {
    private static final int ALL_SHARDS = -1;
    private static final int NO_SHARD = -2;

    /** Most values only pass through, so they stay out of the shard's large pool, where each would miss the cache. */
    private final ValuePool pool = ValuePool.createPassThrough();

    private final ColumnCodec codec = new ColumnCodec();
    private final ChangeList decoded = new ChangeList();
    private final IntFunction<@Nullable BaseTable> tableById;
    private final LongSupplier timestamp;
    private final int shardCount;
    private final IntArrayList[] changeIndexesByShard;
    private final IntArrayList usedShards = new IntArrayList();
    private final ChangeList share = new ChangeList();

    /** The changes of {@link #decoded}, in which each insert has all columns of its table. */
    private ChangeList source = decoded;

    private int[][] shardsByGroup = {};
    private boolean checksDefaults = true;

    ChangeRouter(int shardCount, IntFunction<@Nullable BaseTable> tableById, LongSupplier timestamp) {
        this.timestamp = timestamp;

        this.shardCount = shardCount;
        this.tableById = tableById;
        changeIndexesByShard = new IntArrayList[shardCount];
        Arrays.setAll(changeIndexesByShard, _ -> new IntArrayList(0));
    }

    /**
     * Appends each shard's share of a segment, less its first {@code skipCount} transactions, to that shard's writer.
     *
     * @param homeShard gets the inserts into keyless tables
     * @param writerByShard is asked only for shards that get any changes, and returns null to discard them
     */
    void split(
            long order,
            ChangeSegment segment,
            int skipCount,
            int homeShard,
            IntFunction<@Nullable ByteWriter> writerByShard) {
        int firstChange = decodeSegment(segment, homeShard)[skipCount];
        boolean hasPermanentOverflows = segment.hasPermanentOverflows();
        splitRange(
                source.computeRows(),
                firstChange,
                source.getChangeCount(),
                writerByShard,
                writer -> writer.writeSignedVarint(order).writeBoolean(hasPermanentOverflows));
        releaseSegment();
    }

    /**
     * Splits a chunk of a conditional transaction, with a share for each statement and shard.
     *
     * @param writerFactory is asked once for each statement, and its result once for each share
     */
    void splitStatements(
            ChangeSegment chunk,
            StatementHeader header,
            int homeShard,
            Function<StatementChanges, IntFunction<@Nullable ByteWriter>> writerFactory) {
        decodeSegment(chunk, homeShard);
        for (StatementChanges statement :
                StatementChanges.splitChanges(source, header.firstStatementIndex(), header.changeCounts())) {
            splitRange(
                    statement.rows(),
                    statement.from(),
                    statement.to(),
                    writerFactory.apply(statement),
                    writer -> writer.writeSignedVarint(RoutedChanges.CONDITIONAL_ORDER)
                            .writeBoolean(false));
        }
        releaseSegment();
    }

    private int[] decodeSegment(ChangeSegment segment, int homeShard) {
        int[] transactionStarts = segment.appendTo(decoded, codec, pool);
        source = decoded.padInserts(this::getDefaults, timestamp.getAsLong(), pool);
        shardsByGroup = new int[source.getGroups().size()][];
        Arrays.setAll(shardsByGroup, index -> computeShards(source.getGroups().get(index), homeShard));
        return transactionStarts;
    }

    void setChecksDefaults(boolean checksDefaults) {
        this.checksDefaults = checksDefaults;
    }

    private List<Expression> getDefaults(int tableId) {
        BaseTable table = tableById.apply(tableId);
        if (table == null) {
            return List.of();
        }
        return checksDefaults ? table.getCheckedDefaults() : table.getDefaults();
    }

    private void releaseSegment() {
        source = decoded;
        source.clear();
        pool.sweep();
    }

    /** Writes the changes {@code from} up to {@code to} as {@link RoutedChanges}, which {@code prefixWriter} begins. */
    private void splitRange(
            int[] rows,
            int from,
            int to,
            IntFunction<@Nullable ByteWriter> writerByShard,
            UnaryOperator<ByteWriter> prefixWriter) {
        assignChanges(rows, from, to);
        for (int shard : usedShards) {
            IntArrayList indexes = changeIndexesByShard[shard];
            ByteWriter writer = writerByShard.apply(shard);
            if (writer != null) {
                share.appendSelection(source, rows, indexes.elements(), indexes.size());
                writeShare(prefixWriter.apply(writer));
                share.clear();
            }
            indexes.clear();
        }
        usedShards.clear();
    }

    private void writeShare(ByteWriter writer) {
        int start = writer.writeInt(0).getSize();
        share.encode(codec, pool, writer);
        LittleEndian.setInt(writer.getArray(), start - Integer.BYTES, writer.getSize() - start);
    }

    private void assignChanges(int[] rows, int from, int to) {
        for (int index = from; index < to; index++) {
            int shard = shardsByGroup[source.getGroupIndex(index)][rows[index]];
            if (shard >= 0) {
                assignChange(index, shard);
            } else if (shard == ALL_SHARDS) {
                for (int target = 0; target < shardCount; target++) {
                    assignChange(index, target);
                }
            }
        }
    }

    private void assignChange(int changeIndex, int shard) {
        if (changeIndexesByShard[shard].isEmpty()) {
            usedShards.add(shard);
        }
        changeIndexesByShard[shard].add(changeIndex);
    }

    private int[] computeShards(ChangeList.Group group, int homeShard) {
        int[] shards = new int[group.words().getRowCount()];
        BaseTable table = tableById.apply(group.shape().getTableId());
        if (table == null) {
            Arrays.fill(shards, NO_SHARD);
        } else if (group.shape().getKind().isMultiRow()) {
            Arrays.fill(shards, ALL_SHARDS);
        } else if (table instanceof KeyedTable keyedTable) {
            long[][] keyColumns = keyedTable.prepareKeyColumns(group, pool);
            for (int row = 0; row < shards.length; row++) {
                long hash = Hashing.SEED;
                for (long[] column : keyColumns) {
                    hash = Hashing.combine(hash, pool.hash(column[row]));
                }
                shards[row] = Hashing.getRangeIndex(hash, shardCount);
            }
        } else {
            Arrays.fill(shards, homeShard);
        }
        return shards;
    }
}
