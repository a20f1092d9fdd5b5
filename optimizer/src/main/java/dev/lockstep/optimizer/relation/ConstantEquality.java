package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A predicate of the form {@code column = value} with a non-null constant. */
public record ConstantEquality(ColumnReference column, Literal value) {
    /** Returns the parts of {@code predicate}, or null if it has another form. */
    public static @Nullable ConstantEquality match(Expression predicate) {
        if (!(predicate instanceof Call call) || call.function() != ScalarFunction.EQUAL) {
            return null;
        }
        ConstantEquality equality =
                matchOperands(call.arguments().getFirst(), call.arguments().getLast());
        return equality != null
                ? equality
                : matchOperands(call.arguments().getLast(), call.arguments().getFirst());
    }

    /** Returns the columns that {@code predicates} fix to a constant. */
    public static List<ColumnReference> listFixedColumns(Collection<Expression> predicates) {
        return predicates.stream()
                .map(ConstantEquality::match)
                .filter(Objects::nonNull)
                .map(ConstantEquality::column)
                .toList();
    }

    private static @Nullable ConstantEquality matchOperands(Expression first, Expression second) {
        return Scalars.stripWideningCast(first) instanceof ColumnReference column
                        && second instanceof Literal value
                        && value.value() != null
                ? new ConstantEquality(column, value)
                : null;
    }
}
