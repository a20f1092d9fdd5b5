package dev.lockstep.client.protocol;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LittleEndian;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Encodes the frames that {@link FrameDecoder} reads. */
public final class FrameEncoder {
    private static final int MAX_RETAINED_BYTES = 4 << 20;
    private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    private FrameEncoder() {}

    public static void writeFrame(Message message, ByteWriter writer) {
        int start = writer.writeInt(0).getSize();
        MessageCodec.writeMessage(message, writer);
        LittleEndian.setInt(writer.getArray(), start - Integer.BYTES, writer.getSize() - start);
    }

    public static ByteBuf encodeFrame(Message message, ByteBufAllocator allocator) {
        ByteWriter writer = WRITERS.get();
        writer.clear();
        writeFrame(message, writer);
        if (writer.getSize() > MAX_RETAINED_BYTES) {
            WRITERS.remove();
        }
        return allocator.ioBuffer(writer.getSize()).writeBytes(writer.getArray(), 0, writer.getSize());
    }
}
