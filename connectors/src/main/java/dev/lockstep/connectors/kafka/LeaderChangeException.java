package dev.lockstep.connectors.kafka;

import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** The topic's partitions or leaders are no longer those to which the source has connected. */
final class LeaderChangeException extends RuntimeException {
    private final transient @Nullable Node informedBroker;

    LeaderChangeException(@Nullable Node informedBroker) {
        this.informedBroker = informedBroker;
    }

    /** Returns a broker that knows of the change, if the one that the source has asked so far may not. */
    @Nullable
    Node getInformedBroker() {
        return informedBroker;
    }
}
