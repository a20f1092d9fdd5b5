package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import java.util.Arrays;
import java.util.List;

/** The changes of a {@link ChangeList} that concern one table, in order, each as a group index and a row of the group. */
final class TableChanges {
    private final List<ChangeList.Group> groups;
    private int[] groupIndexes = new int[16];
    private int[] rows = new int[16];
    private int count;

    TableChanges(ChangeList changes) {
        this.groups = changes.getGroups();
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
        if (count == rows.length) {
            groupIndexes = Arrays.copyOf(groupIndexes, 2 * count);
            rows = Arrays.copyOf(rows, 2 * count);
        }
        groupIndexes[count] = groupIndex;
        rows[count++] = row;
    }

    void clear() {
        count = 0;
    }
}
