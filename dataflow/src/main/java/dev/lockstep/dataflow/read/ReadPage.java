package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.ViewError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of the rows that a {@link ReadRequest} asks for, with positive weights. Any page may be empty. A table's cell may
 * hold an error value.
 *
 * @param rowCount includes the deferred rows
 * @param rows as {@link ColumnCodec#encodeBatch} writes them
 * @param deferredRows empty, or {@link DeferredRows} that {@link #appendTo} still has to filter
 * @param nextPosition where the next page starts, or {@link #END}
 * @param errors on the last page, this shard's share of the view's errors at the timestamp
 * @param errorCell the message for the first of a table's cells in the page that holds an error
 * @param sharedRuns the encoded {@link SharedRun}s that stand for further rows; see {@link ReadRequest#sharedTimestamp}
 */
public record ReadPage(
        int rowCount,
        byte[] rows,
        byte[] deferredRows,
        long nextPosition,
        List<ViewError> errors,
        @Nullable String errorCell,
        byte @Nullable [] sharedRuns) {
    public static final long END = -1;

    /** The size at which a page after the first is full. */
    public static final int TARGET_BYTES = 1 << 20;

    /** Later pages of a scan may be this many times as large as its first. */
    public static final int GROWTH_AFTER_FIRST_PAGE = 8;

    public ReadPage(
            int rowCount,
            byte[] rows,
            byte[] deferredRows,
            long nextPosition,
            List<ViewError> errors,
            @Nullable String errorCell) {
        this(rowCount, rows, deferredRows, nextPosition, errors, errorCell, null);
    }

    public static ReadPage of(Batch rows, ValuePool pool, long nextPosition, List<ViewError> errors) {
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(rows, pool, writer);
        return new ReadPage(rows.getRowCount(), writer.toByteArray(), new byte[0], nextPosition, errors, null);
    }

    ReadPage withSharedRuns(List<SharedRun> runs) {
        return new ReadPage(rowCount, rows, deferredRows, nextPosition, errors, errorCell, SharedRun.encodeList(runs));
    }

    public boolean isLast() {
        return nextPosition == END;
    }

    /** Appends the rows to a batch that has the requested columns. */
    public void appendTo(Batch batch, ValuePool pool) {
        new ColumnCodec().decodeBatch(new ByteReader(rows), batch, pool);
        if (deferredRows.length > 0) {
            DeferredRows.appendMatches(deferredRows, batch, pool);
        }
    }

    /** Like {@link #appendTo(Batch, ValuePool)}, but first applies the limit of {@code request} to the deferred rows, which the shard could not reduce. */
    public void appendTo(Batch batch, ValuePool pool, ReadRequest request) {
        if (deferredRows.length == 0 || !(request.reduction() instanceof Reduction.FirstRows first)) {
            appendTo(batch, pool);
            return;
        }
        Batch matches = new Batch(batch.getColumnCount());
        ValuePool pagePool = new ValuePool();
        appendTo(matches, pagePool);
        of(new PageReducer(matches, request.columns(), pagePool).reduceRows(first), pagePool, nextPosition, errors)
                .appendTo(batch, pool);
    }

    /** Returns all rows, which have {@code columnCount} columns, in the encoding of {@link #rows}. */
    public byte[] encodeAllRows(int columnCount) {
        if (deferredRows.length == 0) {
            return rows;
        }
        Batch batch = new Batch(columnCount);
        ValuePool pool = new ValuePool();
        appendTo(batch, pool);
        return of(batch, pool, nextPosition, errors).rows;
    }

    public long getSizeBytes() {
        return (long) rows.length + deferredRows.length;
    }

    public byte[] encode() {
        return new ByteWriter(rows.length + 32)
                .writeVarint(rowCount)
                .writeBytes(rows)
                .writeBytes(deferredRows)
                .writeSignedVarint(nextPosition)
                .writeList(errors, ViewError::writeTo)
                .writeNullable(errorCell, (text, writer) -> writer.writeString(text))
                .writeNullable(sharedRuns, (bytes, writer) -> writer.writeBytes(bytes))
                .toByteArray();
    }

    public static ReadPage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new ReadPage(
                reader.readVarintAsInt(),
                reader.readBytes(),
                reader.readBytes(),
                reader.readSignedVarint(),
                reader.readList(ViewError::readFrom),
                reader.readNullable(ByteReader::readString),
                reader.readNullable(ByteReader::readBytes));
    }
}
