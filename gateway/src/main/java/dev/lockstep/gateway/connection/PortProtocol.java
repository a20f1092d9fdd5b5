package dev.lockstep.gateway.connection;

import dev.lockstep.core.LockstepException;
import io.netty.channel.Channel;

/** The protocol of one listening port. Both methods run on the new channel's event loop. */
public interface PortProtocol {
    void serveChannel(Channel channel);

    /** Tells the client why it is not served, and closes the channel. */
    void refuseChannel(Channel channel, LockstepException refusal);
}
