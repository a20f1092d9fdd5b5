package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.UnaryPlan;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Recovers the order of a VALUES or a series from the plan of a WITH query or a plain view, which was bound before its readers. */
final class GeneratedRows {
    private GeneratedRows() {}

    /** Returns {@code query} in the order of its generated rows, if it has such rows and {@code context} needs their order. */
    static BoundQuery restoreOrder(BoundQuery query, BindingContext context) {
        if (!query.ordering().isEmpty()) {
            return query;
        }
        Deque<LogicalPlan> steps = new ArrayDeque<>();
        LogicalPlan source = query.plan();
        while (source instanceof Project || source instanceof Filter || source instanceof TopK) {
            steps.push(source);
            source = ((UnaryPlan) source).input();
        }
        if (countRows(source) <= 1 || steps.stream().anyMatch(GeneratedRows::selectsRows)) {
            return query;
        }
        if (!context.registerRowGenerator()) {
            return query;
        }
        LogicalPlan numbered = numberRows(source);
        for (LogicalPlan step : steps) {
            numbered = step instanceof Project project
                    ? new Project(numbered, Plans.concatenate(project.expressions(), List.of(getRowNumber(numbered))))
                    : LogicalPlans.replaceInputs(step, List.of(numbered));
        }
        return new BoundQuery(
                numbered, query.names(), query.outputs(), List.of(new SortKey(getRowNumber(numbered), false, false)));
    }

    /** A numbered copy of such a step could break ties differently than the plan's other readers do. */
    private static boolean selectsRows(LogicalPlan step) {
        return step instanceof TopK topK && !LogicalPlans.keepsAllRows(topK);
    }

    /** Returns 0 unless {@code source} lists its rows. */
    private static int countRows(LogicalPlan source) {
        return switch (source) {
            case ConstantRows constant -> constant.rows().size();
            case UnionAll(List<LogicalPlan> branches)
            when branches.stream().allMatch(branch -> branch instanceof Project && extendsOneRow(branch)) ->
                branches.size();
            default -> 0;
        };
    }

    /** The subqueries among a row's values are joined to it from the right. */
    private static boolean extendsOneRow(LogicalPlan branch) {
        LogicalPlan source = branch;
        while (!source.getInputs().isEmpty()) {
            source = source.getInputs().getFirst();
        }
        return source instanceof ConstantRows constant && constant.rows().size() == 1;
    }

    private static LogicalPlan numberRows(LogicalPlan source) {
        if (source instanceof ConstantRows(List<List<Expression>> rows, List<DataType> types)) {
            return new ConstantRows(
                    IntStream.range(0, rows.size())
                            .mapToObj(index -> appendNumber(rows.get(index), index))
                            .toList(),
                    Plans.concatenate(types, List.of(DataType.BIGINT)));
        }
        List<LogicalPlan> branches = ((UnionAll) source).inputs();
        return new UnionAll(IntStream.range(0, branches.size())
                .<LogicalPlan>mapToObj(index -> {
                    Project row = (Project) branches.get(index);
                    return new Project(row.input(), appendNumber(row.expressions(), index));
                })
                .toList());
    }

    private static List<Expression> appendNumber(List<Expression> row, int index) {
        return Plans.concatenate(row, List.of(Plans.createBigint(index)));
    }

    private static Expression getRowNumber(LogicalPlan numbered) {
        return Plans.getColumns(numbered).getLast();
    }
}
