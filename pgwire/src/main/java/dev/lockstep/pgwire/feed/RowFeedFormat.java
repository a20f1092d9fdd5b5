package dev.lockstep.pgwire.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a delta's {@link FeedRows}. Subscribers with equal formats share the bytes.
 *
 * @param encoder produces finished messages; null for a column batch, where each FETCH chooses its own formats
 */
record RowFeedFormat(
        FeedRows layout, SqlTimeZone zone, @Nullable RowEncoder encoder) implements FeedFormat {
    private static final int ESTIMATED_CELL_BYTES = 16;

    @Override
    public byte[] encodeRows(FeedView view, long timestamp, Batch delta, ValuePool sourcePool) {
        ValuePool pool = new ValuePool();
        Batch rows = layout.createChangeRows(view, timestamp, delta, zone, sourcePool, pool);
        MessageBuffer output = new MessageBuffer();
        output.getBytes().reserve(rows.getRowCount() * rows.getColumnCount() * ESTIMATED_CELL_BYTES);
        if (encoder == null) {
            new ColumnCodec().encodeBatch(rows, pool, output.getBytes());
        } else {
            encoder.writeRows(rows, pool, output);
        }
        return output.getBytes().toByteArray();
    }
}
