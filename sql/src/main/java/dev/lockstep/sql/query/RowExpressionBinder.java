package dev.lockstep.sql.query;

import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds expressions outside queries: those over one row, which refer to its columns by position, and constants. */
public final class RowExpressionBinder {
    private final Scope scope;

    /** Creates a binder for expressions without columns. */
    public RowExpressionBinder(BindingContext context) {
        this(context, List.of(), List.of());
    }

    /** Creates a binder over a row that holds {@code columns} once for each of {@code aliases}. */
    public RowExpressionBinder(BindingContext context, List<Column> columns, List<String> aliases) {
        Namespace namespace = Namespace.EMPTY;
        for (String alias : aliases) {
            int firstIndex = namespace.columns().size();
            List<NamedValue> values = IntStream.range(0, columns.size())
                    .mapToObj(index -> new NamedValue(
                            columns.get(index).name(),
                            new ColumnReference(
                                    firstIndex + index, columns.get(index).type())))
                    .toList();
            namespace = namespace.merge(Namespace.ofTable(alias, values));
        }
        this.scope = Scope.createRoot(context, namespace);
    }

    /** Binds a WHERE clause; an absent one is TRUE. */
    public Expression bindPredicate(@Nullable ExpressionSyntax syntax) {
        scope.context().getParameterUses().startList();
        return syntax == null
                ? Expressions.TRUE
                : Negations.exposeConjuncts(scope.context().finish(scope.bindCondition(syntax)));
    }

    /** Binds a value that is stored in {@code column}. */
    public Expression bindColumnValue(ExpressionSyntax syntax, Column column) {
        return assignToColumn(scope.bind(syntax), column);
    }

    /** Converts a value for storage in {@code column}; throws if it is a constant that does not fit. */
    public Expression assignToColumn(Expression value, Column column) {
        if (value instanceof Parameter parameter && value.type().equals(DataType.UNKNOWN)) {
            scope.context().getParameterUses().deferUse(parameter);
        }
        try {
            Expression assigned =
                    scope.context().finish(Coercions.coerce(value, column.type(), CoercionContext.ASSIGNMENT));
            return assigned instanceof Failure
                    ? BindingContext.requireLiteral(assigned, "a value of type " + column.type())
                    : assigned;
        } catch (LockstepException exception) {
            throw new LockstepException(
                    exception.getCode(),
                    "column \"%s\": %s".formatted(column.name(), exception.getMessage()),
                    exception);
        }
    }

    /** Evaluates an optional logical timestamp. */
    public @Nullable Long evaluateTimestamp(@Nullable ExpressionSyntax syntax, String clauseName) {
        if (syntax == null) {
            return null;
        }
        Long timestamp = scope.context().evaluateBigint(scope.bind(syntax), clauseName);
        if (timestamp == null || timestamp < 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s must be a non-negative timestamp, not %s",
                    clauseName,
                    timestamp);
        }
        return timestamp;
    }

    /** Evaluates an optional feed cursor. It is also null while a parameter has no value. */
    public @Nullable Cursor evaluateCursor(@Nullable ExpressionSyntax syntax, String clauseName) {
        if (syntax == null) {
            return null;
        }
        Expression text =
                scope.context().finish(Coercions.coerce(scope.bind(syntax), DataType.TEXT, CoercionContext.ASSIGNMENT));
        return Expressions.containsNode(text, node -> node instanceof Parameter)
                ? null
                : Cursor.parseText(
                        clauseName,
                        String.valueOf(
                                BindingContext.requireLiteral(text, clauseName).value()));
    }
}
