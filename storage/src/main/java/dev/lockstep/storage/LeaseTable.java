package dev.lockstep.storage;

import com.google.common.collect.Maps;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.LeaseService.WriterRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * All leases by name, as part of the sequencers' replicated state. Its size does not depend on the number of stored objects.
 *
 * <p>Invariant: a blob that no lease reaches is never reached again.
 */
public final class LeaseTable {
    /** Retains the blobs that the sequencers listed one by one up to build 2bbc5462, until no checkpoint of such a build is needed. */
    public static final String LEGACY_LEASE_NAME = "legacy";

    /** Starts the names of the leases of named snapshots. */
    public static final String SNAPSHOT_PREFIX = "snapshot/";

    /** The holder of a write lease. */
    public record Writer(WriterRequest request, int number) {}

    /** The stored form of the table. */
    public record Snapshot(Map<String, Lease> leases, Map<String, Writer> writers, int lastWriterNumber) {}

    private final NavigableMap<String, Lease> leases = new TreeMap<>();
    private final Map<String, Writer> writers = new TreeMap<>();
    private final Map<String, Long> inputTimestamps = new TreeMap<>();
    private int lastWriterNumber;

    public static LeaseTable fromSnapshot(Snapshot snapshot) {
        LeaseTable table = new LeaseTable();
        snapshot.leases.forEach(table::putLease);
        table.writers.putAll(snapshot.writers);
        table.lastWriterNumber = snapshot.lastWriterNumber;
        return table;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(new TreeMap<>(leases), new TreeMap<>(writers), lastWriterNumber);
    }

    public List<Lease> listLeases() {
        return List.copyOf(leases.values());
    }

    /** Returns a view of the leases whose names start with {@code prefix}. */
    public SortedMap<String, Lease> findLeases(String prefix) {
        return Collections.unmodifiableSortedMap(leases.subMap(prefix, prefix + Character.MAX_VALUE));
    }

    /** Returns the timestamp after which a lease retains the input, or {@link Long#MAX_VALUE}. */
    public long getInputTimestamp() {
        return inputTimestamps.isEmpty() ? Long.MAX_VALUE : Collections.min(inputTimestamps.values());
    }

    /** Returns the names of the leases that have expired before {@code timestamp}. A standby's mirrored snapshots end with the primary's instead. */
    public List<String> listExpiredNames(long timestamp, boolean isStandby) {
        return List.copyOf(Maps.filterValues(
                        leases,
                        lease -> lease.expiryTimestamp() != null
                                && lease.expiryTimestamp() < timestamp
                                && !(isStandby && lease.isMirrored()))
                .keySet());
    }

    /** Returns a value that changes whenever a named snapshot is added or removed, and is 0 without any. */
    public long hashSnapshots() {
        return findLeases(SNAPSHOT_PREFIX).values().stream()
                .flatMap(lease -> lease.roots().stream())
                .mapToLong(BlobId::uniqueId)
                .sum();
    }

    /** Marks all named snapshots as {@linkplain Lease#isMirrored mirrored}. */
    public void markSnapshotsMirrored() {
        leases.replaceAll((name, lease) -> name.startsWith(SNAPSHOT_PREFIX) ? lease.toMirrored() : lease);
    }

    /** Returns the blobs that leases retain directly. */
    public BlobRanges getLeasedBlobs() {
        return BlobRanges.mergeSets(leases.values().stream().map(Lease::blobs));
    }

    public boolean isWriteLease(String name) {
        return writers.containsKey(name);
    }

    /** Returns the number of the write lease that {@code request} holds, or 0. */
    public int findWriterNumber(WriterRequest request) {
        Writer writer = writers.get(request.name());
        return writer != null && writer.request.equals(request) ? writer.number : 0;
    }

    /** Returns whether {@code request} holds its lease afterward. A number that has wrapped around only delays some deletions. */
    public boolean openWriter(WriterRequest request) {
        Writer previous = writers.get(request.name());
        if (previous != null && (previous.request.equals(request) || previous.request.epoch() > request.epoch())) {
            return previous.request.equals(request);
        }
        lastWriterNumber = lastWriterNumber % BlobId.MAX_WRITER_NUMBER + 1;
        putLease(
                request.name(),
                new Lease(List.of(), BlobRanges.forWriter(lastWriterNumber), null, request.expiryTimestamp()));
        writers.put(request.name(), new Writer(request, lastWriterNumber));
        return true;
    }

    /** Applies {@code update} unless it needs blobs that may be deleted, or input at or before {@code truncatedTimestamp}. */
    public boolean applyUpdate(LeaseUpdate update, long truncatedTimestamp) {
        if (!isApplicable(update, truncatedTimestamp)) {
            return false;
        }
        update.releasedBlobs()
                .forEach((name, blobs) -> leases.computeIfPresent(name, (_, lease) -> lease.withoutBlobs(blobs)));
        update.removedNames().forEach(this::removeLease);
        update.addedLeases().forEach(this::putLease);
        return true;
    }

    /** Applies a change of the blob list from the Raft files of an earlier build. */
    public void updateLegacyLease(List<BlobId> addedBlobs, List<BlobId> removedBlobs) {
        if (!addedBlobs.isEmpty() || !removedBlobs.isEmpty()) {
            BlobRanges blobs =
                    getLegacyBlobs().withoutBlobs(BlobRanges.of(removedBlobs)).withBlobs(BlobRanges.of(addedBlobs));
            putLease(LEGACY_LEASE_NAME, new Lease(List.of(), blobs));
        }
    }

    public BlobRanges getLegacyBlobs() {
        Lease lease = leases.get(LEGACY_LEASE_NAME);
        return lease == null ? BlobRanges.EMPTY : lease.blobs();
    }

    private boolean isApplicable(LeaseUpdate update, long truncatedTimestamp) {
        if (update.addedLeases().isEmpty() && update.requiredBlobs().isEmpty()) {
            return true;
        }
        BlobRanges leasedBlobs = getLeasedBlobs();
        Set<BlobId> leasedRoots = leases.values().stream()
                .flatMap(lease -> lease.roots().stream())
                .collect(Collectors.toSet());
        return leasedBlobs.containsAll(update.requiredBlobs())
                && update.addedLeases().values().stream()
                        .allMatch(lease -> leasedBlobs.containsAll(lease.blobs())
                                && (lease.inputTimestamp() == null || lease.inputTimestamp() >= truncatedTimestamp)
                                && lease.roots().stream()
                                        .allMatch(root -> leasedRoots.contains(root) || leasedBlobs.contains(root)));
    }

    private void putLease(String name, Lease lease) {
        removeLease(name);
        leases.put(name, lease);
        if (lease.inputTimestamp() != null) {
            inputTimestamps.put(name, lease.inputTimestamp());
        }
    }

    private void removeLease(String name) {
        leases.remove(name);
        writers.remove(name);
        inputTimestamps.remove(name);
    }
}
