package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import java.util.List;

/** Up to a chunk of the changes of a {@link ChangeList} that concern one table, in order, each as a group index and a row of the group. */
final class TableChanges {
    private final List<ChangeList.Group> groups;
    private final int[] groupIndexes;
    private final int[] rows;

    private int count;

    TableChanges(ChangeList changes) {
        this.groups = changes.getGroups();
        groupIndexes = new int[Math.min(TableDelta.MAX_ROW_COUNT, changes.getChangeCount())];
        rows = new int[groupIndexes.length];
    }

    int getCount() {
        return count;
    }

    /** Returns the number of groups of the list, including those of other tables. */
    int getGroupCount() {
        return groups.size();
    }

    int getGroupIndex(int index) {
        return groupIndexes[index];
    }

    ChangeList.Group getGroup(int index) {
        return groups.get(groupIndexes[index]);
    }

    int getRow(int index) {
        return rows[index];
    }

    /** Returns the end of the run of changes of one shape that starts at {@code from}, but at most {@code limit}. */
    int findRunEnd(int from, int limit) {
        int to = from + 1;
        while (to < limit && groupIndexes[to] == groupIndexes[from]) {
            to++;
        }
        return to;
    }

    void add(int groupIndex, int row) {

        groupIndexes[count] = groupIndex;
        rows[count++] = row;
    }

    void clear() {
        count = 0;
    }
}
