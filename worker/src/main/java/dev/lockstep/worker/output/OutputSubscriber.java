package dev.lockstep.worker.output;

import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/** A gateway, or a replica of a parent group, that holds a lease on a {@link RangeOutput}. */
final class OutputSubscriber {
    /** A smaller output costs no more to receive than its digest. */
    private static final int MIN_WITHHELD_BYTES = 16 << 10;

    private static final int MAX_WITHHELD_COUNT = 8;

    /** The subscriber's selection of {@code version} is part of the range's from {@code unionVersion} on. */
    private record Inclusion(long version, long unionVersion) {}

    private final Messenger messenger;
    private final Address address;
    private final Deque<OutputMessage> withheldMessages = new ArrayDeque<>();
    private final Deque<Inclusion> pendingInclusions = new ArrayDeque<>();
    private Subscription subscription;
    private ViewSelection selection = ViewSelection.EMPTY;
    private long leaseExpiryMillis;
    private long coveredVersion = -1;

    OutputSubscriber(Messenger messenger, Address address, Subscription subscription) {
        this.messenger = messenger;
        this.address = address;
        this.subscription = subscription;
    }

    long getVersion() {
        return subscription.version();
    }

    ViewSelection getSelection() {
        return selection;
    }

    long getAfterTimestamp() {
        return subscription.afterTimestamp();
    }

    boolean isExpired(long nowMillis) {
        return leaseExpiryMillis < nowMillis;
    }

    /** Applies a renewal that has the current version, or a newer one with its selection. */
    void renewLease(Subscription renewal, long nowMillis) {
        subscription = renewal;
        selection = Objects.requireNonNullElse(renewal.selection(), selection);
        leaseExpiryMillis = nowMillis + Subscription.LEASE_MILLIS;
        while (renewal.requestsDeltas() && !withheldMessages.isEmpty()) {
            OutputMessage withheld = withheldMessages.remove();
            if (withheld.output().timestamp() > renewal.afterTimestamp()) {
                messenger.send(address, OutputMessage.TYPE, withheld);
            }
        }
    }

    /** Notes that the range's selection of {@code unionVersion} includes the current one of this subscriber. */
    void recordInclusion(long unionVersion) {
        long includedVersion = pendingInclusions.isEmpty() ? coveredVersion : pendingInclusions.getLast().version;
        if (getVersion() > includedVersion) {
            pendingInclusions.add(new Inclusion(getVersion(), unionVersion));
        }
    }

    /** Sends {@code deltas}, its share of the range's {@code output}, unless that covers none of its selections yet. */
    void sendOutput(CompletedTimestamp output, List<ViewDelta> deltas) {
        while (!pendingInclusions.isEmpty() && pendingInclusions.element().unionVersion <= output.selectionVersion()) {
            coveredVersion = pendingInclusions.remove().version;
        }
        if (coveredVersion < 0 || output.timestamp() <= subscription.afterTimestamp()) {
            return;
        }
        OutputMessage message = createMessage(false, output.withDeltas(coveredVersion, deltas));
        if (!subscription.requestsDeltas() && message.output().getSizeBytes() >= MIN_WITHHELD_BYTES) {
            withheldMessages.add(message);
            if (withheldMessages.size() > MAX_WITHHELD_COUNT) {
                withheldMessages.remove();
            }
            message = createMessage(true, output.withDeltas(coveredVersion, List.of()));
        }
        messenger.send(address, OutputMessage.TYPE, message);
    }

    private OutputMessage createMessage(boolean isDigest, CompletedTimestamp output) {
        return new OutputMessage(
                subscription.generation(),
                subscription.streamId(),
                subscription.range().head(),
                isDigest,
                output);
    }
}
