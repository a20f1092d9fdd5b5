package dev.lockstep.worker.exchange;

import com.google.common.collect.Comparators;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.Messenger.EncodedMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The messages for one neighbor group, with a go-back-N sliding window for each of its replicas.
 *
 * <p>A message is retained until every replica has completed its timestamp. The same window therefore repairs a lost
 * message, feeds a replica that is catching up at its own pace, and limits what a paused replica is sent.
 */
final class NeighborLink {
    private static final int WINDOW_MESSAGE_COUNT = 256;
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** A replica that has not answered for this long is not expected to supply missing messages. */
    private static final long SILENCE_MILLIS = 2_000;

    /** A retained message; {@code sequence} and {@code offsetBytes} count what this link queued before it. */
    private record Entry(EncodedMessage message, long sequence, long offsetBytes) {}

    private static final class Peer {
        final Address address;
        long completedTimestamp;
        long retainedAfterTimestamp;
        long statusMillis;
        Round lastSentRound;

        Peer(Address address, long completedTimestamp, long nowMillis) {
            this.address = address;
            this.completedTimestamp = completedTimestamp;
            this.statusMillis = nowMillis;
            this.lastSentRound = Round.getEndOf(completedTimestamp);
        }
    }

    private final Messenger messenger;
    private final int groupIndex;
    private final long windowBytes;
    private final TreeMap<Round, Entry> entries = new TreeMap<>();
    private final Map<Address, Peer> peers = new LinkedHashMap<>();
    private long retainedAfterTimestamp;
    private long nextSequence;
    private long nextOffsetBytes;

    NeighborLink(Messenger messenger, int groupIndex, long startTimestamp, long windowBytes) {
        this.messenger = messenger;
        this.groupIndex = groupIndex;
        this.retainedAfterTimestamp = startTimestamp;
        this.windowBytes = windowBytes;
    }

    /** A new replica is presumed to need everything that is retained, until it says otherwise. */
    void setReplicas(List<Address> replicas) {
        peers.keySet().retainAll(replicas);
        replicas.forEach(address ->
                peers.computeIfAbsent(address, _ -> new Peer(address, retainedAfterTimestamp, getNowMillis())));
    }

    int getGroupIndex() {
        return groupIndex;
    }

    Set<Address> getReplicas() {
        return peers.keySet();
    }

    /** Returns the replicas that have completed {@code timestamp}. */
    List<Address> getReplicasAtOrAfter(long timestamp) {
        return peers.values().stream()
                .filter(peer -> peer.completedTimestamp >= timestamp)
                .map(peer -> peer.address)
                .toList();
    }

    long getRetainedAfterTimestamp() {
        return retainedAfterTimestamp;
    }

    long getRetainedBytes() {
        return entries.isEmpty() ? 0 : nextOffsetBytes - entries.firstEntry().getValue().offsetBytes;
    }

    void queueMessage(Round round, EncodedMessage message) {
        entries.put(round, new Entry(message, nextSequence++, nextOffsetBytes));
        nextOffsetBytes += message.bytes().length + ENTRY_OVERHEAD_BYTES;
        sendAndTrim();
    }

    /** A replica that has reached a round needs no earlier one, which spares a lagging sender those messages. */
    void handleAcknowledgment(Address source, ExchangeMessage message) {
        Peer peer = peers.get(source);
        if (peer == null) {
            return;
        }
        peer.lastSentRound = Comparators.max(peer.lastSentRound, message.round().getPrevious());
        if (message.completedTimestamp() > peer.completedTimestamp) {
            peer.completedTimestamp = message.completedTimestamp();
            sendAndTrim();
        }
    }

    void handleStatus(Address source, ExchangeStatus status) {
        Peer peer = peers.get(source);
        if (peer == null) {
            return;
        }
        peer.statusMillis = getNowMillis();
        peer.retainedAfterTimestamp = status.retainedAfterTimestamp();
        if (status.completedTimestamp() < peer.completedTimestamp) {
            peer.lastSentRound = Round.getEndOf(status.completedTimestamp());
        }
        peer.completedTimestamp = status.completedTimestamp();
        Round missing = status.missingRound();
        if (missing != null && missing.compareTo(peer.lastSentRound) <= 0 && getQueuedBytes(peer) == 0) {
            peer.lastSentRound = missing.getPrevious();
        }
        sendAndTrim();
    }

    /** Returns whether the replicas that answer, one at least, no longer have what follows {@code timestamp}. */
    boolean hasDiscardedMessagesAfter(long timestamp) {
        List<Peer> responsive = peers.values().stream()
                .filter(peer -> getNowMillis() - peer.statusMillis < SILENCE_MILLIS)
                .toList();
        return !responsive.isEmpty() && responsive.stream().allMatch(peer -> peer.retainedAfterTimestamp > timestamp);
    }

    boolean retainsMessagesBefore(long timestamp) {
        return !entries.isEmpty() && entries.firstKey().timestamp() < timestamp;
    }

    /** Discards the oldest timestamp if it is below {@code limitTimestamp}, and returns whether it did. */
    boolean discardOldestTimestamp(long limitTimestamp) {
        if (!retainsMessagesBefore(limitTimestamp)) {
            return false;
        }
        discardThrough(entries.firstKey().timestamp());
        return true;
    }

    /** Sends what the windows and the network's queues admit, and discards what every replica has acknowledged. */
    void sendAndTrim() {
        long acknowledgedTimestamp = Long.MAX_VALUE;
        for (Peer peer : peers.values()) {
            sendWindow(peer);
            acknowledgedTimestamp = Math.min(acknowledgedTimestamp, peer.completedTimestamp);
        }
        discardThrough(acknowledgedTimestamp);
    }

    private void sendWindow(Peer peer) {
        Map.Entry<Round, Entry> first = entries.higherEntry(Round.getEndOf(peer.completedTimestamp));
        if (first == null || peer.completedTimestamp < retainedAfterTimestamp) {
            return;
        }
        Map.Entry<Round, Entry> next =
                peer.lastSentRound.compareTo(first.getKey()) < 0 ? first : entries.higherEntry(peer.lastSentRound);
        while (next != null && isInWindow(first, next) && getQueuedBytes(peer) < Network.MAX_QUEUED_BYTES / 2) {
            messenger.send(peer.address, next.getValue().message);
            peer.lastSentRound = next.getKey();
            next = entries.higherEntry(peer.lastSentRound);
        }
    }

    /** The whole of the oldest unacknowledged timestamp is in the window, as only timestamps are acknowledged. */
    private boolean isInWindow(Map.Entry<Round, Entry> first, Map.Entry<Round, Entry> next) {
        return next.getKey().timestamp() == first.getKey().timestamp()
                || (next.getValue().offsetBytes - first.getValue().offsetBytes < windowBytes
                        && next.getValue().sequence - first.getValue().sequence < WINDOW_MESSAGE_COUNT);
    }

    private void discardThrough(long timestamp) {
        while (!entries.isEmpty() && entries.firstKey().timestamp() <= timestamp) {
            retainedAfterTimestamp = entries.pollFirstEntry().getKey().timestamp();
        }
    }

    private long getQueuedBytes(Peer peer) {
        return messenger.getEnvironment().getNetwork().getQueuedBytes(peer.address, Lane.LIVE);
    }

    private long getNowMillis() {
        return messenger.getEnvironment().getClock().getMonotonicMillis();
    }
}
