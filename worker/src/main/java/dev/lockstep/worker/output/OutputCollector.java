package dev.lockstep.worker.output;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles the outputs of several group ranges into complete timestamps, on a gateway or on a relay.
 *
 * <p>The first copy from each range is used, and the checksum of each later copy is compared with it. Timestamps are
 * emitted in increasing order. Their selection versions never decrease. Nothing is resent: a timestamp that is still
 * incomplete when a later one completes is skipped, and the gateway reads it from the history. After a checksum
 * mismatch nothing more is emitted. Incomplete timestamps are also skipped beyond a count, and beyond the size of an
 * {@link OutputBudget} unless there is only one.
 *
 * <p>Where outputs are relayed, only one replica of each range sends large deltas, and the others send digests. The role
 * passes to a replica whose digest is not followed by the deltas within a short delay.
 */
public final class OutputCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutputCollector.class);
    private static final int MAX_INCOMPLETE_COUNT = 64;
    private static final int MAX_COMPARED_COUNT = 256;
    private static final Duration SENDER_SWITCH_DELAY = Duration.ofMillis(25);

    private final Messenger messenger;
    private final long streamId;
    private final Counter divergenceCounter;
    private final List<GroupRange> remoteRanges;
    private final int partCount;
    private final Consumer<CompletedTimestamp> receiver;
    private final Runnable divergenceListener;
    private final TreeMap<Long, Map<Integer, CompletedTimestamp>> incompleteParts = new TreeMap<>();
    private final TreeMap<Long, Map<Integer, OutputChecksum>> checksums = new TreeMap<>();
    private final Map<Integer, Address> deltaSendersByHead = new HashMap<>();
    private @Nullable Layout layout;
    private ViewSelection selection = ViewSelection.EMPTY;
    private long selectionVersion;
    private long emittedVersion;
    private long emittedTimestamp;
    private boolean hasDiverged;

    /**
     * Collects {@code remoteRanges} and, if {@code hasLocalPart}, one more part that the owner passes in itself.
     *
     * @param divergenceListener runs at a mismatch and at each renewal after it
     */
    public OutputCollector(
            Messenger messenger,
            List<GroupRange> remoteRanges,
            boolean hasLocalPart,
            Consumer<CompletedTimestamp> receiver,
            Runnable divergenceListener) {
        this.messenger = messenger;
        this.streamId = messenger.getEnvironment().getRandom().nextLong();
        this.divergenceCounter = messenger.getEnvironment().getMetrics().counter("lockstep.worker.divergences");
        this.remoteRanges = remoteRanges;
        this.partCount = remoteRanges.size() + (hasLocalPart ? 1 : 0);
        this.receiver = receiver;
        this.divergenceListener = divergenceListener;
    }

    /** Subscribes, at every replica of each remote range's head, to the output after {@code afterTimestamp}. */
    public void renewSubscription(Layout newLayout, long version, ViewSelection newSelection, long afterTimestamp) {
        boolean isChanged = layout == null || version != selectionVersion;
        layout = newLayout;
        selection = newSelection;
        selectionVersion = version;
        emittedTimestamp = Math.max(emittedTimestamp, afterTimestamp);
        remoteRanges.forEach(range -> subscribeToRange(range, isChanged));
        if (hasDiverged) {
            divergenceListener.run();
        }
    }

    /** Ignores a message of another stream. */
    public void acceptMessage(Address source, OutputMessage message) {
        for (GroupRange range : remoteRanges) {
            if (message.streamId() != streamId || range.head() != message.headGroup()) {
                continue;
            }
            if (message.isDigest()) {
                acceptDigest(source, range, message.output());
            } else {
                acceptPart(range.head(), message.output());
            }
        }
    }

    /** Emits the output of all ranges at one timestamp, unless that or a later one has been emitted. It must cover the newest selection. */
    public void acceptWholeOutput(CompletedTimestamp output) {
        if (!hasDiverged && output.timestamp() > emittedTimestamp) {
            emitOutput(output);
        }
    }

    private void subscribeToRange(GroupRange range, boolean sendsSelection) {
        Layout current = requireNonNull(layout);
        List<Address> replicas = current.getReplicas(range.head());
        Address deltaSender = deltaSendersByHead.compute(
                range.head(),
                (_, sender) -> sender != null && replicas.contains(sender)
                        ? sender
                        : replicas.get(messenger.getEnvironment().getRandom().nextInt(replicas.size())));
        for (Address replica : replicas) {
            boolean requestsDeltas = current.getGroupCount() <= GroupTree.FAN_OUT || replica.equals(deltaSender);
            Subscription subscription = new Subscription(
                    current.generation(),
                    streamId,
                    range,
                    selectionVersion,
                    sendsSelection ? selection : null,
                    emittedTimestamp,
                    requestsDeltas);
            messenger
                    .getEnvironment()
                    .whenComplete(
                            messenger.call(replica, Subscription.TYPE, subscription, Subscription.RENEWAL_INTERVAL),
                            isKnown -> {
                                if (!isKnown) {
                                    subscribeToRange(range, true);
                                }
                            },
                            _ -> {});
        }
    }

    private void acceptDigest(Address source, GroupRange range, CompletedTimestamp digest) {
        compareChecksum(range.head(), digest);
        if (isMissing(range, digest.timestamp())) {
            messenger.getEnvironment().getScheduler().schedule(SENDER_SWITCH_DELAY, () -> {
                if (isMissing(range, digest.timestamp())) {
                    deltaSendersByHead.put(range.head(), source);
                    subscribeToRange(range, false);
                }
            });
        }
    }

    private boolean isMissing(GroupRange range, long timestamp) {
        return timestamp > emittedTimestamp
                && !incompleteParts.getOrDefault(timestamp, Map.of()).containsKey(range.head());
    }

    void acceptPart(int headGroup, CompletedTimestamp part) {
        compareChecksum(headGroup, part);
        if (hasDiverged || part.timestamp() <= emittedTimestamp || part.selectionVersion() < emittedVersion) {
            return;
        }
        Map<Integer, CompletedTimestamp> parts =
                incompleteParts.computeIfAbsent(part.timestamp(), _ -> new TreeMap<>());
        parts.merge(
                headGroup, part, (first, next) -> next.selectionVersion() > first.selectionVersion() ? next : first);
        if (parts.size() == partCount) {
            emitOutput(partCount == 1 ? part : CompletedTimestamp.merge(List.copyOf(parts.values())));
            return;
        }
        if (incompleteParts.size() > MAX_INCOMPLETE_COUNT) {
            incompleteParts.pollFirstEntry();
        }
        if (part.getSizeBytes() >= OutputBudget.MIN_LIMITED_BYTES) {
            while (incompleteParts.size() > 1 && getIncompleteBytes() > OutputBudget.LIMIT_BYTES) {
                incompleteParts.remove(selectEvictedTimestamp());
            }
        }
    }

    private void emitOutput(CompletedTimestamp output) {
        emittedTimestamp = output.timestamp();
        incompleteParts.headMap(emittedTimestamp, true).clear();
        emittedVersion = output.selectionVersion();
        // A relay labels its output by the highest version so far, so no later output may cover less.
        incompleteParts
                .values()
                .forEach(later -> later.values().removeIf(other -> other.selectionVersion() < emittedVersion));
        receiver.accept(output);
    }

    long getIncompleteBytes() {
        return incompleteParts.values().stream()
                .flatMap(parts -> parts.values().stream())
                .mapToLong(CompletedTimestamp::getSizeBytes)
                .sum();
    }

    /**
     * Returns the oldest timestamp if a range that it lacks has sent a later one, so that its part is probably lost. Otherwise it
     * returns the newest, because a range that lags would complete no timestamp if the oldest were always evicted.
     */
    private long selectEvictedTimestamp() {
        Set<Integer> receivedHeads = incompleteParts.firstEntry().getValue().keySet();
        boolean hasLostPart =
                incompleteParts.values().stream().anyMatch(parts -> !receivedHeads.containsAll(parts.keySet()));
        return hasLostPart ? incompleteParts.firstKey() : incompleteParts.lastKey();
    }

    private void compareChecksum(int headGroup, CompletedTimestamp part) {
        OutputChecksum expected = checksums
                .computeIfAbsent(part.timestamp(), _ -> new HashMap<>())
                .putIfAbsent(headGroup, part.checksum());
        if (checksums.size() > MAX_COMPARED_COUNT) {
            checksums.pollFirstEntry();
        }
        if (expected != null && expected.contradicts(part.checksum()) && !hasDiverged) {
            LOGGER.error(
                    "Replicas of group={} disagree at timestamp={}: checksums {} and {}. Publication stops until the"
                            + " workers have replayed the log.",
                    headGroup,
                    part.timestamp(),
                    expected,
                    part.checksum());
            divergenceCounter.increment();
            hasDiverged = true;
            divergenceListener.run();
        }
    }
}
