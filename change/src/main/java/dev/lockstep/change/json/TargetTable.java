package dev.lockstep.change.json;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A table that JSON changes may write, with the value of each column that an insert omits.
 *
 * @param unknownColumnResolver returns the index for a name that no column has, or throws
 */
public record TargetTable(
        TableDefinition definition, List<Expression> defaults, ToIntFunction<String> unknownColumnResolver) {
    public TargetTable(TableDefinition definition, List<Expression> defaults) {
        this(definition, defaults, definition::getColumnIndex);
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
