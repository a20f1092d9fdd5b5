package dev.lockstep.client.protocol;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.LongConsumer;

/** Decodes frames: a little-endian 32-bit length, then one message. */
public final class FrameDecoder extends ByteToMessageDecoder {
    private int maxFrameBytes;
    private boolean hasFailed;
    private LongConsumer partialFrameListener = _ -> {};

    public FrameDecoder(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    /** Changes the limit, which is small until a peer has authenticated. */
    public void setMaxFrameBytes(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    /** Sets the listener for the length of the frame that is being buffered, or 0. It may throw to refuse the frame. */
    public void setPartialFrameListener(LongConsumer listener) {
        partialFrameListener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
        } else if (input.readableBytes() >= Integer.BYTES) {
            try {
                decodeFrame(input, output);
            } catch (LockstepException | AbortedException refusal) {
                hasFailed = true;
                throw refusal;
            }
        }
    }

    private void decodeFrame(ByteBuf input, List<Object> output) {
        long length = input.getUnsignedIntLE(input.readerIndex());
        if (length > maxFrameBytes) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "frame length=%d exceeds the limit of %d bytes", length, maxFrameBytes);
        }
        boolean isComplete = input.readableBytes() - Integer.BYTES >= length;
        partialFrameListener.accept(isComplete ? 0 : length);
        if (isComplete) {
            byte[] frame = new byte[(int) length];
            input.skipBytes(Integer.BYTES).readBytes(frame);
            output.add(MessageCodec.readMessage(new ByteReader(frame)));
        }
    }
}
