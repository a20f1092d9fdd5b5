package dev.lockstep.worker.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.dataflow.exchange.PayloadCombiner;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's side of the all-shard exchange between two stages.
 *
 * <p>An exchange is one round for each hop of the {@link ExchangeGrid}. In a round, the replica sends one message to
 * each replica of each neighbor group and waits for the first copy from each neighbor group, so a slow replica delays
 * nobody. Finishing an exchange implies that some replica of every group has started it.
 */
public final class Exchange {
    /** The interval at which the owner calls {@link #repair}. */
    public static final Duration REPAIR_INTERVAL = Duration.ofMillis(100);

    private static final long TOTAL_WINDOW_BYTES = 32 << 20;
    private static final int PROBE_INTERVAL_TICKS = 5;
    private static final int LOCAL_ROUTE = 0;

    /** Acknowledged messages exist in a healthy cluster too, so they move to the disk beyond this part of the heap's share. */
    private static final int ACKNOWLEDGED_SHARE_DIVISOR = 4;

    /** The exchange in progress: its current round, and the payloads that stay in this group during that round. */
    private record Transfer(Round round, List<byte[]> localPayloads, Consumer<List<byte[]>> receiver) {}

    private final Messenger messenger;
    private final long generation;
    private final int groupIndex;

    private long retentionBytes;
    private final ExchangeGrid grid;
    private final List<PayloadCombiner> combinersByHop = new ArrayList<>();
    private final List<Routes> routesByHop = new ArrayList<>();
    private final List<Set<Integer>> neighborsByHop = new ArrayList<>();
    private final Map<Integer, NeighborLink> links = new TreeMap<>();
    private final TreeMap<Round, Map<Integer, List<byte[]>>> inbox = new TreeMap<>();
    private @Nullable Transfer transfer;
    private @Nullable Round lastRequestedRound;
    private Round lastFinishedRound;
    private long completedTimestamp;
    private int idleTickCount;
    private @Nullable Runnable acknowledgmentListener;

    /** Starts after {@code startTimestamp}. It retains up to {@code retentionBytes} of heap for replicas that lag, and more in {@code spool}. */
    public Exchange(
            Messenger messenger,
            ExchangeSpool spool,
            Layout layout,
            int groupIndex,
            long startTimestamp,
            long retentionBytes) {
        this.messenger = messenger;
        this.generation = layout.generation();
        this.groupIndex = groupIndex;
        this.retentionBytes = retentionBytes;
        this.grid = new ExchangeGrid(layout.getGroupCount());
        this.completedTimestamp = startTimestamp;
        this.lastFinishedRound = Round.getEndOf(startTimestamp);
        Set<Integer> neighbors = new TreeSet<>();
        for (int hop = 0; hop < grid.getHopCount(); hop++) {
            neighborsByHop.add(grid.getNeighbors(groupIndex, hop));
            neighbors.addAll(neighborsByHop.getLast());
            combinersByHop.add(new PayloadCombiner(layout.getShardCount()));
            routesByHop.add(createRoutes(layout, hop));
        }
        for (int neighbor : neighbors) {
            links.put(
                    neighbor,
                    new NeighborLink(
                            messenger, spool, neighbor, startTimestamp, TOTAL_WINDOW_BYTES / neighbors.size()));
        }
        updateLayout(layout);
        links.values().forEach(link -> sendStatus(link, link.getReplicas(), true, null));
    }

    /** Returns whether this group has all shards, so that {@link #exchangeStage} may be skipped. Thread-safe. */
    public boolean isLocal() {
        return links.isEmpty();
    }

    /** Sets the timestamp of the newest checkpoint, after which a restarted neighbor needs the messages. */
    public void setCheckpointTimestamp(long timestamp) {
        links.values().forEach(link -> link.setCheckpointTimestamp(timestamp));
    }

    public void setRetentionBytes(long sizeBytes) {
        retentionBytes = sizeBytes;
    }

    /** Discards all retained messages, and deletes their files. */
    public void discardMessages() {
        links.values().forEach(link -> link.discardThrough(Long.MAX_VALUE));
    }

    public void updateLayout(Layout layout) {
        links.forEach((neighbor, link) -> link.setReplicas(layout.getReplicas(neighbor)));
    }

    /** Returns the routes by which the shards must divide their payloads. */
    public Routes getRoutes() {
        return routesByHop.getFirst();
    }

    /** Returns the payloads of {@code outboxes} that stay in this group in the first hop. Thread-safe. */
    public static List<byte[]> selectLocalPayloads(List<byte[][]> outboxes) {
        return selectPayloads(outboxes, LOCAL_ROUTE);
    }

    /**
     * Sends the outboxes of this group's shards, indexed by route with null for nothing, and passes the payloads for this
     * group to {@code receiver}, possibly before returning. The stages of a timestamp are exchanged in order.
     */
    public void exchangeStage(long timestamp, int stage, List<byte[][]> outboxes, Consumer<List<byte[]>> receiver) {
        startRound(new Round(timestamp, stage * grid.getHopCount()), outboxes, receiver);
    }

    /** Ends a timestamp. Neighbors that are ahead were sent no message that acknowledges it, so they get a status. */
    public void completeTimestamp(long timestamp) {
        completedTimestamp = timestamp;
        links.values().forEach(link -> sendStatus(link, link.getReplicasAtOrAfter(timestamp), false, null));
        if (acknowledgmentListener == null) {
            evictMessages(
                    NeighborLink::getAcknowledgedBytes,
                    retentionBytes / ACKNOWLEDGED_SHARE_DIVISOR,
                    link -> link.trySpoolAcknowledgedMessages(timestamp));
            evictMessages(NeighborLink::getRetainedBytes, retentionBytes, link -> link.evictOldestMessages(timestamp));
        }
    }

    /** Applies {@code eviction} to the largest link until the sum of {@code size} is within {@code limitBytes}, or it fails. */
    private void evictMessages(ToLongFunction<NeighborLink> size, long limitBytes, Predicate<NeighborLink> eviction) {
        while (links.values().stream().mapToLong(size).sum() > limitBytes) {
            if (!eviction.test(Collections.max(links.values(), Comparator.comparingLong(size)))) {
                break;
            }
        }
    }

    /**
     * While {@code listener} is set, a message is discarded exactly when it is acknowledged. The owner starts no step
     * while {@link #isFull}, and {@code listener} runs when that may have ended.
     */
    public void setAcknowledgmentListener(@Nullable Runnable listener) {
        acknowledgmentListener = listener;
        links.values().forEach(link -> link.setRetainsAcknowledgedMessages(listener == null));
    }

    /** The last timestamp does not count, because only the next one's messages would acknowledge it. */
    public boolean isFull() {
        return acknowledgmentListener != null
                && getRetainedBytes() > retentionBytes
                && links.values().stream().anyMatch(link -> link.retainsMessagesBefore(completedTimestamp));
    }

    private void notifyAcknowledgment() {
        if (acknowledgmentListener != null && transfer == null) {
            acknowledgmentListener.run();
        }
    }

    public long getRetainedBytes() {
        long sizeBytes = 0;
        for (NeighborLink link : links.values()) {
            sizeBytes += link.getRetainedBytes();
        }
        return sizeBytes;
    }

    public void handleMessage(Address source, ExchangeMessage message) {
        NeighborLink link = links.get(message.sourceGroup());
        if (link == null || message.destinationGroup() != groupIndex) {
            return;
        }
        link.handleAcknowledgment(source, message);
        if (message.round().compareTo(lastFinishedRound) > 0) {
            inbox.computeIfAbsent(message.round(), _ -> new TreeMap<>())
                    .putIfAbsent(message.sourceGroup(), message.payloads());
            finishRoundIfComplete();
            requestSkippedRound(link, message.sourceGroup());
        }
        notifyAcknowledgment();
    }

    /** Connections keep their order, so a message of a later round shows that the awaited one was lost. */
    private void requestSkippedRound(NeighborLink link, int sourceGroup) {
        if (transfer == null
                || transfer.round.equals(lastRequestedRound)
                || !getNeighbors(transfer.round).contains(sourceGroup)) {
            return;
        }
        Map.Entry<Round, Map<Integer, List<byte[]>>> later = inbox.higherEntry(transfer.round);
        if (later != null
                && later.getValue().containsKey(sourceGroup)
                && !inbox.getOrDefault(transfer.round, Map.of()).containsKey(sourceGroup)) {
            lastRequestedRound = transfer.round;
            sendStatus(link, link.getReplicas(), true, transfer.round);
        }
    }

    public void handleStatus(Address source, ExchangeStatus status) {
        NeighborLink link = links.get(status.sourceGroup());
        if (link != null
                && status.destinationGroup() == groupIndex
                && link.getReplicas().contains(source)) {
            link.handleStatus(source, status);
            if (status.isReplyRequested()) {
                sendStatus(link, List.of(source), false, null);
            }
            notifyAcknowledgment();
        }
    }

    /**
     * Asks again for the messages of a round that is overdue, and otherwise tells the neighbors of an idle replica
     * where it is. Returns false if messages that this replica needs are no longer retained.
     */
    public boolean repair() {
        links.values().forEach(NeighborLink::sendAndTrim);
        idleTickCount++;
        int probeTickCount = PROBE_INTERVAL_TICKS * Math.min(2, grid.getHopCount());
        boolean isProbeDue = idleTickCount % probeTickCount == 0;
        boolean isOverdue = transfer != null && idleTickCount == 2 * grid.getHopCount();
        for (NeighborLink link : getAwaitedLinks()) {
            if (idleTickCount > probeTickCount && link.hasDiscardedMessagesAfter(completedTimestamp)) {
                return false;
            }
            if (isOverdue || isProbeDue) {
                sendStatus(link, link.getReplicas(), true, transfer == null ? null : transfer.round);
            }
        }
        return true;
    }

    /** Returns the links that the current round waits for, or all links while nothing has been received or it is full. */
    private Collection<NeighborLink> getAwaitedLinks() {
        if (transfer == null) {
            return lastFinishedRound.index() == Integer.MAX_VALUE || isFull() ? links.values() : List.of();
        }
        Set<Integer> received = inbox.getOrDefault(transfer.round, Map.of()).keySet();
        return Sets.difference(getNeighbors(transfer.round), received).stream()
                .map(this::getLink)
                .toList();
    }

    private void startRound(Round round, List<byte[][]> outboxes, Consumer<List<byte[]>> receiver) {
        int route = LOCAL_ROUTE;
        for (int neighbor : getNeighbors(round)) {
            ExchangeMessage message = new ExchangeMessage(
                    generation, groupIndex, neighbor, completedTimestamp, round, selectPayloads(outboxes, ++route));
            getLink(neighbor).queueMessage(round, Messenger.encode(ExchangeMessage.TYPE, message));
        }
        transfer = new Transfer(round, selectLocalPayloads(outboxes), receiver);
        idleTickCount = 0;
        finishRoundIfComplete();
    }

    private void finishRoundIfComplete() {
        Transfer current = transfer;
        if (current == null) {
            return;
        }
        Round round = current.round;
        Map<Integer, List<byte[]>> received = inbox.getOrDefault(round, Map.of());
        if (received.size() < getNeighbors(round).size()) {
            return;
        }
        List<byte[]> payloads = new ArrayList<>(current.localPayloads);
        received.values().forEach(payloads::addAll);
        inbox.remove(round);
        lastFinishedRound = round;
        transfer = null;
        if ((round.index() + 1) % grid.getHopCount() == 0) {
            current.receiver.accept(payloads);
        } else {
            int hop = (round.index() + 1) % grid.getHopCount();
            startRound(
                    new Round(round.timestamp(), round.index() + 1),
                    List.<byte[][]>of(combinersByHop.get(hop).combinePayloads(payloads, routesByHop.get(hop))),
                    current.receiver);
        }
    }

    /** Route 0 is this group, and the hop's neighbors follow in ascending order. */
    private Routes createRoutes(Layout layout, int hop) {
        List<Integer> groups = new ArrayList<>(neighborsByHop.get(hop));
        groups.add(LOCAL_ROUTE, groupIndex);
        int[] nextGroups = grid.getNextGroups(groupIndex, hop);
        return new Routes(
                layout.getShardCount(),
                groups.size(),
                shard -> groups.indexOf(nextGroups[layout.getGroupOfShard(shard)]));
    }

    private static List<byte[]> selectPayloads(List<byte[][]> outboxes, int route) {
        return outboxes.stream()
                .map(outbox -> outbox[route])
                .filter(Objects::nonNull)
                .toList();
    }

    private void sendStatus(
            NeighborLink link, Collection<Address> replicas, boolean isReplyRequested, @Nullable Round missingRound) {
        if (!replicas.isEmpty()) {
            long retainedAfter = link.getRetainedAfterTimestamp();
            messenger.multicast(
                    replicas,
                    ExchangeStatus.TYPE,
                    new ExchangeStatus(
                            generation,
                            groupIndex,
                            link.getGroupIndex(),
                            completedTimestamp,
                            retainedAfter,
                            isReplyRequested,
                            missingRound));
        }
    }

    private Set<Integer> getNeighbors(Round round) {
        return neighborsByHop.get(round.index() % grid.getHopCount());
    }

    private NeighborLink getLink(int neighbor) {
        return requireNonNull(links.get(neighbor));
    }
}
