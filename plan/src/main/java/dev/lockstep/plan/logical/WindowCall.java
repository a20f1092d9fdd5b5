package dev.lockstep.plan.logical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;
import java.util.function.UnaryOperator;

/** One function of a {@link LogicalPlan.Window}. Ranking functions, LAG and LEAD ignore {@code frame}. */
public record WindowCall(WindowFunction function, List<Expression> arguments, WindowFrame frame, DataType type) {
    /** Returns this call with each argument and frame expression replaced by the result of {@code mapper}. */
    public WindowCall mapExpressions(UnaryOperator<Expression> mapper) {
        return new WindowCall(function, arguments.stream().map(mapper).toList(), frame.mapExpressions(mapper), type);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeEnum(function).writeList(arguments, ExpressionCodec::write).writeEnum(frame.unit());
        writeBound(frame.start(), writer);
        writeBound(frame.end(), writer);
        type.writeTo(writer);
    }

    public static WindowCall readFrom(ByteReader reader) {
        return new WindowCall(
                reader.readEnum(WindowFunction.class),
                reader.readList(ExpressionCodec::read),
                new WindowFrame(reader.readEnum(WindowFrame.Unit.class), readBound(reader), readBound(reader)),
                DataType.readFrom(reader));
    }

    /** Writes a nullable distance and, if there is none, a nullable sort value. */
    private static void writeBound(WindowFrame.Bound bound, ByteWriter writer) {
        switch (bound) {
            case WindowFrame.Offset offset -> writer.writeBoolean(true).writeLong(offset.distance());
            case WindowFrame.SortValue value ->
                ExpressionCodec.write(value.value(), writer.writeBoolean(false).writeBoolean(true));
            case WindowFrame.Unbounded _ -> writer.writeBoolean(false).writeBoolean(false);
        }
    }

    private static WindowFrame.Bound readBound(ByteReader reader) {
        if (reader.readBoolean()) {
            return new WindowFrame.Offset(reader.readLong());
        }
        return reader.readBoolean()
                ? new WindowFrame.SortValue(ExpressionCodec.read(reader))
                : new WindowFrame.Unbounded();
    }
}
