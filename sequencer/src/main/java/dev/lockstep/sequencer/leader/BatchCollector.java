package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchEnd;
import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchRequest;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Requests the gateways' batches when a timestamp is due, so that input waits once, and each gateway writes one blob for each
 * timestamp. It affects only timing: a batch that is late or was not requested enters the next timestamp.
 *
 * <p>A gateway registers for one request at a time, so a failed one delays only one timestamp.
 */
final class BatchCollector {
    private static final long TIMEOUT_MILLIS = 10;
    private static final int MAX_HOLD_INTERVAL_COUNT = 2;

    /** A gateway that has missed this many timeouts in a row, as a distant one does, gets no request during a backoff. */
    private static final int MAX_MISS_COUNT = 3;

    private static final long BACKOFF_MILLIS = 5_000;

    private record Misses(int count, long lastMillis) {}

    private final Messenger messenger;
    private final Set<Address> registeredGateways = new LinkedHashSet<>();
    private final Set<Address> awaitedGateways = new LinkedHashSet<>();
    private final Map<Address, Misses> missesByGateway = new HashMap<>();
    private @Nullable Long requestMillis;

    BatchCollector(Messenger messenger) {
        this.messenger = messenger;
    }

    /** Returns whether a gateway may hold input until it is requested. */
    boolean hasRegisteredGateway() {
        return !registeredGateways.isEmpty();
    }

    /** Starts a collection. The next is expected after {@code intervalMillis}. */
    void requestBatches(long nowMillis, long intervalMillis) {
        requestMillis = nowMillis;
        awaitedGateways.addAll(registeredGateways);
        registeredGateways.clear();
        messenger.multicast(
                awaitedGateways,
                SequencerProtocol.BATCH_REQUEST,
                new BatchRequest(MAX_HOLD_INTERVAL_COUNT * intervalMillis));
    }

    void recordBatchEnd(Address gateway, BatchEnd end, long nowMillis) {
        if (end.isResponse() && awaitedGateways.remove(gateway)) {
            missesByGateway.remove(gateway);
        }
        missesByGateway.values().removeIf(misses -> nowMillis - misses.lastMillis > BACKOFF_MILLIS);
        Misses misses = missesByGateway.get(gateway);
        if (end.expectsRequest() && (misses == null || misses.count < MAX_MISS_COUNT)) {
            registeredGateways.add(gateway);
        }
    }

    /** Returns the monotonic time until which the next timestamp waits for a requested batch. */
    long getDeadlineMillis() {
        return requestMillis == null || awaitedGateways.isEmpty() ? Long.MIN_VALUE : requestMillis + TIMEOUT_MILLIS;
    }

    /** Ends the collection and returns the time of its start, or returns null if there is none. */
    @Nullable
    Long finishCollection(long nowMillis) {
        for (Address gateway : awaitedGateways) {
            missesByGateway.compute(
                    gateway, (_, misses) -> new Misses(misses == null ? 1 : misses.count + 1, nowMillis));
        }
        awaitedGateways.clear();
        Long startMillis = requestMillis;
        requestMillis = null;
        return startMillis;
    }
}
