package dev.lockstep.plan.logical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.function.UnaryOperator;

/** One key of an ordering. {@code nullsFirst} is the final position of NULL, whatever the direction. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {
    /** Returns this key with its expression replaced by the result of {@code mapper}. */
    public SortKey mapExpression(UnaryOperator<Expression> mapper) {
        return new SortKey(mapper.apply(expression), descending, nullsFirst);
    }

    public void writeTo(ByteWriter writer) {
        ExpressionCodec.write(expression, writer);
        writer.writeBoolean(descending).writeBoolean(nullsFirst);
    }

    public static SortKey readFrom(ByteReader reader) {
        return new SortKey(ExpressionCodec.read(reader), reader.readBoolean(), reader.readBoolean());
    }
}
