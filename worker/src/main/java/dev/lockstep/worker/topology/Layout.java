package dev.lockstep.worker.topology;

import com.google.common.collect.Iterables;
import dev.lockstep.transport.Address;
import java.util.List;

/**
 * An assignment of all shards to replica groups. Group {@code g} owns {@code shardsPerGroup} consecutive shards.
 *
 * @param generation identifies one run of the dataflow from a checkpoint. Replacing a replica keeps the generation; a
 *     rollback or a change of the group count starts a new one.
 * @param groups each group's replicas, of which the first writes the checkpoints
 */
public record Layout(long generation, int shardsPerGroup, List<List<Address>> groups) {
    public int getGroupCount() {
        return groups.size();
    }

    public int getShardCount() {
        return groups.size() * shardsPerGroup;
    }

    public int getGroupOfShard(int shardIndex) {
        return shardIndex / shardsPerGroup;
    }

    public List<Address> getReplicas(int groupIndex) {
        return groups.get(groupIndex);
    }

    /** Returns the replicas of all of {@code groupIndexes}. */
    public List<Address> getReplicas(List<Integer> groupIndexes) {
        return groupIndexes.stream()
                .flatMap(index -> groups.get(index).stream())
                .toList();
    }

    public List<Address> getWorkers() {
        return groups.stream().flatMap(List::stream).toList();
    }

    /** Returns the index of {@code worker}'s group, or -1 if it is in none. */
    public int findGroup(Address worker) {
        return Iterables.indexOf(groups, replicas -> replicas.contains(worker));
    }

    public Layout withGroups(List<List<Address>> newGroups) {
        return new Layout(generation, shardsPerGroup, newGroups);
    }
}
