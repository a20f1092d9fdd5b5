package dev.lockstep.simulation.cluster;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import java.util.List;

/** Lets a check or a planted bug observe what a process sends, and replace what it receives. */
public abstract class InterceptingEnvironment extends ForwardingEnvironment implements Network {
    private final Network network;

    protected InterceptingEnvironment(Environment environment) {
        super(environment);
        network = environment.getNetwork();
    }

    /** Returns the messages that the process receives in place of {@code message}. */
    protected abstract List<WireMessage> interceptReceived(Address source, WireMessage message);

    protected void observeSent(WireMessage message) {}

    @Override
    public final Network getNetwork() {
        return this;
    }

    @Override
    public final Address getLocalAddress() {
        return network.getLocalAddress();
    }

    @Override
    public final void setReceiver(Receiver receiver) {
        network.setReceiver((source, message) -> interceptReceived(source, WireMessage.parse(message))
                .forEach(replacement -> receiver.receiveMessage(source, replacement.encode())));
    }

    @Override
    public final void sendMessage(Address destination, Lane lane, byte[] message) {
        observeSent(WireMessage.parse(message));
        network.sendMessage(destination, lane, message);
    }

    @Override
    public final long getQueuedBytes(Address destination, Lane lane) {
        return network.getQueuedBytes(destination, lane);
    }
}
