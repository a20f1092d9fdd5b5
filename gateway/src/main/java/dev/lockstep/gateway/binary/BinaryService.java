package dev.lockstep.gateway.binary;

import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.connection.PortProtocol;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.channel.Channel;

/** The port of the Java client's protocol. */
public record BinaryService(ConnectionContext context) implements PortProtocol {
    @Override
    public void serveChannel(Channel channel) {
        BinaryConnection.initializeChannel(context, channel);
    }

    @Override
    public void refuseChannel(Channel channel, LockstepException refusal) {
        channel.writeAndFlush(
                FrameEncoder.encodeFrame(Message.Failure.of(Message.CONNECTION_REQUEST_ID, refusal), channel.alloc()));
        LingeringClose.closeChannel(channel);
    }
}
