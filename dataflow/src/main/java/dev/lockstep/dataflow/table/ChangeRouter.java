package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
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
    private final @Nullable Destination[] destinations;
    private final IntArrayList usedShards = new IntArrayList();

    /** One shard's changes, and its group for each group of the source. */
    private static final class Destination {
        final ChangeList changes = new ChangeList();
        ChangeList.@Nullable Group[] groups = new ChangeList.Group[0];
    }

    ChangeRouter(ValuePool pool, int shardIndex, int shardCount, IntFunction<@Nullable BaseTable> tableById) {
        this.pool = pool;
        this.shardIndex = shardIndex;
        this.tableById = tableById;
        this.destinations = new Destination[shardCount];
    }

    /** Passes each shard that gets any of the changes from {@code firstChange} on its share, which is reused afterward. */
    void split(ChangeList source, int firstChange, ObjIntConsumer<ChangeList> consumer) {
        List<ChangeList.Group> groups = source.getGroups();
        int[][] shardsByGroup = new int[groups.size()][];
        Arrays.setAll(shardsByGroup, index -> computeShards(groups.get(index)));
        int[] nextRows = new int[groups.size()];
        for (int index = 0; index < source.getChangeCount(); index++) {
            int groupIndex = source.getGroupIndex(index);
            int row = nextRows[groupIndex]++;
            int shard = index < firstChange ? NO_SHARD : shardsByGroup[groupIndex][row];
            if (shard >= 0) {
                append(shard, groups, groupIndex, row);
            } else if (shard == ALL_SHARDS) {
                for (int target = 0; target < destinations.length; target++) {
                    append(target, groups, groupIndex, row);
                }
            }
        }
        for (int shard : usedShards) {
            ChangeList changes = getDestination(shard).changes;
            consumer.accept(changes, shard);
            changes.clear();
        }
        usedShards.clear();
    }

    private void append(int shard, List<ChangeList.Group> sourceGroups, int groupIndex, int row) {
        Destination destination = getDestination(shard);
        if (destination.changes.getChangeCount() == 0) {
            destination.groups = new ChangeList.Group[sourceGroups.size()];
            usedShards.add(shard);
        }
        ChangeList.Group source = sourceGroups.get(groupIndex);
        ChangeList.Group target = destination.groups[groupIndex];
        if (target == null) {
            target = destination.changes.openGroup(source.shape());
            destination.groups[groupIndex] = target;
        }
        destination.changes.append(target, source.words(), row);
    }

    private Destination getDestination(int shard) {
        Destination destination = destinations[shard];
        if (destination == null) {
            destination = new Destination();
            destinations[shard] = destination;
        }
        return destination;
    }

    private int[] computeShards(ChangeList.Group group) {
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
                shards[row] = Hashing.getRangeIndex(hash, destinations.length);
            }
        } else {
            Arrays.fill(shards, shardIndex);
        }
        return shards;
    }
}
