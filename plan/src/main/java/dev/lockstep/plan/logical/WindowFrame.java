package dev.lockstep.plan.logical;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The rows of a partition from {@code start} through {@code end}, relative to the current row. */
public record WindowFrame(Unit unit, Bound start, Bound end) {
    /** From the partition's first row through the current row's last peer. */
    public static final WindowFrame DEFAULT = new WindowFrame(Unit.RANGE, new Unbounded(), new Offset(0));

    /** All rows of the partition. */
    public static final WindowFrame PARTITION = new WindowFrame(Unit.RANGE, new Unbounded(), new Unbounded());

    /** What an {@link Offset} counts: rows for ROWS, peer groups for RANGE and GROUPS. */
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** One inclusive end of a frame. */
    public sealed interface Bound {}

    /** The partition's first row as a start, and its last row as an end. */
    public record Unbounded() implements Bound {}

    /** A negative distance precedes and a positive one follows; 0 is CURRENT ROW, the only distance in RANGE units. */
    public record Offset(long distance) implements Bound {}

    /**
     * A RANGE bound with an offset. {@code value} is the current row's sort key plus or minus the offset, and has the
     * representation of the window's only sort key. A start is the first row that does not sort before it, and an end
     * the last row that does not sort after it. For a NULL sort key it is NULL, which selects the current row's peers.
     * As in PostgreSQL, a bound never moves back: if an earlier row has a later value, that one applies.
     */
    public record SortValue(Expression value) implements Bound {
        /** Returns whether a later sort key can have an earlier value, as after adding months, or days in a time zone. */
        public boolean hasCalendarOffset() {
            TypeKind kind = value.type().kind();
            return (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
                    && Expressions.containsNode(
                            value,
                            node -> node instanceof Expression.Literal(Interval offset, DataType _)
                                    && (offset.months() != 0 || (offset.days() != 0 && kind == TypeKind.TIMESTAMPTZ)));
        }
    }

    /** Returns whether a bound {@linkplain SortValue#hasCalendarOffset has a calendar offset}. */
    public boolean hasCalendarOffset() {
        return Stream.of(start, end).anyMatch(bound -> bound instanceof SortValue value && value.hasCalendarOffset());
    }

    /** Returns this frame with each {@link SortValue} replaced by the result of {@code mapper}. */
    public WindowFrame mapExpressions(UnaryOperator<Expression> mapper) {
        return new WindowFrame(unit, mapBound(start, mapper), mapBound(end, mapper));
    }

    private static Bound mapBound(Bound bound, UnaryOperator<Expression> mapper) {
        return bound instanceof SortValue(Expression value) ? new SortValue(mapper.apply(value)) : bound;
    }
}
