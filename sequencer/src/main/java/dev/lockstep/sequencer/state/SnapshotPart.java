package dev.lockstep.sequencer.state;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.RemovedCatalogEntry;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One chunk of a Raft snapshot. Its encoding is part of the sequencers' file format. */
sealed interface SnapshotPart {
    StoredCodec<SnapshotPart> CODEC = StoredCodec.of(SnapshotPart.class);

    /** The first chunk: everything that is small. */
    record Summary(
            long firstTimestamp,
            long latestTimestamp,
            long truncatedTimestamp,
            long uptimeMillis,
            long admissionFenceMillis,
            long requiredCatalogVersion,
            LogView logView,
            StoredWorkerState workerState,
            Set<BlobId> releasedBlobs,
            Map<Long, SessionTable.Session> sessions)
            implements SnapshotPart {}

    /** Since file format version 8, {@code liveBlobs} is empty. */
    record StoredWorkerState(long version, byte[] value, long replayFloorTimestamp, List<BlobId> liveBlobs) {}

    @Tag(160)
    record Leases(LeaseTable.Snapshot table) implements SnapshotPart {}

    record CatalogVersion(long requestId, StoredCatalog catalog) implements SnapshotPart {}

    /** A part of the {@link CatalogHistory}. Its versions are already applied to the entries. */
    @Tag(30)
    record CatalogPage(
            List<CatalogVersion> versions,
            Map<String, byte[]> entries,
            List<RemovedCatalogEntry> removedTables,
            @Tag(4) @Nullable List<RemovedCatalogEntry> removedViews)
            implements SnapshotPart {
        CatalogPage(
                List<CatalogVersion> versions, Map<String, byte[]> entries, List<RemovedCatalogEntry> removedTables) {
            this(versions, entries, removedTables, null);
        }
    }

    @Tag(40)
    record NodePage(List<KnownNode> nodes) implements SnapshotPart {}

    record RecordPage(List<RecordLog.StoredRecord> records) implements SnapshotPart {}

    record ProducerPage(List<ProducerTable.StoredProducer> producers) implements SnapshotPart {}

    /** The producer ids and the streams whose entries are refused. */
    @Tag(20)
    record ProducerFences(
            List<String> retiredPrefixes,
            long[] streamIds,
            @Tag(660) boolean reservesConnectorIds) implements SnapshotPart {}

    /** See {@link LegacyFences}. The producers are in the order of their eviction. */
    @Tag(50)
    record RequestFencePage(
            Map<String, LegacyFences.RequestFence> fencesByProducer,
            Map<String, LegacyFences.RequestFence> fencesByUser)
            implements SnapshotPart {}

    /** See {@link LegacyFences}. The producers are in the order of their eviction. */
    @Tag(57)
    record GapFencePage(Map<String, LegacyFences.GapFence> fencesByProducer, long evictedTimestamp)
            implements SnapshotPart {}

    @Tag(21)
    record History(ClusterHistory history) implements SnapshotPart {}

    @Tag(60)
    record Seal(Command.UpdateOutputSeal lastUpdate) implements SnapshotPart {}

    /** Supersedes the default pool's state in the summary, and the {@link Seal} of older snapshots. */
    @Tag(250)
    record PoolPage(Map<String, PoolRegisters.Register> registers) implements SnapshotPart {}

    /** See {@link ArchiveState}. */
    @Tag(330)
    record Archive(
            List<LogExcerpt.Retirement> retirements,
            long transferId,
            List<byte[]> stagedChunks,
            @Nullable Long synchronousAfterTimestamp)
            implements SnapshotPart {}

    /** See {@link dev.lockstep.sequencer.state.ExternalStorage}. */
    @Tag(660)
    record Storage(ExternalStorage storage) implements SnapshotPart {}
}
