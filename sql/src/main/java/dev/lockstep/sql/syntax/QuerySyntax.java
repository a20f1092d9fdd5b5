package dev.lockstep.sql.syntax;

import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query as written. */
public sealed interface QuerySyntax {
    /**
     * One SELECT.
     *
     * @param distinctKeys the expressions of DISTINCT ON; empty for a plain DISTINCT and without DISTINCT
     */
    record SelectSyntax(
            boolean distinct,
            List<ExpressionSyntax> distinctKeys,
            List<SelectItem> items,
            List<TableSyntax> from,
            @Nullable ExpressionSyntax where,
            @Nullable GroupingSyntax grouping,
            @Nullable ExpressionSyntax having,
            Map<String, WindowSyntax> windows)
            implements QuerySyntax {
        /** Returns a SELECT of one value without further clauses. */
        public static SelectSyntax of(ExpressionSyntax value, List<TableSyntax> from) {
            return new SelectSyntax(
                    false, List.of(), List.of(new SelectItem(value, null)), from, null, null, null, Map.of());
        }
    }

    record SelectItem(ExpressionSyntax expression, @Nullable String alias) {}

    /** GROUP BY with ROLLUP, CUBE and GROUPING SETS expanded. Each set holds indexes into {@code keys}. */
    record GroupingSyntax(List<ExpressionSyntax> keys, List<List<Integer>> sets, boolean distinct) {}

    record ValuesSyntax(List<List<ExpressionSyntax>> rows) implements QuerySyntax {}

    record SetOperation(SetOperator operator, boolean isAll, QuerySyntax left, QuerySyntax right)
            implements QuerySyntax {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    record WithQuery(boolean isRecursive, List<CommonTable> tables, QuerySyntax body) implements QuerySyntax {}

    record CommonTable(String name, List<String> columnNames, QuerySyntax query) {}

    /** A query with ORDER BY, OFFSET or LIMIT. */
    record OrderedQuery(
            QuerySyntax body,
            List<SortItem> ordering,
            @Nullable ExpressionSyntax offset,
            @Nullable ExpressionSyntax limit,
            boolean withTies)
            implements QuerySyntax {}
}
