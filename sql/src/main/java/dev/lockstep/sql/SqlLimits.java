package dev.lockstep.sql;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.IdentityHashMap;
import java.util.stream.IntStream;

/** The limits on the size of a statement. Exceeding one throws LIMIT_EXCEEDED. */
public final class SqlLimits {
    public static final int MAX_IDENTIFIER_LENGTH = 63;
    public static final int MAX_PARAMETER_COUNT = 65_535;
    private static final int MAX_NESTING_DEPTH = 250;
    private static final int MAX_COLUMN_COUNT = 1600;
    private static final int MAX_GROUPING_SET_COUNT = 256;

    private static final int MAX_EXPRESSION_NODE_COUNT = 250_000;

    private static final int MAX_PLAN_DEPTH = 500;
    private static final int MAX_UNION_BRANCH_COUNT = 10_000;

    private SqlLimits() {}

    /** Returns {@code expression} unless it is too large or too deep. Constructs that repeat an operand can grow it exponentially. */
    public static Expression checkExpressionSize(Expression expression) {
        countNodes(expression, 0, 1);
        return expression;
    }

    /** Bounds a plan's depth, and how often unions repeat one input row, which shared subplans can double at each level. */
    public static void checkPlanSize(LogicalPlan plan) {
        IdentityHashMap<LogicalPlan, Integer> depths = new IdentityHashMap<>();
        IdentityHashMap<LogicalPlan, Integer> branchCounts = new IdentityHashMap<>();
        for (LogicalPlan node : LogicalPlans.listNodes(plan)) {
            int depth = 1
                    + node.getInputs().stream()
                            .mapToInt(input -> depths.getOrDefault(input, 0))
                            .max()
                            .orElse(0);
            IntStream inputBranchCounts =
                    node.getInputs().stream().mapToInt(input -> branchCounts.getOrDefault(input, 1));
            int branchCount = node instanceof UnionAll
                    ? inputBranchCounts.sum()
                    : node instanceof Aggregate ? 1 : inputBranchCounts.max().orElse(1);
            checkLimit("plan depth", depth, MAX_PLAN_DEPTH);
            checkLimit("union branch count", branchCount, MAX_UNION_BRANCH_COUNT);
            depths.put(node, depth);
            branchCounts.put(node, branchCount);
        }
    }

    private static int countNodes(Expression expression, int precedingCount, int depth) {
        ExpressionDepths.checkDepth(depth);
        int count = precedingCount + 1;
        checkLimit("expression node count", count, MAX_EXPRESSION_NODE_COUNT);
        for (Expression child : expression.getChildren()) {
            count = countNodes(child, count, depth + 1);
        }
        return count;
    }

    public static void checkNestingDepth(int depth) {
        checkLimit("nesting depth", depth, MAX_NESTING_DEPTH);
    }

    public static void checkColumnCount(int count) {
        checkLimit("column count", count, MAX_COLUMN_COUNT);
    }

    public static void checkGroupingSetCount(int count) {
        checkLimit("grouping set count", count, MAX_GROUPING_SET_COUNT);
    }

    /** Returns {@code name} unless it is too long. */
    public static String checkIdentifier(String name) {
        checkLimit("identifier length", name.length(), MAX_IDENTIFIER_LENGTH);
        return name;
    }

    public static void checkLimit(String quantityName, long value, long limit) {
        if (value > limit) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "%s %d exceeds the limit of %d", quantityName, value, limit);
        }
    }
}
