package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;

/**
 * A request for one page of one shard's rows of a table or materialized view.
 *
 * @param filter a predicate over all columns of the relation, without parameters; equalities on a key make it a lookup
 * @param columns the relation's columns to return
 * @param position {@link #START}, or the next position of the previous page, which either replica may have served
 */
public record ReadRequest(int relationId, long timestamp, Expression filter, List<Integer> columns, long position) {
    public static final long START = 0;

    public ReadRequest withPosition(long newPosition) {
        return new ReadRequest(relationId, timestamp, filter, columns, newPosition);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarint(relationId).writeVarint(timestamp);
        ExpressionCodec.write(filter, writer);
        return writer.writeIntList(columns).writeVarint(position).toByteArray();
    }

    public static ReadRequest decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new ReadRequest(
                reader.readVarintAsInt(),
                reader.readVarint(),
                ExpressionCodec.read(reader),
                reader.readIntList(),
                reader.readVarint());
    }
}
