package dev.lockstep.change.json;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import java.util.List;

/**
 * A table that changes may write, with the value of each column that an insert omits.
 *
 * @param minInsertWidth omitted last columns from this index on are left to the workers, so that a retry has the same
 *     content after such a column was added
 * @param checksCurrentTime whether an omitted column's default must be valid for the current {@code now()}; false if an insert may repeat an
 *     applied one, since its encoding must then not depend on the time, and only the gateway checks a default that uses {@code now()}
 */
public record TargetTable(
        TableDefinition definition, List<Expression> defaults, int minInsertWidth, boolean checksCurrentTime) {
    /** Creates a table for inserts that repeat no applied one. */
    public TargetTable(TableDefinition definition, List<Expression> defaults) {
        this(definition, defaults, definition.columns().size(), true);
    }

    /** Returns a table whose omitted columns are NULL. */
    public static TargetTable of(TableDefinition definition) {
        return new TargetTable(
                definition,
                definition.columns().stream()
                        .<Expression>map(column -> new Expression.Literal(null, column.type()))
                        .toList());
    }
}
