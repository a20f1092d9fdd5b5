package dev.lockstep.pgwire.format;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.pgwire.wire.MessageBuffer;

/** Encodes each row as one backend message. Encoders are stateless values. */
public interface RowEncoder {
    void writeRow(Batch batch, int rowIndex, ValuePool pool, MessageBuffer output);

    default void writeRows(Batch batch, ValuePool pool, MessageBuffer output) {
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            writeRow(batch, rowIndex, pool, output);
        }
    }
}
