package dev.lockstep.transport.runtime;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;

/**
 * Splits a stream into frames, each a 4-byte length and that many bytes, and passes them on as arrays. Bytes are copied
 * straight into their array, whereas Netty's frame decoder would first accumulate each frame in native memory.
 */
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
    private final byte[] lengthPrefix = new byte[Integer.BYTES];
    private byte[] target = lengthPrefix;
    private int position;
    private int maxFrameBytes;

    FrameReader(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    void setMaxFrameBytes(int newMaxFrameBytes) {
        maxFrameBytes = newMaxFrameBytes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while ((input.isReadable() || target.length == 0) && context.channel().isOpen()) {
            int count = Math.min(input.readableBytes(), target.length - position);
            input.readBytes(target, position, count);
            position += count;
            if (position == target.length) {
                position = 0;
                finishTarget(context);
            }
        }
    }

    private void finishTarget(ChannelHandlerContext context) {
        if (target != lengthPrefix) {
            byte[] frame = target;
            target = lengthPrefix;
            context.fireChannelRead(frame);
            return;
        }
        long length = Integer.toUnsignedLong(Ints.fromByteArray(lengthPrefix));
        if (length > maxFrameBytes) {
            throw new TooLongFrameException("frameBytes=%d exceeds limit=%d".formatted(length, maxFrameBytes));
        }
        target = new byte[(int) length];
    }
}
