package dev.lockstep.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.BaseBlobs;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.Pipeline;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.manifest.BlobBundle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a standby the named snapshots of its archive's newest base, beside those that were created on it. Several importers may run at once, since each change is conditional. */
final class SnapshotImporter {
    private static final int MAX_PARALLEL_WRITE_COUNT = 4;

    /** A snapshot is committed within this time after its timestamp. */
    private static final Duration MAX_EXPORT_DURATION = Duration.ofMinutes(11);

    private final ClusterConnection cluster;
    private final Archive archive;
    private final Map<String, Boolean> isDroppedByName = new HashMap<>();
    private @Nullable Base newestBase;
    private Supplier<Map<String, Lease>> archivedLeases = Map::of;
    private @Nullable Base importedBase;

    SnapshotImporter(ClusterConnection cluster, Archive archive) {
        this.cluster = cluster;
        this.archive = archive;
    }

    /** Does nothing while the standby's log ends before that base, since a promotion could still discard its timestamps. */
    void importSnapshots() {
        while (true) {
            // A base that is read after the state is at least as new as the one that the state came from.
            ClusterState state = cluster.fetchState();
            Base base = readNewestBase();
            if (!state.history().isStandby() || isImported(base) || base.timestamp() > state.latestTimestamp()) {
                return;
            }
            applyNextChange(state, base);
        }
    }

    /** The import of a base of release 0.2.0 may have marked nothing, so the next base is imported again. */
    private boolean isImported(Base base) {
        return importedBase != null
                && importedBase.namedSnapshotHash() == base.namedSnapshotHash()
                && (importedBase.retention() != null || importedBase.number() == base.number());
    }

    private Base readNewestBase() {
        long number = archive.getBases().findLastNumber();
        if (newestBase == null || newestBase.number() != number) {
            Base base = archive.findNewestIntactBase()
                    .filter(intact -> intact.number() >= number || hasCurrentSnapshots(intact))
                    .orElseGet(() -> archive.getBases().readObject(number));
            archivedLeases = Suppliers.memoize(() -> base.namedSnapshotHash() == 0
                    ? Map.of()
                    : RestorePoint.readLeases(archive, base).findLeases(LeaseTable.SNAPSHOT_PREFIX));
            newestBase = base;
        }
        return newestBase;
    }

    /** Returns whether {@code base} can stand in for a later, damaged one. */
    private boolean hasCurrentSnapshots(Base base) {
        return Objects.equals(
                archive.getSegments().findLastObject().orElseThrow().excerpt().namedSnapshotHash(),
                base.namedSnapshotHash());
    }

    /** Additions come first, so that they can share the runs of a snapshot that has expired since, unless they fail without its space. */
    private void applyNextChange(ClusterState state, Base base) {
        Map<String, Lease> archived = archivedLeases.get();
        NavigableMap<String, Lease> local = new TreeMap<>(cluster.listLeases(LeaseTable.SNAPSHOT_PREFIX));
        Set<String> missingNames = Sets.difference(archived.keySet(), local.keySet());
        if (missingNames.isEmpty()) {
            commitUpdate(state, createRemoval(base, archived, local));
            importedBase = base;
            return;
        }
        String name = missingNames.iterator().next();
        try {
            addSnapshot(state, base, name, requireNonNull(archived.get(name)), local.lastEntry());
        } catch (LockstepException failure) {
            LeaseUpdate removal = createRemoval(base, archived, local);
            if (removal.removedNames().isEmpty()) {
                throw failure;
            }
            commitUpdate(state, removal);
        }
    }

    /** Removes the snapshots that the primary has dropped. It also marks the others, which a standby of release 0.2.0 has not done. */
    private LeaseUpdate createRemoval(Base base, Map<String, Lease> archived, Map<String, Lease> local) {
        boolean isMarkable = base.retention() != null || isOfRunningPrimary(base);
        Map<String, Lease> marked = Maps.transformValues(
                Maps.filterEntries(
                        local,
                        lease -> isMarkable
                                && archived.containsKey(lease.getKey())
                                && !lease.getValue().isMirrored()),
                Lease::toMirrored);
        Set<String> droppedNames = Maps.filterEntries(
                        local,
                        lease -> !archived.containsKey(lease.getKey())
                                && (lease.getValue().isMirrored() || wasDropped(lease.getKey())))
                .keySet();
        return new LeaseUpdate(new TreeMap<>(marked), List.copyOf(droppedNames), Map.of(), BlobRanges.EMPTY);
    }

    private void addSnapshot(
            ClusterState state, Base base, String name, Lease source, Map.@Nullable Entry<String, Lease> donor) {
        try (BundleWriter writer = cluster.openBundleWriter()) {
            BlobId root = copyBundle(
                    new BaseBlobs(archive, base),
                    source.roots().getFirst(),
                    donor == null
                            ? Map.of()
                            : cluster.readBundle(donor.getValue().roots().getFirst())
                                    .storedIds(),
                    writer);
            Map<String, Lease> leases = new TreeMap<>();
            leases.put(name, new Lease(List.of(root), BlobRanges.EMPTY, null, source.expiryTimestamp(), true));
            if (donor != null) {
                // The update is refused unless that root is still retained.
                leases.put(donor.getKey(), donor.getValue());
            }
            commitUpdate(state, new LeaseUpdate(leases, List.of(), Map.of(), writer.getWrittenBlobs()));
        }
    }

    /**
     * Returns whether a primary has dropped the snapshot: the last base that has it is followed by one of the same incarnation. A successor
     * of release 0.2.0 lacks snapshots that nobody has dropped. Once the bases that have it have expired, it counts as the standby's own.
     */
    private boolean wasDropped(String leaseName) {
        return isDroppedByName.computeIfAbsent(leaseName, _ -> {
            long timestamp = Long.parseLong(leaseName.split("/", 3)[1]);
            long firstNumber = archive.findBase(timestamp).number();
            Map<Long, Boolean> hasLeaseByHash = new HashMap<>(Map.of(0L, false));
            Base lastHolder = null;
            Base successor = null;
            for (long number : Iterables.filter(archive.listBaseNumbers(), listed -> listed >= firstNumber)) {
                Base base = archive.getBases().findIntactObject(number).orElse(null);
                if (base == null) {
                    continue;
                }
                if (hasLeaseByHash.computeIfAbsent(
                        base.namedSnapshotHash(),
                        _ -> RestorePoint.readLeases(archive, base)
                                .findLeases(leaseName)
                                .containsKey(leaseName))) {
                    lastHolder = base;
                    successor = null;
                } else if (lastHolder == null && base.timestamp() > timestamp + MAX_EXPORT_DURATION.toMillis()) {
                    break;
                } else if (successor == null) {
                    successor = base;
                }
            }
            return lastHolder != null
                    && successor != null
                    && readIncarnationId(lastHolder) == readIncarnationId(successor);
        });
    }

    /** A cluster that release 0.2.0 has promoted since {@code base} may lack its snapshots. */
    private boolean isOfRunningPrimary(Base base) {
        LogSegment last = archive.getSegments().findLastObject().orElseThrow();
        return last.kind() == LogSegment.Kind.RECORDS && last.incarnationId() == readIncarnationId(base);
    }

    private long readIncarnationId(Base base) {
        return archive.getSegments().readObject(base.segmentNumber()).incarnationId();
    }

    /** Returns the root of the copy, which shares the blobs in {@code existingIds}. */
    private BlobId copyBundle(BaseBlobs blobs, BlobId root, Map<BlobId, BlobId> existingIds, BundleWriter writer) {
        BlobBundle source = blobs.readBundle(root);
        Map<BlobId, BlobId> storedIds = new TreeMap<>(Maps.filterKeys(existingIds, source.storedIds()::containsKey));
        Map<BlobId, BlobId> originalIds = ImmutableBiMap.copyOf(
                        Maps.filterKeys(source.storedIds(), id -> !existingIds.containsKey(id)))
                .inverse();
        Pipeline<Map.Entry<BlobId, BlobId>> writes = new Pipeline<>(
                cluster.getThreads(), MAX_PARALLEL_WRITE_COUNT, ids -> storedIds.put(ids.getKey(), ids.getValue()));
        blobs.readBlobs(
                originalIds.keySet(),
                blob -> writes.submitTask(
                        1,
                        () -> writer.writeBlob(blob.data())
                                .thenApply(copy -> Map.entry(requireNonNull(originalIds.get(blob.id())), copy))));
        writes.awaitTasks();
        return writer.writeBundle(new BlobBundle(source.content(), storedIds));
    }

    private void commitUpdate(ClusterState state, LeaseUpdate update) {
        if (!cluster.callLeader(
                ArchiveProtocol.IMPORT_LEASES,
                new Command.ImportLeases(state.history().incarnationId(), state.namedSnapshotHash(), update))) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the standby's leases changed during the import of a snapshot");
        }
    }
}
