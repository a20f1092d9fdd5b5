package dev.lockstep.transport;

import java.util.Set;

/**
 * A non-blocking, lossy message network between authenticated nodes.
 *
 * <p>A message arrives whole and uncorrupted or not at all. It may be lost, duplicated, delayed or reordered, although
 * a healthy connection delivers each lane in order. Connections are opened on demand. Message arrays are immutable once
 * sent or received, so one array may be sent to several peers. Protocol code uses the typed {@link
 * dev.lockstep.transport.rpc.Messenger} rather than this interface.
 */
public interface Network {
    /** The largest message; larger data is split by the caller. */
    int MAX_MESSAGE_BYTES = 1 << 30;

    /** A message is dropped when the queue of its peer and lane already holds this many bytes. */
    int MAX_QUEUED_BYTES = 32 << 20;

    /** Receives messages on the event loop. */
    @FunctionalInterface
    interface Receiver {
        /** Handles {@code message} from the node that listens on {@code source}. */
        void receiveMessage(Address source, byte[] message);
    }

    /** Returns the address by which peers reach this node. */
    Address getLocalAddress();

    /** Sets the only receiver. Messages that arrive earlier are dropped. */
    void setReceiver(Receiver receiver);

    /**
     * Queues {@code message}, or drops it if the queue is full. Thread-safe and never blocks. A message to the local
     * address is delivered through the event loop like any other.
     */
    void sendMessage(Address destination, Lane lane, byte[] message);

    /**
     * Sets the addresses at which a node may answer that has another address, as behind a second host name. Messages to
     * any other address reach only the node with that address.
     */
    default void setAliases(Set<Address> aliases) {}

    /** Returns the bytes that wait to be written to {@code destination} on {@code lane}. Thread-safe. */
    long getQueuedBytes(Address destination, Lane lane);
}
