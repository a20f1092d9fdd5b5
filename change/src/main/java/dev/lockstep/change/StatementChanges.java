package dev.lockstep.change;

import java.util.ArrayList;
import java.util.List;

/**
 * The changes {@code from} up to {@code to} of a list, which belong to one statement and so to one table.
 *
 * @param rows the result of {@link ChangeList#computeRows}
 */
@SuppressWarnings("ArrayRecordComponent")
public record StatementChanges(int statementIndex, ChangeList changes, int[] rows, int from, int to) {
    /** Divides a chunk's changes as in {@link StatementHeader}, and omits the statements that have none. */
    public static List<StatementChanges> splitChanges(
            ChangeList changes, int firstStatementIndex, List<Integer> changeCounts) {
        List<StatementChanges> statements = new ArrayList<>();
        int[] rows = changes.computeRows();
        for (int index = 0, from = 0; index < changeCounts.size(); index++) {
            int to = from + changeCounts.get(index);
            if (to > from) {
                statements.add(new StatementChanges(firstStatementIndex + index, changes, rows, from, to));
            }
            from = to;
        }
        return statements;
    }

    /** Returns the shape of the first change. */
    public ChangeShape getFirstShape() {
        return getGroup(from).shape();
    }

    public ChangeList.Group getGroup(int changeIndex) {
        return changes.getGroups().get(changes.getGroupIndex(changeIndex));
    }
}
