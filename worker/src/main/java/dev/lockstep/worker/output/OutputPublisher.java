package dev.lockstep.worker.output;

import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends one replica's output to its subscribers, merged with the output of the groups for which it is a relay. */
public final class OutputPublisher {
    private final Messenger messenger;
    private final int groupIndex;
    private final StageTimer outputTimer;
    private final Runnable divergenceListener;
    private final Map<GroupRange, RangeOutput> outputsByRange = new LinkedHashMap<>();
    private @Nullable Layout layout;

    public OutputPublisher(Messenger messenger, int groupIndex, Runnable divergenceListener) {
        this.messenger = messenger;
        this.outputTimer = LatencyStage.OUTPUT.createTimer(messenger.getEnvironment());
        this.groupIndex = groupIndex;
        this.divergenceListener = divergenceListener;
    }

    /** Returns the reply to {@code subscription}. One for another group, which this worker has left, is ignored. */
    public boolean handleSubscription(Layout currentLayout, Address subscriber, Subscription subscription) {
        layout = currentLayout;
        return subscription.range().head() != groupIndex
                || outputsByRange
                        .computeIfAbsent(
                                subscription.range(),
                                range -> new RangeOutput(
                                        messenger, range, currentLayout.getGroupCount(), divergenceListener))
                        .handleSubscription(subscriber, subscription);
    }

    public void handleChildOutput(Address source, OutputMessage message) {
        outputsByRange.values().forEach(output -> output.handleChildOutput(source, message));
    }

    /** Publishes this group's output, which has the deltas of all views. */
    public void publishOutput(CompletedTimestamp completed) {
        long startNanos = outputTimer.clock().getNanos();
        outputsByRange.values().forEach(output -> output.publishOutput(requireNonNull(layout), completed));
        outputTimer.recordSince(startNanos);
    }

    /** Drops the subscribers whose lease has expired, and renews this replica's own subscriptions. Call it regularly. */
    public void expireLeases() {
        outputsByRange.values().forEach(RangeOutput::expireLeases);
        outputsByRange.values().removeIf(output -> !output.hasSubscribers());
        outputsByRange.values().forEach(output -> output.updateSubscription(requireNonNull(layout)));
    }
}
