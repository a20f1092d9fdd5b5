package dev.lockstep.sql.query;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlanCodec;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One SELECT while it is bound: the current clause, and the aggregates and window functions found so far. */
final class QueryLevel {
    /** The partitioning and ordering that the calls of one window operator share. */
    record WindowOrder(List<Expression> partitionKeys, List<SortKey> ordering) {}

    private final int id;
    private final Map<AggregateCall, ColumnReference> aggregates = new LinkedHashMap<>();
    private final Map<AggregateCall, Expression> arrayElements = new HashMap<>();
    private final Map<List<Expression>, ColumnReference> groupingCalls = new LinkedHashMap<>();
    private final Map<WindowOrder, Map<WindowCall, ColumnReference>> windows = new LinkedHashMap<>();
    private final Map<String, WindowSyntax> namedWindows = new HashMap<>();
    private final Map<VariableDefinition.Guarded, Expression> guardedSubqueries = new HashMap<>();
    private @Nullable Map<Object, ColumnReference> sharedVariables;
    private @Nullable GroupKeys groupKeys;
    private Clause clause;
    private List<SortKey> inputOrdering = List.of();

    QueryLevel(int id, Clause clause) {
        this.id = id;
        this.clause = clause;
    }

    /** Returns a number that is higher than that of every enclosing level. */
    int getId() {
        return id;
    }

    Clause getClause() {
        return clause;
    }

    void setClause(Clause newClause) {
        clause = newClause;
    }

    /**
     * Returns the ORDER BY of the only FROM item. As in PostgreSQL, it decides wherever order matters and the SELECT gives
     * none: in its result, its LIMIT, its windows and {@code string_agg}.
     */
    List<SortKey> getInputOrdering() {
        return inputOrdering;
    }

    void setInputOrdering(List<SortKey> ordering) {
        inputOrdering = ordering;
    }

    void setGroupKeys(GroupKeys keys) {
        groupKeys = keys;
    }

    /** Returns null until FROM and WHERE are bound. */
    @Nullable
    GroupKeys findGroupKeys() {
        return groupKeys;
    }

    /** From now on, gives equal subqueries the same variable, so that they match as keys of GROUP BY or DISTINCT. */
    void shareVariables() {
        sharedVariables = new HashMap<>();
    }

    /** Returns the shared variable for {@code definition}, or else the one that {@code factory} creates. */
    ColumnReference findOrCreateVariable(VariableDefinition definition, Supplier<ColumnReference> factory) {
        if (sharedVariables == null || !definition.isComputedOnDemand()) {
            return factory.get();
        }
        Object key = switch (definition) {
            case VariableDefinition.SubqueryValue subquery -> List.of(subquery.joinKind(), encodePlan(subquery.plan()));
            case VariableDefinition.Existence existence -> encodePlan(existence.plan());
            default -> definition;
        };
        return sharedVariables.computeIfAbsent(key, _ -> factory.get());
    }

    /** Unlike {@code equals}, the encoding visits a shared subplan once. */
    private static ByteBuffer encodePlan(LogicalPlan plan) {
        ByteWriter writer = new ByteWriter();
        LogicalPlanCodec.write(plan, writer);
        return ByteBuffer.wrap(writer.toByteArray());
    }

    /** Returns the result of {@link SubqueryGuard} for each subquery and guard, so that an expression that is lowered twice joins it once. */
    Map<VariableDefinition.Guarded, Expression> getGuardedSubqueries() {
        return guardedSubqueries;
    }

    Map<AggregateCall, ColumnReference> getAggregates() {
        return aggregates;
    }

    /** Returns the value of each call that stands for an {@code array_agg} without any ordering. Its text would sort differently. */
    Map<AggregateCall, Expression> getArrayElements() {
        return arrayElements;
    }

    /** Returns the variable for each distinct argument list of GROUPING. */
    Map<List<Expression>, ColumnReference> getGroupingCalls() {
        return groupingCalls;
    }

    Map<WindowOrder, Map<WindowCall, ColumnReference>> getWindows() {
        return windows;
    }

    /** Returns the windows of the WINDOW clause, each with its base window merged in. */
    Map<String, WindowSyntax> getNamedWindows() {
        return namedWindows;
    }
}
