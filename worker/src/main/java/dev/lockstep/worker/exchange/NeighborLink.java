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
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The messages for one neighbor group, with a go-back-N sliding window for each of its replicas.
 *
 * <p>A message is retained until every replica has completed its timestamp. The same window therefore repairs a lost
 * message, feeds a replica that is catching up at its own pace, and limits what a paused replica is sent.
 *
 * <p>Acknowledged messages after the newest checkpoint are retained too, so that a restarted replica, or a whole restarted group,
 * replays from that checkpoint while the other groups keep their state.
 *
 * <p>The messages after the newest checkpoint, and those that a live replica needs, are leased: when the heap's share is
 * exhausted, the oldest move to the disk instead of being discarded.
 */
final class NeighborLink {
    private static final int WINDOW_MESSAGE_COUNT = 256;
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** A replica that has not answered for this long is not expected to supply missing messages. */
    private static final long SILENCE_MILLIS = 2_000;

    /** The lease of a replica ends after this much silence. */
    private static final long LEASE_MILLIS = 10_000;

    private static final long SPOOLED_BATCH_BYTES = 4 << 20;

    private static final class Peer {
        final Address address;
        long completedTimestamp;
        long retainedAfterTimestamp;
        long statusMillis;
        long leaseRenewalMillis;
        Round lastSentRound;

        Peer(Address address, long completedTimestamp, long nowMillis) {
            this.address = address;
            this.completedTimestamp = completedTimestamp;
            this.statusMillis = nowMillis;
            this.leaseRenewalMillis = nowMillis;
            this.lastSentRound = Round.getEndOf(completedTimestamp);
        }
    }

    private final Messenger messenger;
    private final ExchangeSpool spool;
    private final int groupIndex;
    private final long windowBytes;
    private final TreeMap<Round, RetainedMessage> entries = new TreeMap<>();
    private final Map<Address, Peer> peers = new LinkedHashMap<>();

    /** The messages that precede {@link #entries}, by the last timestamp of each batch. */
    private final TreeMap<Long, SpooledBatch> spooledBatches = new TreeMap<>();

    private final Set<Long> loadedBatchTimestamps = new TreeSet<>();
    private long retainedAfterTimestamp;
    private long checkpointTimestamp;
    private boolean retainsAcknowledgedMessages = true;
    private long nextSequence;
    private long nextOffsetBytes;

    NeighborLink(Messenger messenger, ExchangeSpool spool, int groupIndex, long startTimestamp, long windowBytes) {
        this.messenger = messenger;
        this.spool = spool;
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

    void setRetainsAcknowledgedMessages(boolean retains) {
        retainsAcknowledgedMessages = retains;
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

    /** Returns the size of the messages that are not on the disk. */
    long getRetainedBytes() {
        return entries.isEmpty()
                ? 0
                : nextOffsetBytes - entries.firstEntry().getValue().offsetBytes();
    }

    /** Returns the part of {@link #getRetainedBytes} that every replica has acknowledged. */
    long getAcknowledgedBytes() {
        Map.Entry<Round, RetainedMessage> next = entries.higherEntry(Round.getEndOf(getAcknowledgedTimestamp()));
        return getRetainedBytes()
                - (next == null ? 0 : nextOffsetBytes - next.getValue().offsetBytes());
    }

    private long getAcknowledgedTimestamp() {
        long timestamp = Long.MAX_VALUE;
        for (Peer peer : peers.values()) {
            timestamp = Math.min(timestamp, peer.completedTimestamp);
        }
        return timestamp;
    }

    void queueMessage(Round round, EncodedMessage message) {
        entries.put(round, new RetainedMessage(message, nextSequence++, nextOffsetBytes));
        nextOffsetBytes += message.bytes().length + ENTRY_OVERHEAD_BYTES;
        sendAndTrim();
    }

    /** A replica that has reached a round needs no earlier one, which spares a lagging sender those messages. */
    void handleAcknowledgment(Address source, ExchangeMessage message) {
        Peer peer = peers.get(source);
        if (peer == null) {
            return;
        }
        peer.leaseRenewalMillis = getNowMillis();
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
        peer.leaseRenewalMillis = peer.statusMillis;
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

    /** Frees the heap of the oldest messages if they precede {@code limitTimestamp}, and returns whether it did. */
    boolean evictOldestMessages(long limitTimestamp) {
        if (!retainsMessagesBefore(limitTimestamp)) {
            return false;
        }
        long oldestTimestamp = entries.firstKey().timestamp();
        if (oldestTimestamp <= getLeasedAfterTimestamp() || !trySpoolBatch(limitTimestamp)) {
            discardThrough(oldestTimestamp);
        }
        return true;
    }

    /** Moves the oldest acknowledged messages up to {@code completedTimestamp} to the disk, and returns whether it did. */
    boolean trySpoolAcknowledgedMessages(long completedTimestamp) {
        long limitTimestamp = Math.min(completedTimestamp, getAcknowledgedTimestamp()) + 1;
        return retainsMessagesBefore(limitTimestamp) && trySpoolBatch(limitTimestamp);
    }

    /** Sets the timestamp of the newest checkpoint, and deletes the batches on the disk that are no longer leased. */
    void setCheckpointTimestamp(long newCheckpointTimestamp) {
        checkpointTimestamp = newCheckpointTimestamp;
        Long timestamp = spooledBatches.floorKey(getLeasedAfterTimestamp());
        if (timestamp != null) {
            discardThrough(timestamp);
        }
    }

    private long getLeasedAfterTimestamp() {
        return peers.values().stream()
                .filter(peer -> getNowMillis() - peer.leaseRenewalMillis < LEASE_MILLIS)
                .mapToLong(peer -> peer.completedTimestamp)
                .filter(timestamp -> timestamp >= retainedAfterTimestamp)
                .reduce(checkpointTimestamp, Math::min);
    }

    /** Moves the oldest timestamps below {@code limitTimestamp} to the disk, and returns false if that has no room. */
    private boolean trySpoolBatch(long limitTimestamp) {
        long lastTimestamp = entries.firstKey().timestamp();
        long sizeBytes = 0;
        for (Map.Entry<Round, RetainedMessage> entry : entries.entrySet()) {
            long timestamp = entry.getKey().timestamp();
            if (timestamp > lastTimestamp && (timestamp >= limitTimestamp || sizeBytes >= SPOOLED_BATCH_BYTES)) {
                break;
            }
            lastTimestamp = timestamp;
            sizeBytes += entry.getValue().message().bytes().length;
        }
        if (!spool.hasRoom(sizeBytes)) {
            return false;
        }
        Map<Round, RetainedMessage> messages = entries.headMap(Round.getEndOf(lastTimestamp));
        spooledBatches.put(lastTimestamp, new SpooledBatch(spool, messages));
        messages.clear();
        return true;
    }

    /** Sends what the windows and the network's queues admit, and discards the acknowledged messages that no replay needs. */
    void sendAndTrim() {
        peers.values().forEach(this::sendWindow);
        discardThrough(Math.min(
                getAcknowledgedTimestamp(), retainsAcknowledgedMessages ? checkpointTimestamp : Long.MAX_VALUE));
        loadedBatchTimestamps.removeIf(this::tryUnloadBatch);
    }

    /** Frees the heap of the batch that ends at {@code lastTimestamp}, and returns false if a replica is reading it. */
    private boolean tryUnloadBatch(Long lastTimestamp) {
        if (peers.values().stream()
                .anyMatch(peer -> lastTimestamp.equals(spooledBatches.higherKey(peer.completedTimestamp)))) {
            return false;
        }
        Optional.ofNullable(spooledBatches.get(lastTimestamp)).ifPresent(SpooledBatch::unloadMessages);
        return true;
    }

    /** Returns consecutive messages that include those directly after {@code timestamp}, or none while the disk is read. */
    private NavigableMap<Round, RetainedMessage> loadMessagesAfter(long timestamp) {
        Map.Entry<Long, SpooledBatch> batch = spooledBatches.higherEntry(timestamp);
        if (batch == null) {
            return entries;
        }
        return batch.getValue()
                .loadMessages(
                        () -> {
                            loadedBatchTimestamps.add(batch.getKey());
                            sendAndTrim();
                        },
                        () -> discardThrough(batch.getKey()));
    }

    private void sendWindow(Peer peer) {
        if (peer.completedTimestamp < retainedAfterTimestamp) {
            return;
        }
        NavigableMap<Round, RetainedMessage> messages = loadMessagesAfter(peer.completedTimestamp);
        Map.Entry<Round, RetainedMessage> first = messages.higherEntry(Round.getEndOf(peer.completedTimestamp));
        if (first == null) {
            return;
        }
        Map.Entry<Round, RetainedMessage> next =
                peer.lastSentRound.compareTo(first.getKey()) < 0 ? first : messages.higherEntry(peer.lastSentRound);
        while (next != null && isInWindow(first, next) && getQueuedBytes(peer) < Network.MAX_QUEUED_BYTES / 2) {
            messenger.send(peer.address, next.getValue().message());
            peer.lastSentRound = next.getKey();
            next = messages.higherEntry(peer.lastSentRound);
        }
    }

    /** The whole of the oldest unacknowledged timestamp is in the window, as only timestamps are acknowledged. */
    private boolean isInWindow(Map.Entry<Round, RetainedMessage> first, Map.Entry<Round, RetainedMessage> next) {
        return next.getKey().timestamp() == first.getKey().timestamp()
                || (next.getValue().offsetBytes() - first.getValue().offsetBytes() < windowBytes
                        && next.getValue().sequence() - first.getValue().sequence() < WINDOW_MESSAGE_COUNT);
    }

    /** Discards the messages up to {@code timestamp}, except those in a batch with later ones. */
    void discardThrough(long timestamp) {
        while (!spooledBatches.isEmpty() && spooledBatches.firstKey() <= timestamp) {
            retainedAfterTimestamp = spooledBatches.firstKey();
            spooledBatches.pollFirstEntry().getValue().deleteFile();
        }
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
