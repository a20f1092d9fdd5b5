package dev.lockstep.plan.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.plan.collection.PersistentMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The immutable set of a catalog's view groups, indexed by the relations that each one has or reads. */
public final class ViewGroups {
    public static final ViewGroups EMPTY = new ViewGroups(PersistentMap.createEmpty(), PersistentMap.createEmpty());

    final PersistentMap<Integer, ViewGroup> groupsById;

    /** By table or view id, the ids of its groups, each mapped to itself. */
    private final PersistentMap<Integer, PersistentMap<Integer, Integer>> groupIdsByRelation;

    private ViewGroups(
            PersistentMap<Integer, ViewGroup> groupsById,
            PersistentMap<Integer, PersistentMap<Integer, Integer>> groupIdsByRelation) {
        this.groupsById = groupsById;
        this.groupIdsByRelation = groupIdsByRelation;
    }

    public int getNextId() {
        return groupsById.getLastKey(-1) + 1;
    }

    /** Returns the group of a view, or the groups that read a table, by ascending id. */
    public List<ViewGroup> findGroups(int relationId) {
        return groupIdsByRelation.getOrDefault(relationId, PersistentMap.createEmpty()).listValues().stream()
                .map(id -> requireNonNull(groupsById.get(id)))
                .toList();
    }

    public @Nullable ViewGroup findGroup(int groupId) {
        return groupsById.get(groupId);
    }

    /** Returns these groups with the one of {@code groupId} set to {@code group}, or removed if that is null. */
    public ViewGroups withGroup(int groupId, @Nullable ViewGroup group) {
        Set<Integer> relationIds = listRelationIds(group);
        PersistentMap<Integer, PersistentMap<Integer, Integer>> index = groupIdsByRelation;
        for (int relationId : Sets.symmetricDifference(relationIds, listRelationIds(findGroup(groupId)))) {
            PersistentMap<Integer, Integer> groupIds = index.getOrDefault(relationId, PersistentMap.createEmpty())
                    .withValue(groupId, relationIds.contains(relationId) ? groupId : null);
            index = index.withValue(relationId, groupIds.getLastKey(-1) < 0 ? null : groupIds);
        }
        return new ViewGroups(groupsById.withValue(groupId, group), index);
    }

    private static Set<Integer> listRelationIds(@Nullable ViewGroup group) {
        return group == null ? Set.of() : Sets.newHashSet(Iterables.concat(group.viewIds(), group.tableIds()));
    }
}
