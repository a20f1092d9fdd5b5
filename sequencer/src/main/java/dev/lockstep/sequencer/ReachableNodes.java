package dev.lockstep.sequencer;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import java.util.HashMap;
import java.util.Map;

/** The nodes whose presence messages reach one sequencer, whether or not it leads. */
final class ReachableNodes {
    private static final int MISSED_MESSAGE_LIMIT = 3;
    private static final long EXPIRY_INTERVAL_MILLIS = 250;

    private final Clock clock;
    private final Map<Address, Long> expiryMillisByNode = new HashMap<>();
    private long nextExpiryMillis = Long.MIN_VALUE;

    ReachableNodes(Clock clock) {
        this.clock = clock;
    }

    void recordPresence(Address node, long intervalMillis) {
        expiryMillisByNode.put(node, clock.getMonotonicMillis() + MISSED_MESSAGE_LIMIT * intervalMillis);
    }

    int countNodes() {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis >= nextExpiryMillis) {
            nextExpiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
            expiryMillisByNode.values().removeIf(expiryMillis -> expiryMillis < nowMillis);
        }
        return expiryMillisByNode.size();
    }
}
