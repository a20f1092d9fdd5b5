package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.RowFilter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows whose filter was too expensive for a shard, and which the reader of the page filters under its own budget.
 *
 * <pre>
 * | filter | column count | batch: the requested columns, then those that the filter reads |
 * </pre>
 */
final class DeferredRows {
    private DeferredRows() {}

    /** Returns the columns of a relation's {@code rows} that {@link #encode} takes, without copying them. */
    static Batch selectColumns(Batch rows, List<Integer> requestedColumns, Expression filter) {
        return Batches.projectColumns(
                rows,
                IntStream.concat(
                                requestedColumns.stream().mapToInt(Integer::intValue),
                                Expressions.getReferencedColumns(filter).stream())
                        .toArray());
    }

    static byte[] encode(Batch rows, Expression filter, ValuePool pool) {
        List<Integer> filterColumns =
                Expressions.getReferencedColumns(filter).stream().boxed().toList();
        int offset = rows.getColumnCount() - filterColumns.size();
        ByteWriter writer = new ByteWriter();
        ExpressionCodec.write(
                Expressions.remapColumns(filter, column -> offset + filterColumns.indexOf(column)), writer);
        new ColumnCodec().encodeBatch(rows, pool, writer.writeVarint(rows.getColumnCount()));
        return writer.toByteArray();
    }

    /** Appends the requested columns of the rows that pass the filter. */
    static void appendMatches(byte[] encoded, Batch target, ValuePool targetPool) {
        ByteReader reader = new ByteReader(encoded);
        RowFilter filter = new RowFilter(ExpressionCodec.read(reader));
        Batch rows = new Batch(reader.readVarintAsInt());
        ValuePool pool = new ValuePool();
        new ColumnCodec().decodeBatch(reader, rows, pool);
        filter.importMatches(rows, pool, target, targetPool);
    }
}
