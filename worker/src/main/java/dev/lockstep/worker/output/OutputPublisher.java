package dev.lockstep.worker.output;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends one replica's output to its subscribers, merged with the output of the groups for which it is a relay. */
public final class OutputPublisher {
    /** A smaller output costs no more to receive than its digest. */
    private static final int MIN_WITHHELD_BYTES = 16 << 10;

    private static final int MAX_WITHHELD_COUNT = 8;

    private final Messenger messenger;
    private final int groupIndex;
    private final Runnable divergenceListener;
    private final Map<Long, RelayStream> streams = new LinkedHashMap<>();

    private static final class Subscriber {
        final Deque<OutputMessage> withheldMessages = new ArrayDeque<>();
        long leaseExpiryMillis;
        boolean wantsDeltas;
    }

    /** This group's node in one gateway's tree. Its subscribers are the gateway or the replicas of the parent. */
    private final class RelayStream {
        final Map<Address, Subscriber> subscribers = new LinkedHashMap<>();
        final OutputCollector collector;
        Subscription subscription;
        long nextRenewalMillis = Long.MIN_VALUE;

        RelayStream(Layout layout, Subscription subscription) {
            this.subscription = subscription;
            List<GroupRange> children = subscription.range().splitTail(layout.getGroupCount());
            this.collector = new OutputCollector(messenger, children, true, this::sendOutput, divergenceListener);
        }

        void renewLease(Layout layout, Address address, Subscription renewal) {
            long nowMillis = getNowMillis();
            Subscriber subscriber = subscribers.computeIfAbsent(address, _ -> new Subscriber());
            Long deltasAfter = renewal.deltasAfterTimestamp();
            subscriber.leaseExpiryMillis = nowMillis + Subscription.LEASE_MILLIS;
            subscriber.wantsDeltas = deltasAfter != null;
            while (deltasAfter != null && !subscriber.withheldMessages.isEmpty()) {
                OutputMessage withheld = subscriber.withheldMessages.remove();
                if (withheld.output().timestamp() > deltasAfter) {
                    messenger.send(address, OutputMessage.TYPE, withheld);
                }
            }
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
            OutputMessage message = createMessage(false, output);
            List<Address> receivers = new ArrayList<>();
            subscribers.forEach((address, subscriber) -> {
                if (subscriber.wantsDeltas || output.getSizeBytes() < MIN_WITHHELD_BYTES) {
                    receivers.add(address);
                    return;
                }
                messenger.send(address, OutputMessage.TYPE, createMessage(true, output.selectViews(ViewSet.EMPTY)));
                subscriber.withheldMessages.add(message);
                if (subscriber.withheldMessages.size() > MAX_WITHHELD_COUNT) {
                    subscriber.withheldMessages.remove();
                }
            });
            if (!receivers.isEmpty()) {
                messenger.multicast(receivers, OutputMessage.TYPE, message);
            }
        }

        private OutputMessage createMessage(boolean isDigest, CompletedTimestamp output) {
            return new OutputMessage(subscription.generation(), subscription.streamId(), groupIndex, isDigest, output);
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

    public void handleChildOutput(Address source, OutputMessage message) {
        RelayStream stream = streams.get(message.streamId());
        if (stream != null) {
            stream.collector.acceptMessage(source, message);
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
        streams.values()
                .forEach(stream ->
                        stream.subscribers.values().removeIf(subscriber -> subscriber.leaseExpiryMillis < nowMillis));
        streams.values().removeIf(stream -> stream.subscribers.isEmpty());
    }

    private long getNowMillis() {
        return messenger.getEnvironment().getClock().getMonotonicMillis();
    }
}
