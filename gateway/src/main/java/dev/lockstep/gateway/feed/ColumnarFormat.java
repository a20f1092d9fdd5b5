package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;

/** Rows as {@link ColumnCodec#encodeBatch} writes them, for sinks inside the gateway. */
public final class ColumnarFormat implements FeedFormat {
    public static final ColumnarFormat INSTANCE = new ColumnarFormat();

    private static final ThreadLocal<ColumnCodec> CODECS = ThreadLocal.withInitial(ColumnCodec::new);

    private ColumnarFormat() {}

    @Override
    public byte[] encodeRows(FeedView view, long timestamp, Batch rows, ValuePool pool) {
        ByteWriter writer = new ByteWriter(64 + 4 * (rows.getRowCount() + 16) * (rows.getColumnCount() + 1));
        CODECS.get().encodeBatch(rows, pool, writer);
        return writer.toByteArray();
    }
}
