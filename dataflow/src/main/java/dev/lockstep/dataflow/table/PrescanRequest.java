package dev.lockstep.dataflow.table;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;

/** Asks a shard to start or continue a {@link Prescan}. A transaction repeats its {@code id}. */
public record PrescanRequest(long id, int tableId, Expression predicate) {
    /** In ascending order of the remaining work. */
    public enum Status {
        /** The table is so small that a step can scan it. */
        UNNECESSARY,
        COMPLETE,
        INCOMPLETE
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeLong(id).writeVarint(tableId);
        ExpressionCodec.write(predicate, writer);
        return writer.toByteArray();
    }

    public static PrescanRequest decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new PrescanRequest(reader.readLong(), reader.readVarintAsInt(), ExpressionCodec.read(reader));
    }
}
