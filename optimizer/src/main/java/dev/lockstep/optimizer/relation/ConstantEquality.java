package dev.lockstep.optimizer.relation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import java.math.BigDecimal;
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

    /**
     * Returns this equality with the one literal that stands for its word in the column, or null if the column's encoding has no
     * such word. The written constant may have a wider type than its column.
     */
    public @Nullable ConstantEquality canonicalize() {
        DataType type = column.type();
        if (!type.isFixedPoint()) {
            return new ConstantEquality(column, new Literal(value.value(), type));
        }
        BigDecimal number = new BigDecimal(String.valueOf(value.value()));
        Literal canonical = new Literal(number, type.isInteger() ? DataType.BIGINT : type);
        boolean isExact = new BigDecimal(String.valueOf(canonical.value())).compareTo(number) == 0;
        return isExact ? new ConstantEquality(column, canonical) : null;
    }

    private static @Nullable ConstantEquality matchOperands(Expression first, Expression second) {
        return Scalars.stripWideningCast(first) instanceof ColumnReference column
                        && second instanceof Literal value
                        && value.value() != null
                ? new ConstantEquality(column, value)
                : null;
    }
}
