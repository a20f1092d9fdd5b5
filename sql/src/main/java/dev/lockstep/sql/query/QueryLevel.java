package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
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
    private final Map<List<Expression>, ColumnReference> groupingCalls = new LinkedHashMap<>();
    private final Map<WindowOrder, Map<WindowCall, ColumnReference>> windows = new LinkedHashMap<>();
    private final Map<String, WindowSyntax> namedWindows = new HashMap<>();
    private @Nullable Map<ExpressionSyntax, Expression> sharedBindings;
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
     * none: in its result, its LIMIT and {@code string_agg}.
     */
    List<SortKey> getInputOrdering() {
        return inputOrdering;
    }

    void setInputOrdering(List<SortKey> ordering) {
        inputOrdering = ordering;
    }

    /** From now on, gives subqueries with equal text the same variable, so that they match as keys of GROUP BY or DISTINCT. */
    void shareBindings() {
        sharedBindings = new HashMap<>();
    }

    /** Returns the shared expression for {@code syntax}, or else the result of {@code binding}. */
    Expression bindOnce(ExpressionSyntax syntax, Supplier<Expression> binding) {
        if (sharedBindings == null) {
            return binding.get();
        }
        Expression bound = sharedBindings.get(syntax);
        if (bound == null) {
            bound = binding.get();
            sharedBindings.put(syntax, bound);
        }
        return bound;
    }

    Map<AggregateCall, ColumnReference> getAggregates() {
        return aggregates;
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
