package dev.lockstep.client.protocol;

import dev.lockstep.core.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Encodes the frames that {@link FrameDecoder} reads. */
public final class FrameEncoder {
    private static final int MAX_RETAINED_BYTES = 4 << 20;
    private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    private FrameEncoder() {}

    public static ByteBuf encodeFrame(Message message, ByteBufAllocator allocator) {
        ByteWriter writer = WRITERS.get();
        writer.clear();
        MessageCodec.writeMessage(message, writer);
        if (writer.getSize() > MAX_RETAINED_BYTES) {
            WRITERS.remove();
        }
        return allocator
                .ioBuffer(Integer.BYTES + writer.getSize())
                .writeIntLE(writer.getSize())
                .writeBytes(writer.getArray(), 0, writer.getSize());
    }
}
