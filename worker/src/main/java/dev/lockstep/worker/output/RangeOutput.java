package dev.lockstep.worker.output;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One replica's node in an output tree, which all gateways with the same ranges share. It subscribes to the rest of its
 * range with the union of its subscribers' selections, adds its own group's output, and sends each subscriber its rows.
 */
final class RangeOutput {
    private final Messenger messenger;
    private final int groupIndex;
    private final boolean hasChildren;
    private final OutputCollector collector;
    private final Map<Long, OutputSubscriber> subscribersByStreamId = new LinkedHashMap<>();

    /** For each subscriber that the splitter serves, the index of its selection there. */
    private final Map<OutputSubscriber, Integer> selectionIndexes = new LinkedHashMap<>();

    private DeltaSplitter splitter = new DeltaSplitter(List.of());
    private ViewSelection union = ViewSelection.EMPTY;
    private long unionVersion;
    private boolean hasChangedSelections;
    private long nextRenewalMillis = Long.MIN_VALUE;

    RangeOutput(Messenger messenger, GroupRange range, int groupCount, Runnable divergenceListener) {
        this.messenger = messenger;
        this.groupIndex = range.head();
        this.hasChildren = range.count() > 1;
        this.collector =
                new OutputCollector(messenger, range.splitTail(groupCount), true, this::sendOutput, divergenceListener);
    }

    boolean hasSubscribers() {
        return !subscribersByStreamId.isEmpty();
    }

    /** Returns false if the subscription's selection is needed. */
    boolean handleSubscription(Address source, Subscription subscription) {
        OutputSubscriber subscriber = subscribersByStreamId.get(subscription.streamId());
        long knownVersion = subscriber == null ? -1 : subscriber.getVersion();
        if (subscription.version() > knownVersion && subscription.selection() == null) {
            return false;
        }
        if (subscription.version() >= knownVersion) {
            hasChangedSelections |= subscription.version() > knownVersion;
            subscribersByStreamId
                    .computeIfAbsent(
                            subscription.streamId(), _ -> new OutputSubscriber(messenger, source, subscription))
                    .renewLease(subscription, getNowMillis());
        }
        return true;
    }

    void handleChildOutput(Address source, OutputMessage message) {
        collector.acceptMessage(source, message);
    }

    void publishOutput(Layout layout, CompletedTimestamp output) {
        updateSubscription(layout);
        collector.acceptPart(groupIndex, output);
    }

    void expireLeases() {
        long nowMillis = getNowMillis();
        hasChangedSelections |= subscribersByStreamId.values().removeIf(subscriber -> subscriber.isExpired(nowMillis));
    }

    /** Applies the changed selections together, and renews the subscription to the rest of the range if that is due. */
    void updateSubscription(Layout layout) {
        long previousVersion = unionVersion;
        if (hasChangedSelections) {
            applySelections();
        }
        if (unionVersion != previousVersion || getNowMillis() >= nextRenewalMillis) {
            nextRenewalMillis = getNowMillis() + Subscription.RENEWAL_INTERVAL.toMillis();
            long afterTimestamp = subscribersByStreamId.values().stream()
                    .mapToLong(OutputSubscriber::getAfterTimestamp)
                    .min()
                    .orElse(0);
            collector.renewSubscription(layout, unionVersion, union, afterTimestamp);
        }
    }

    /** The replicas of a parent have equal selections, which are cut only once. */
    private void applySelections() {
        hasChangedSelections = false;
        Map<ViewSelection, Integer> distinct = new LinkedHashMap<>();
        selectionIndexes.clear();
        for (OutputSubscriber subscriber : subscribersByStreamId.values()) {
            distinct.putIfAbsent(subscriber.getSelection(), distinct.size());
            selectionIndexes.put(subscriber, requireNonNull(distinct.get(subscriber.getSelection())));
        }
        splitter = new DeltaSplitter(List.copyOf(distinct.keySet()));
        ViewSelection newUnion = hasChildren ? ViewSelection.unite(distinct.keySet()) : union;
        if (!newUnion.equals(union)) {
            union = newUnion;
            unionVersion++;
        }
        selectionIndexes.keySet().forEach(subscriber -> subscriber.recordInclusion(unionVersion));
    }

    private void sendOutput(CompletedTimestamp output) {
        List<List<ViewDelta>> deltas = splitter.splitDeltas(output.deltas());
        selectionIndexes.forEach((subscriber, index) -> subscriber.sendOutput(output, deltas.get(index)));
    }

    private long getNowMillis() {
        return messenger.getEnvironment().getClock().getMonotonicMillis();
    }
}
