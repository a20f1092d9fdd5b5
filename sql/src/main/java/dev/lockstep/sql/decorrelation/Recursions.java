package dev.lockstep.sql.decorrelation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.Recursion;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlan.WorkingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Builds the plan of a recursive query. SQL evaluates the recursive term once for each iteration. That makes it a subquery that is correlated with the
 * iteration, so {@link DomainPushdown} evaluates it for all iterations at once.
 */
public final class Recursions {
    private Recursions() {}

    /** @param term the recursive term, whose {@link WorkingTable} has only the columns of {@code seed} */
    public static LogicalPlan createRecursion(LogicalPlan seed, LogicalPlan term, boolean isDistinct) {
        List<Expression> columns = Plans.getColumns(seed);
        List<Expression> addedKeys = new ArrayList<>();
        List<Integer> keyColumns = new ArrayList<>();
        for (Expression key : isDistinct ? Plans.normalizeKeys(columns) : List.<Expression>of()) {
            if (!columns.contains(key)) {
                addedKeys.add(key);
            }
            keyColumns.add(Plans.concatenate(columns, addedKeys).indexOf(key));
        }
        LogicalPlan keyedSeed = appendKeys(seed, addedKeys);
        LogicalPlan step = appendIteration(appendKeys(term, addedKeys), keyedSeed.getColumnTypes(), columns.size());
        List<Expression> stepColumns = Plans.getColumns(step);
        Collections.rotate(stepColumns, 1);
        return Plans.keepLeadingColumns(
                new Recursion(keyedSeed, Plans.project(step, stepColumns), isDistinct, List.copyOf(keyColumns)),
                columns.size());
    }

    /** Where equal values can look different, as 1.0 and 1.00 do, an iteration keeps one of them, beside the normalized value. */
    private static LogicalPlan appendKeys(LogicalPlan rows, List<Expression> keys) {
        return keys.isEmpty() ? rows : Plans.appendColumns(Plans.distinct(rows), keys);
    }

    /** Returns the rows of {@code term} for each iteration, followed by its number. The term reads {@code readCount} of the columns of {@code types}. */
    private static LogicalPlan appendIteration(LogicalPlan term, List<DataType> types, int readCount) {
        LogicalPlan workingTable = new WorkingTable(Plans.concatenate(List.of(DataType.INTEGER), types));
        List<Expression> iteration = Plans.getColumns(workingTable, 0, 1);
        // As in PostgreSQL, the term is evaluated once even if the seed has no rows.
        LogicalPlan firstIteration =
                new ConstantRows(List.of(List.of(new Literal(0L, DataType.INTEGER))), List.of(DataType.INTEGER));
        return DomainPushdown.rewriteStep(
                term,
                List.of(),
                new Aggregate(
                        new UnionAll(List.of(firstIteration, new Project(workingTable, iteration))),
                        iteration,
                        List.of()),
                new Project(
                        workingTable, Plans.concatenate(Plans.getColumns(workingTable, 1, 1 + readCount), iteration)));
    }
}
