package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Splits the changes of a segment by shard, keeping their order. A change with a key goes to the shard that owns the key, an
 * insert into a keyless table stays, and a change with a predicate goes to every shard. Changes of a table that was
 * dropped after they were validated go nowhere.
 */
final class ChangeRouter {
    private static final int ALL_SHARDS = -1;
    private static final int NO_SHARD = -2;

    /** Most values only pass through, so they stay out of the shard's large pool, where each would miss the cache. */
    private final ValuePool pool = new ValuePool();

    private final ColumnCodec codec = new ColumnCodec();
    private final ChangeList source = new ChangeList();
    private final IntFunction<@Nullable BaseTable> tableById;
    private final int shardCount;
    private final IntArrayList[] changeIndexesByShard;
    private final IntArrayList usedShards = new IntArrayList();
    private final ChangeList share = new ChangeList();

    ChangeRouter(int shardCount, IntFunction<@Nullable BaseTable> tableById) {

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
        int firstChange = segment.appendTo(source, codec, pool)[skipCount];
        int[] rows = source.computeRows();
        assignChanges(rows, firstChange, homeShard);
        for (int shard : usedShards) {
            IntArrayList indexes = changeIndexesByShard[shard];
            ByteWriter writer = writerByShard.apply(shard);
            if (writer != null) {
                share.appendSelection(source, rows, indexes.elements(), indexes.size());
                writeShare(order, writer);
                share.clear();
            }
            indexes.clear();
        }
        usedShards.clear();
        source.clear();
        pool.sweep();
    }

    private void writeShare(long order, ByteWriter writer) {
        int start = writer.writeVarint(order)
                .writeBoolean(editsKeylessTable())
                .writeInt(0)
                .getSize();
        share.encode(codec, pool, writer);
        LittleEndian.setInt(writer.getArray(), start - Integer.BYTES, writer.getSize() - start);
    }

    private boolean editsKeylessTable() {
        for (ChangeList.Group group : share.getGroups()) {
            if (group.shape().getKind().isBroadcast()
                    && !group.words().isEmpty()
                    && tableById.apply(group.shape().getTableId()) instanceof KeylessTable) {
                return true;
            }
        }
        return false;
    }

    private void assignChanges(int[] rows, int firstChange, int homeShard) {
        int[][] shardsByGroup = new int[source.getGroups().size()][];
        Arrays.setAll(shardsByGroup, index -> computeShards(source.getGroups().get(index), homeShard));
        for (int index = firstChange; index < rows.length; index++) {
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
        } else if (group.shape().getKind().isBroadcast()) {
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
