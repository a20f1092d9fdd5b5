package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;

/** Rows as {@link DeltaCodec} writes them. The binary protocol shares this format with the workers' output. */
public final class DeltaFormat implements FeedFormat {
    public static final DeltaFormat INSTANCE = new DeltaFormat();

    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final ThreadLocal<Encoder> ENCODERS =
            ThreadLocal.withInitial(() -> new Encoder(new DeltaCodec(), new ByteWriter()));

    private record Encoder(DeltaCodec codec, ByteWriter writer) {}

    private DeltaFormat() {}

    @Override
    public byte[] encodeRows(FeedView view, long timestamp, Batch rows, ValuePool pool) {
        Encoder encoder = ENCODERS.get();
        encoder.writer.clear();
        encoder.codec.encode(rows, pool, encoder.writer);
        if (encoder.writer.getSize() > MAX_RETAINED_BYTES) {
            ENCODERS.remove();
        }
        return encoder.writer.toByteArray();
    }
}
