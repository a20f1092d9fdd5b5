package dev.lockstep.client.protocol;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Decodes frames: a little-endian 32-bit length, then one message. */
public final class FrameDecoder extends ByteToMessageDecoder {
    private int maxFrameBytes;
    private boolean hasFailed;

    public FrameDecoder(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    /** Changes the limit, which is small until a peer has authenticated. */
    public void setMaxFrameBytes(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
        } else if (input.readableBytes() >= Integer.BYTES) {
            try {
                decodeFrame(input, output);
            } catch (LockstepException malformed) {
                hasFailed = true;
                throw malformed;
            }
        }
    }

    private void decodeFrame(ByteBuf input, List<Object> output) {
        long length = input.getUnsignedIntLE(input.readerIndex());
        if (length > maxFrameBytes) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "frame length=%d exceeds the limit of %d bytes", length, maxFrameBytes);
        }
        if (input.readableBytes() - Integer.BYTES >= length) {
            byte[] frame = new byte[(int) length];
            input.skipBytes(Integer.BYTES).readBytes(frame);
            output.add(MessageCodec.readMessage(new ByteReader(frame)));
        }
    }
}
