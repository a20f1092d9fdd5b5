package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a list of changes by shard, keeping their order. A change with a key goes to the shard that owns the key, an
 * insert into a keyless table stays, and a change with a predicate goes to every shard. Changes of a table that was
 * dropped after they were validated go nowhere.
 */
final class ChangeRouter {
    private static final int ALL_SHARDS = -1;
    private static final int NO_SHARD = -2;

    private final ValuePool pool;
    private final int shardIndex;
    private final IntFunction<@Nullable BaseTable> tableById;
    private final int shardCount;
    private final IntArrayList[] changeIndexesByShard;
    private final IntArrayList usedShards = new IntArrayList();
    private final ChangeList remoteChanges = new ChangeList();

    ChangeRouter(ValuePool pool, int shardIndex, int shardCount, IntFunction<@Nullable BaseTable> tableById) {
        this.pool = pool;
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
        this.tableById = tableById;
        changeIndexesByShard = new IntArrayList[shardCount];
        Arrays.setAll(changeIndexesByShard, _ -> new IntArrayList(0));
    }

    /**
     * Passes each shard that gets any of the changes from {@code firstChange} on its share. The consumer may keep this
     * shard's list; the others are reused. Inserts into keyless tables go to {@code homeShard}.
     */
    void split(ChangeList source, int firstChange, int homeShard, ObjIntConsumer<ChangeList> consumer) {
        int[][] shardsByGroup = new int[source.getGroups().size()][];
        Arrays.setAll(shardsByGroup, index -> computeShards(source.getGroups().get(index), homeShard));
        int[] rows = source.computeRows();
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
        for (int shard : usedShards) {
            IntArrayList indexes = changeIndexesByShard[shard];
            ChangeList changes = shard == shardIndex ? new ChangeList() : remoteChanges;
            changes.appendSelection(source, rows, indexes.elements(), indexes.size());
            consumer.accept(changes, shard);
            remoteChanges.clear();
            indexes.clear();
        }
        usedShards.clear();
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
            long[][] keyColumns = keyedTable.prepareKeyColumns(group);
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
