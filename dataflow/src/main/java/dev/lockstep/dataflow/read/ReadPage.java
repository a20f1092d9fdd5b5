package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.ViewError;
import java.util.List;

/**
 * Some of the rows that a {@link ReadRequest} asks for, with positive weights. Any page may be empty. A table's cell may
 * hold an error value.
 *
 * @param rows as {@link ColumnCodec#encodeBatch} writes them
 * @param nextPosition where the next page starts, or {@link #END}
 * @param errors on the last page, this shard's share of the view's errors at the timestamp
 */
public record ReadPage(int rowCount, byte[] rows, long nextPosition, List<ViewError> errors) {
    public static final long END = -1;

    public static ReadPage of(Batch rows, ValuePool pool, long nextPosition, List<ViewError> errors) {
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(rows, pool, writer);
        return new ReadPage(rows.getRowCount(), writer.toByteArray(), nextPosition, errors);
    }

    public boolean isLast() {
        return nextPosition == END;
    }

    /** Appends the rows to a batch that has the requested columns. */
    public void appendTo(Batch batch, ValuePool pool) {
        new ColumnCodec().decodeBatch(new ByteReader(rows), batch, pool);
    }

    public byte[] encode() {
        return new ByteWriter(rows.length + 32)
                .writeVarint(rowCount)
                .writeBytes(rows)
                .writeSignedVarint(nextPosition)
                .writeList(errors, ViewError::writeTo)
                .toByteArray();
    }

    public static ReadPage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new ReadPage(
                reader.readVarintAsInt(),
                reader.readBytes(),
                reader.readSignedVarint(),
                reader.readList(ViewError::readFrom));
    }
}
