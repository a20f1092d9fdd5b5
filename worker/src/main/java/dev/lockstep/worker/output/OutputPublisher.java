package dev.lockstep.worker.output;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends one replica's output to its subscribers, merged with the output of the groups for which it is a relay. */
public final class OutputPublisher {
    private final Messenger messenger;
    private final int groupIndex;
    private final Runnable divergenceListener;
    private final Map<Long, RelayStream> streams = new LinkedHashMap<>();

    /** This group's node in one gateway's tree. Its subscribers are the gateway or the replicas of the parent. */
    private final class RelayStream {
        final Map<Address, Long> leaseExpiryMillis = new LinkedHashMap<>();
        final OutputCollector collector;
        Subscription subscription;
        long nextRenewalMillis = Long.MIN_VALUE;

        RelayStream(Layout layout, Subscription subscription) {
            this.subscription = subscription;
            List<GroupRange> children = subscription.range().splitTail(layout.getGroupCount());
            this.collector = new OutputCollector(messenger, children, true, this::sendOutput, divergenceListener);
        }

        void renewLease(Layout layout, Address subscriber, Subscription renewal) {
            long nowMillis = getNowMillis();
            leaseExpiryMillis.put(subscriber, nowMillis + Subscription.LEASE_MILLIS);
            boolean isChanged = renewal.version() > subscription.version();
            if (renewal.version() >= subscription.version()) {
                subscription = renewal;
            }
            if (isChanged || nowMillis >= nextRenewalMillis) {
                nextRenewalMillis = nowMillis + Subscription.RENEWAL_INTERVAL.toMillis() / 2;
                collector.renewSubscription(layout, subscription);
            }
        }

        private void sendOutput(CompletedTimestamp output) {
            messenger.multicast(
                    leaseExpiryMillis.keySet(),
                    OutputMessage.TYPE,
                    new OutputMessage(subscription.generation(), subscription.streamId(), groupIndex, output));
        }
    }

    public OutputPublisher(Messenger messenger, int groupIndex, Runnable divergenceListener) {
        this.messenger = messenger;
        this.groupIndex = groupIndex;
        this.divergenceListener = divergenceListener;
    }

    public void handleSubscription(Layout layout, Address subscriber, Subscription subscription) {
        if (subscription.range().head() == groupIndex) {
            streams.computeIfAbsent(subscription.streamId(), _ -> new RelayStream(layout, subscription))
                    .renewLease(layout, subscriber, subscription);
        }
    }

    public void handleChildOutput(OutputMessage message) {
        RelayStream stream = streams.get(message.streamId());
        if (stream != null) {
            stream.collector.acceptMessage(message);
        }
    }

    /** Publishes this group's output, which has the deltas of all views. */
    public void publishOutput(CompletedTimestamp output) {
        for (RelayStream stream : streams.values()) {
            stream.collector.acceptPart(groupIndex, output.selectViews(stream.subscription.views()));
        }
    }

    public void expireLeases() {
        long nowMillis = getNowMillis();
        streams.values().forEach(stream -> stream.leaseExpiryMillis.values().removeIf(expiry -> expiry < nowMillis));
        streams.values().removeIf(stream -> stream.leaseExpiryMillis.isEmpty());
    }

    private long getNowMillis() {
        return messenger.getEnvironment().getClock().getMonotonicMillis();
    }
}
