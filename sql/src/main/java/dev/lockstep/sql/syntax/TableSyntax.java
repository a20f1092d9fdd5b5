package dev.lockstep.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause as written. */
public sealed interface TableSyntax {
    /** A table, view or common table expression. Names outside the schema {@code public} include their schema. */
    record NamedTable(String name, boolean isQualified) implements TableSyntax {}

    record DerivedTable(QuerySyntax query, boolean lateral) implements TableSyntax {}

    record TableFunction(String name, List<ExpressionSyntax> arguments) implements TableSyntax {}

    record AliasedTable(TableSyntax table, String alias, List<String> columnNames) implements TableSyntax {}

    /** A join; without {@code condition}, {@code usingColumns} and {@code natural} it is a cross join. */
    record JoinedTable(
            JoinType type,
            TableSyntax left,
            TableSyntax right,
            @Nullable ExpressionSyntax condition,
            List<String> usingColumns,
            boolean natural)
            implements TableSyntax {}

    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }
}
