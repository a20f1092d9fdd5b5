package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.protocol.BatchEnd;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Requests the gateways' batches when a timestamp is due, so that input waits once, and each gateway writes one blob for
 * each timestamp. It affects only timing: a batch that is late or was not requested enters the next timestamp.
 */
final class BatchCollector {
    private static final long GATEWAY_EXPIRY_MILLIS = 1_000;

    /** A gateway whose last batch was not empty. */
    private static final class ActiveGateway {
        boolean isStreaming;

        /** Whether it has missed the timeout of a request and answered none in time since. No timestamp waits for it. */
        boolean isLate;

        boolean isAwaited;
        long lastEndMillis;
    }

    private final Messenger messenger;
    private final long timeoutMillis;
    private final Map<Address, ActiveGateway> gateways = new LinkedHashMap<>();
    private long requestId;
    private long deadlineMillis;

    BatchCollector(Messenger messenger, Duration timeout) {
        this.messenger = messenger;
        this.timeoutMillis = timeout.toMillis();
    }

    /** Returns whether a gateway may hold input until it is requested. */
    boolean hasActiveGateway() {
        return !gateways.isEmpty();
    }

    /** Returns whether there is an active gateway, and none has a stream. */
    boolean hasOnlySynchronousInput() {
        for (ActiveGateway gateway : gateways.values()) {
            if (gateway.isStreaming) {
                return false;
            }
        }
        return hasActiveGateway();
    }

    void requestBatches(long newRequestId, long nowMillis) {
        requestId = newRequestId;
        deadlineMillis = nowMillis + timeoutMillis;
        gateways.values().removeIf(gateway -> nowMillis - gateway.lastEndMillis > GATEWAY_EXPIRY_MILLIS);
        gateways.values().forEach(gateway -> gateway.isAwaited = !gateway.isLate);
        messenger.multicast(
                gateways.keySet(), SequencerProtocol.BATCH_REQUEST, new SequencerProtocol.BatchRequest(requestId));
    }

    void recordBatchEnd(Address source, BatchEnd end, long nowMillis) {
        if (end.kind() == BatchEnd.Kind.EMPTY) {
            gateways.remove(source);
            return;
        }
        ActiveGateway gateway = gateways.computeIfAbsent(source, _ -> new ActiveGateway());
        gateway.isStreaming = end.kind() == BatchEnd.Kind.STREAM;
        gateway.lastEndMillis = nowMillis;
        if (end.requestId() == requestId && nowMillis < deadlineMillis) {
            gateway.isAwaited = false;
            gateway.isLate = false;
        }
    }

    /** Returns whether a requested batch is still awaited, which ends at {@link #getDeadlineMillis}. */
    boolean updateAwaitedBatches(long nowMillis) {
        boolean isAwaiting = false;
        for (ActiveGateway gateway : gateways.values()) {
            gateway.isLate |= gateway.isAwaited && nowMillis >= deadlineMillis;
            isAwaiting |= gateway.isAwaited && !gateway.isLate;
        }
        return isAwaiting;
    }

    long getDeadlineMillis() {
        return deadlineMillis;
    }
}
