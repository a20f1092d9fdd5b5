package dev.lockstep.dataflow.read;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of one shard's rows of a table or materialized view.
 *
 * @param filter a predicate over all columns of the relation, without parameters; equalities on a key make it a lookup
 * @param columns the relation's columns to return
 * @param position {@link #START}, or the next position of the previous page, which either replica may have served
 * @param keys if present, only the table's rows with these normalized primary keys are read, with their exact sums
 * @param keepsFailingRows whether a row for which the filter fails is returned, instead of failing the read
 * @param changedAfter unless 0, only a keyed table's rows that have changed after this timestamp are read, as they were then and as they are at
 *     {@code timestamp}. If they do not fit one page, or are no longer known, the read fails with LIMIT_EXCEEDED. Of a table without a primary key,
 *     both versions of the chunks that have changed are read, in any number of pages.
 * @param sharedTimestamp unless 0, the unchanged runs that checkpoints wrote up to this timestamp of a table without a primary key are returned as
 *     {@link SharedRun}s, unfiltered
 * @param reduction unless null, the pages may have other rows with the same effect
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReadRequest(
        int relationId,
        long timestamp,
        Expression filter,
        List<Integer> columns,
        long position,
        byte @Nullable [] keys,
        boolean keepsFailingRows,
        long changedAfter,
        long sharedTimestamp,
        @Nullable Reduction reduction) {
    public static final long START = 0;

    /** The position of a request that reads no rows, and only keeps its timestamp readable for a scan that has paused. */
    public static final long RENEWAL = Long.MAX_VALUE;

    public ReadRequest(int relationId, long timestamp, Expression filter, List<Integer> columns, long position) {
        this(relationId, timestamp, filter, columns, position, null, false);
    }

    public ReadRequest(
            int relationId,
            long timestamp,
            Expression filter,
            List<Integer> columns,
            long position,
            byte @Nullable [] keys,
            boolean keepsFailingRows) {
        this(relationId, timestamp, filter, columns, position, keys, keepsFailingRows, 0);
    }

    public ReadRequest(
            int relationId,
            long timestamp,
            Expression filter,
            List<Integer> columns,
            long position,
            byte @Nullable [] keys,
            boolean keepsFailingRows,
            long changedAfter) {
        this(relationId, timestamp, filter, columns, position, keys, keepsFailingRows, changedAfter, 0, null);
    }

    /** @param areTrimmed whether each key also stands for those with trailing spaces in their varchar columns */
    public static byte[] encodeKeys(Batch keys, boolean areTrimmed, ValuePool pool) {
        ByteWriter writer = new ByteWriter().writeBoolean(areTrimmed).writeVarint(keys.getColumnCount());
        new ColumnCodec().encodeBatch(keys, pool, writer);
        return writer.toByteArray();
    }

    boolean hasTrimmedKeys() {
        return keys != null && new ByteReader(keys).readBoolean();
    }

    /** Returns {@link #keys}, which must be present, with their handles in {@code pool}. */
    List<long[]> decodeKeys(ValuePool pool) {
        ByteReader reader = new ByteReader(requireNonNull(keys));
        reader.readBoolean();
        Batch decoded = new Batch(reader.readVarintAsInt());
        new ColumnCodec().decodeBatch(reader, decoded, pool);
        return IntStream.range(0, decoded.getRowCount())
                .mapToObj(decoded::copyRow)
                .toList();
    }

    public ReadRequest withPosition(long newPosition) {
        return new ReadRequest(
                relationId,
                timestamp,
                filter,
                columns,
                newPosition,
                keys,
                keepsFailingRows,
                changedAfter,
                sharedTimestamp,
                reduction);
    }

    public ReadRequest withReduction(@Nullable Reduction newReduction) {
        return new ReadRequest(
                relationId,
                timestamp,
                filter,
                columns,
                position,
                keys,
                keepsFailingRows,
                changedAfter,
                sharedTimestamp,
                newReduction);
    }

    public ReadRequest withSharedTimestamp(long newSharedTimestamp) {
        return new ReadRequest(
                relationId,
                timestamp,
                filter,
                columns,
                position,
                keys,
                keepsFailingRows,
                changedAfter,
                newSharedTimestamp,
                reduction);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarint(relationId).writeVarint(timestamp);
        ExpressionCodec.write(filter, writer);
        return writer.writeIntList(columns)
                .writeVarint(position)
                .writeNullable(keys, (bytes, _) -> writer.writeBytes(bytes))
                .writeBoolean(keepsFailingRows)
                .writeVarint(changedAfter)
                .writeVarint(sharedTimestamp)
                .writeNullable(reduction, Reduction::write)
                .toByteArray();
    }

    public static ReadRequest decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new ReadRequest(
                reader.readVarintAsInt(),
                reader.readVarint(),
                ExpressionCodec.read(reader),
                reader.readIntList(),
                reader.readVarint(),
                reader.readNullable(ByteReader::readBytes),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readNullable(Reduction::read));
    }
}
