package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a query does with the rows of a scan, so that a page may hold fewer rows with the same effect. A reader may ignore it.
 * The expressions refer to the relation's columns, all of which the scan returns, and have a bounded cost.
 */
public sealed interface Reduction {
    /** Only the first {@code limit} rows by {@code ordering} matter, with their ties, and those with an error in a sort key or a cell. */
    record FirstRows(List<SortKey> ordering, int limit) implements Reduction {}

    /**
     * Only these matter for each value of {@code keys}: the row count, the count, minimum and maximum of each of {@code columns}, and the
     * sum of those that are also {@code summedColumns}, which are fixed-point. The keys read none of them.
     */
    record Groups(List<Expression> keys, List<Expression.ColumnReference> columns, List<Integer> summedColumns)
            implements Reduction {}

    /**
     * Returns {@code reduction} if a search by the column of its first sort key may skip the later rows, and otherwise null. A filter or sort key that can fail must
     * see all rows, or its error would depend on the indexes and on the relation's size.
     */
    static @Nullable FirstRows findColumnOrder(@Nullable Reduction reduction, Expression filter) {
        return reduction instanceof FirstRows first
                        && first.ordering.getFirst().expression() instanceof Expression.ColumnReference
                        && !Expressions.isFallible(filter)
                        && first.ordering.stream().noneMatch(key -> Expressions.isFallible(key.expression()))
                ? first
                : null;
    }

    static void write(Reduction reduction, ByteWriter writer) {
        switch (reduction) {
            case FirstRows first ->
                writer.writeBoolean(true)
                        .writeList(first.ordering, SortKey::writeTo)
                        .writeVarint(first.limit);
            case Groups groups ->
                writer.writeBoolean(false)
                        .writeList(groups.keys, ExpressionCodec::write)
                        .writeList(groups.columns, ExpressionCodec::write)
                        .writeIntList(groups.summedColumns);
        }
    }

    static Reduction read(ByteReader reader) {
        return reader.readBoolean()
                ? new FirstRows(reader.readList(SortKey::readFrom), reader.readVarintAsInt())
                : new Groups(
                        reader.readList(ExpressionCodec::read),
                        reader.readList(_ -> (Expression.ColumnReference) ExpressionCodec.read(reader)),
                        reader.readIntList());
    }
}
