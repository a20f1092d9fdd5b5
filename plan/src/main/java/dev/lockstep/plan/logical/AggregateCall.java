package dev.lockstep.plan.logical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate of a {@link LogicalPlan.Aggregate}.
 *
 * @param distinct whether equal argument tuples count once
 * @param ordering the order of concatenation for STRING_AGG, with ties broken on the arguments, or of the values of a mode or percentile; otherwise empty
 */
public record AggregateCall(
        AggregateFunction function,
        List<Expression> arguments,
        boolean distinct,
        List<SortKey> ordering,
        DataType type) {
    /** Returns {@code count(*)}. */
    public static AggregateCall countRows() {
        return new AggregateCall(AggregateFunction.COUNT, List.of(), false, List.of(), DataType.BIGINT);
    }

    /** Returns a call with one argument and neither DISTINCT nor an ordering. */
    public static AggregateCall of(AggregateFunction function, Expression argument, DataType type) {
        return new AggregateCall(function, List.of(argument), false, List.of(), type);
    }

    /** Returns this call with each argument and sort expression replaced by the result of {@code mapper}. */
    public AggregateCall mapExpressions(UnaryOperator<Expression> mapper) {
        return new AggregateCall(
                function,
                arguments.stream().map(mapper).toList(),
                distinct,
                ordering.stream().map(key -> key.mapExpression(mapper)).toList(),
                type);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeEnum(function)
                .writeList(arguments, ExpressionCodec::write)
                .writeBoolean(distinct)
                .writeList(ordering, SortKey::writeTo);
        type.writeTo(writer);
    }

    public static AggregateCall readFrom(ByteReader reader) {
        return new AggregateCall(
                reader.readEnum(AggregateFunction.class),
                reader.readList(ExpressionCodec::read),
                reader.readBoolean(),
                reader.readList(SortKey::readFrom),
                DataType.readFrom(reader));
    }
}
