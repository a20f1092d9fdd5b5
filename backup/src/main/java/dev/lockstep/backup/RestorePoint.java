package dev.lockstep.backup;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.PackIndex;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.CatalogUpdate;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.LogSummary;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sequencers' state at one archived timestamp, and the packs that it needs. It is computed from the archive alone. */
public final class RestorePoint {
    /** The seal of a timestamp, and any failure at it, is normally in the next segment at the latest. */
    private static final int MAX_LOOKAHEAD_COUNT = 120;

    private final Archive archive;
    private final Base base;
    private final SequencerState state = new SequencerState();
    private final List<String> inputPacks = new ArrayList<>();

    private RestorePoint(Archive archive, Base base) {
        this.archive = archive;
        this.base = base;
        archive.checkLink(base, archive.getSegments().readObject(base.segmentNumber()));
        state.applyCommand(new Command.BeginStandby(0, 0, Standby.RESTORING));
        state.applyCommand(new Command.ImportSnapshot(0, 0, archive.readSnapshot(base), state.getLogSummary()));
    }

    /** Returns the last timestamp that is not after {@code requestedTimestamp}, or with null the newest that can be restored. */
    public static RestorePoint read(Archive archive, @Nullable Long requestedTimestamp) {
        long timestamp = Objects.requireNonNullElse(requestedTimestamp, Long.MAX_VALUE);
        Base base = archive.findBase(timestamp);
        if (timestamp < base.timestamp()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "timestamp=%d precedes the oldest restorable timestamp of %s, %d",
                    timestamp,
                    archive,
                    base.timestamp());
        }
        long lastNumber = archive.findLastSegmentNumber(base);
        LogSegment target = archive.findSegmentBeforeGap(base, timestamp, lastNumber);
        if (requestedTimestamp != null && timestamp > target.endTimestamp()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "timestamp=%d is %s %s; the last restorable timestamp before it is %d",
                    timestamp,
                    target.number() == archive.getSegments().findLastNumber() ? "beyond the end of" : "in a gap of",
                    archive,
                    target.endTimestamp());
        }
        RestorePoint point = new RestorePoint(archive, base);
        point.replayLog(Math.min(timestamp, target.endTimestamp()), target, lastNumber);
        return point;
    }

    static LeaseTable readLeases(Archive archive, Base base) {
        return new RestorePoint(archive, base).state.getLeases();
    }

    /** Reads the snapshot of {@code base}, and returns the oldest segment whose input its restore needs. */
    static long findFirstSegmentNumber(Archive archive, Base base) {
        return new RestorePoint(archive, base).findFirstSegmentNumber();
    }

    public long getTimestamp() {
        return state.getLatestTimestamp();
    }

    /** Returns the pools other than the default one that have views. */
    public List<String> listPools() {
        return state.getPools().stream()
                .filter(pool ->
                        !Pools.isDefault(pool) && state.getCatalogs().hasEntry(CatalogDifference.POOL_PREFIX + pool))
                .toList();
    }

    public Catalog decodeCatalog() {
        return decodeCatalog(state.getCatalogs().getUpdate(0));
    }

    static Catalog decodeCatalog(CatalogUpdate wholeCatalog) {
        Catalog catalog = Catalog.EMPTY;
        for (StoredCatalog difference : wholeCatalog.differences()) {
            catalog = CatalogCodec.applyDifference(catalog, difference.bytes());
        }
        return catalog;
    }

    Archive getArchive() {
        return archive;
    }

    boolean hasClusterId(long clusterId) {
        return base.clusterId() == clusterId;
    }

    /** Returns whether {@code timestamp} of a cluster with {@code history} is this point. */
    boolean isReachedBy(ClusterHistory history, long timestamp) {
        return timestamp == getTimestamp()
                && history.containsCursor(state.getHistory().createCursor(timestamp));
    }

    /** Returns the default pool's newest seal up to this point. */
    OutputSeal getSeal() {
        return StoredTopology.fromState(Pools.DEFAULT, state.getWorkerState())
                .topology()
                .getSeal()
                .advanceTo(OutputSeal.decode(state.getOutputSeal(Pools.DEFAULT)));
    }

    /** Copies the blobs to a cluster that has no state, and then installs the state atomically. */
    void installIn(ClusterConnection cluster) {
        cluster.reserveUptime(state.getUptimeMillis());
        BlobRanges historyBlobs = state.getLeases().getLeasedBlobs();
        Set<BlobId> missingInput = listInputBlobs();
        cluster.uploadPacks(
                archive,
                base.statePacks().stream().map(PackIndex::name).toList(),
                blob -> Optional.of(
                        missingInput.remove(blob)
                                ? BlobKind.INPUT
                                : blob.hasWriter() && historyBlobs.contains(blob)
                                        ? BlobKind.HISTORY
                                        : BlobKind.CHECKPOINT));
        cluster.uploadPacks(
                archive, inputPacks, blob -> Optional.of(BlobKind.INPUT).filter(_ -> missingInput.remove(blob)));
        checkState(missingInput.isEmpty(), "%s lacks blobCount=%s of the input", archive, missingInput.size());

        state.getLeases().markSnapshotsMirrored();
        List<byte[]> chunks = state.takeSnapshot();
        long transferId = cluster.createRandom().nextLong();
        for (int index = 0; index < chunks.size(); ) {
            List<byte[]> page = ArchiveProtocol.selectPage(chunks, index);
            LogSummary summary = index + page.size() == chunks.size() ? state.getLogSummary() : null;
            Command.ImportSnapshot command = new Command.ImportSnapshot(transferId, index, page, summary);
            cluster.repeatUntilAvailable(() -> cluster.callLeader(ArchiveProtocol.IMPORT_SNAPSHOT, command));
            index += page.size();
        }
    }

    private void replayLog(long timestamp, LogSegment target, long lastNumber) {
        PoolHistory pools = new PoolHistory(timestamp);
        archive.readSegments(base, findFirstSegmentNumber(), target.number(), segment -> {
            inputPacks.addAll(segment.inputPacks());
            pools.addExcerpt(segment.excerpt());
            if (segment.endTimestamp() > base.timestamp()) {
                checkState(state.applyCommand(segment.excerpt().createImport(getTimestamp(), timestamp)));
            }
        });
        for (LogSegment segment = target;
                segment.number() < Math.min(lastNumber, target.number() + MAX_LOOKAHEAD_COUNT)
                        && !hasSeal(segment, getTimestamp()); ) {
            LogSegment next = archive.getSegments().readObject(segment.number() + 1);
            archive.checkLink(segment, next);
            pools.addExcerpt(next.excerpt());
            segment = next;
        }
        pools.resetPools(state);
    }

    /** After a promotion, release 0.2.0 wrote bases whose input begins before their first segment. */
    private long findFirstSegmentNumber() {
        LogSegment first = archive.getSegments().readObject(base.firstSegmentNumber());
        Set<BlobId> storedBlobs = base.statePacks().stream()
                .flatMap(pack -> pack.blobs().stream())
                .collect(Collectors.toSet());
        for (long timestamp = state.getTruncatedTimestamp(); timestamp < first.startTimestamp(); ) {
            for (TimestampRecord record : state.readRecords(timestamp, Integer.MAX_VALUE)) {
                timestamp = record.timestamp();
                if (!record.entries().stream()
                        .flatMap(entry -> entry.chunks().stream())
                        .allMatch(chunk -> storedBlobs.contains(chunk.blob()))) {
                    while (timestamp <= first.startTimestamp()) {
                        first = archive.getSegments().readObject(first.number() - 1);
                    }
                }
            }
        }
        return first.number();
    }

    private static boolean hasSeal(LogSegment segment, long timestamp) {
        return segment.excerpt().seals().stream()
                .anyMatch(seal -> Pools.isDefault(seal.pool()) && seal.timestamp() >= timestamp);
    }

    private Set<BlobId> listInputBlobs() {
        Set<BlobId> blobs = new HashSet<>();
        for (long timestamp = state.getTruncatedTimestamp(); timestamp < getTimestamp(); ) {
            LogExcerpt excerpt = state.exportRecords(timestamp, false);
            blobs.addAll(excerpt.listInputBlobs());
            timestamp = excerpt.records().getLast().getTimestamp();
        }
        return blobs;
    }
}
