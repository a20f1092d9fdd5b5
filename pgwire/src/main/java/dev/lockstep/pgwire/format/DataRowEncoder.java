package dev.lockstep.pgwire.format;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.system.PostgresType;
import java.util.List;

/** Encodes RowDescription and DataRow messages. */
public record DataRowEncoder(List<Column> columns, FormatCodes formats, SqlTimeZone zone) implements RowEncoder {
    public DataRowEncoder {
        formats.checkValueCount(columns.size());
    }

    public void writeDescription(MessageBuffer output) {
        output.beginMessage('T').writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            PostgresType type = PostgresType.forDataType(column.type());
            // The zeros say that the column does not come from a table.
            output.writeString(column.name()).writeInt(0).writeShort(0);
            output.writeInt(type.getOid()).writeShort(type.getSizeBytes());
            output.writeInt(PostgresType.getModifier(column.type())).writeShort(formats.isBinary(index) ? 1 : 0);
        }
        output.endMessage();
    }

    @Override
    public void writeRow(Batch batch, int rowIndex, ValuePool pool, MessageBuffer output) {
        writeMessage('D', batch, rowIndex, pool, output);
    }

    /** A row of a binary COPY has the same body as a DataRow. */
    public void writeMessage(char type, Batch batch, int rowIndex, ValuePool pool, MessageBuffer output) {
        ByteWriter bytes = output.beginMessage(type).writeShort(columns.size()).getBytes();
        for (int index = 0; index < columns.size(); index++) {
            long word = batch.getWord(index, rowIndex);
            int start = output.writeInt(-1).getBytes().getSize();
            if (word == Words.NULL) {
                continue;
            }
            if (formats.isBinary(index)) {
                BinaryFormat.write(word, columns.get(index).type(), pool, output);
            } else {
                TextOutput.write(word, columns.get(index).type(), zone, pool, bytes);
            }
            output.setInt(start - Integer.BYTES, bytes.getSize() - start);
        }
        output.endMessage();
    }
}
