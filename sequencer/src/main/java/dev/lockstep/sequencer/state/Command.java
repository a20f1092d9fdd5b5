package dev.lockstep.sequencer.state;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the Raft log. Its encoding is part of the sequencers' file format. */
public sealed interface Command {
    StoredCodec<Command> CODEC = StoredCodec.of(Command.class);

    /**
     * Creates the next timestamp record, at {@code timestamp} or just after the previous record.
     *
     * @param elapsedMillis the leader's monotonic time since its previous timestamp; null before file format version 6
     * @param catchUpMillis see {@link dev.lockstep.sequencer.TimestampRecord}
     */
    record CommitTimestamp(
            long timestamp,
            List<Submission> submissions,
            @Nullable CatalogChange catalogChange,
            boolean checkpoint,
            long retentionMillis,
            @Tag(6) byte[] control,
            @Tag(7) @Nullable Long elapsedMillis,
            @Tag(8) long catchUpMillis,
            @Tag(250) List<PoolStep> poolSteps)
            implements Command {
        /** Creates a timestamp that only the default pool computes. */
        public CommitTimestamp(
                long timestamp,
                List<Submission> submissions,
                @Nullable CatalogChange catalogChange,
                boolean checkpoint,
                long retentionMillis,
                byte[] control,
                @Nullable Long elapsedMillis,
                long catchUpMillis) {
            this(
                    timestamp,
                    submissions,
                    catalogChange,
                    checkpoint,
                    retentionMillis,
                    control,
                    elapsedMillis,
                    catchUpMillis,
                    List.of());
        }
    }

    /**
     * Replaces the default pool's register if it has {@code expectedVersion} and {@code leaseUpdate} applies. Before file format version 8,
     * {@code leaseUpdate} is null and the lists change the {@link LegacyBlobList}; they are empty since. Only older logs have it.
     */
    record UpdateWorkerState(
            long expectedVersion,
            byte[] value,
            long replayFloorTimestamp,
            List<BlobId> addedBlobs,
            List<BlobId> removedBlobs,
            @Tag(160) @Nullable LeaseUpdate leaseUpdate)
            implements Command {}

    /** See {@link LeaseTable#applyUpdate}. */
    @Tag(160)
    record UpdateLeases(LeaseUpdate update) implements Command {}

    /** Like {@link UpdateLeases}, if the newest catalog has {@code catalogVersion}. */
    @Tag(664)
    record UpdateLeasesAtVersion(
            long catalogVersion,
            LeaseUpdate update,
            @Tag(910) boolean requiresPrimary) implements Command {}

    /** See {@link LeaseTable#openWriter}. */
    @Tag(161)
    record OpenWriter(LeaseService.WriterRequest request) implements Command {}

    /** See {@link LegacyBlobList#releaseBlobs}. Only older logs have it. */
    @Tag(41)
    record ReleaseBlobs(List<BlobId> blobs) implements Command {}

    /** Replaces the log nodes' membership if {@code view} is the next version. */
    record UpdateLogView(LogView view) implements Command {}

    /** Changes the list of the nodes that have joined. */
    @Tag(40)
    record UpdateNodes(List<KnownNode> changed, List<Address> removed) implements Command {}

    /** Refuses all further entries of a stream, unless its producer has applied {@code sequence}. Only older logs have it. */
    @Tag(20)
    record FenceStream(String producer, long streamId, long sequence) implements Command {}

    /** Deletes the producers whose ids start with {@code prefix}, if there are any, and refuses such ids from then on. */
    @Tag(21)
    record RetireProducers(String prefix) implements Command {}

    /** See {@link ProducerTable#fenceSequence}. Only older logs have it. */
    @Tag(50)
    record FenceSequence(String producer, long streamId, long sequence) implements Command {}

    /** See {@link ProducerTable#fenceRequests}. Only older logs have it. */
    @Tag(51)
    record FenceRequests(String producer, long sequence, long catalogVersion) implements Command {}

    /** See {@link ProducerTable#fenceGap}. Only older logs have it. */
    @Tag(57)
    record FenceGap(String producer, long sequence) implements Command {}

    /**
     * Replaces the producer's newest epoch if that has {@code expectedEpochId}. A delayed copy of the command therefore neither
     * reopens its own epoch nor fences a later one.
     *
     * @param firstSequence at most one above the producer's last sequence number; null for exactly that
     */
    @Tag(100)
    record OpenProducerEpoch(
            String producer,
            long epochId,
            long expectedEpochId,
            @Nullable Long firstSequence) implements Command {}

    /** Records that an epoch has repeated the applied transactions in {@code range}. */
    @Tag(101)
    record MatchSequences(String producer, long epochId, ProducerEpoch.SequenceRange range) implements Command {}

    /** Ends an epoch, unless {@code requiresUnapplied} and the producer has applied the refused sequence number. */
    @Tag(102)
    record EndProducerEpoch(String producer, long epochId, ProducerEpoch.End end, boolean requiresUnapplied)
            implements Command {}

    /** Begins an epoch of the cluster's history, at an uptime of at least {@code minUptimeMillis}. */
    @Tag(22)
    record BeginEpoch(
            long epochId, long minUptimeMillis, @Tag(130) boolean beginsIncarnation) implements Command {}

    /** Replaces the seal of the default pool's output, which is opaque to the sequencers, if {@code timestamp} is later than its own. Only older logs have it. */
    @Tag(60)
    record UpdateOutputSeal(long timestamp, byte[] value) implements Command {}

    /** Like {@link UpdateWorkerState}, for any pool. */
    @Tag(250)
    record UpdatePoolState(String pool, WorkerState next, LeaseUpdate leaseUpdate) implements Command {}

    /** Like {@link UpdateOutputSeal}, for any pool. */
    @Tag(251)
    record UpdatePoolSeal(String pool, long timestamp, byte[] value) implements Command {}

    /** Sets the lease {@code name} to the input after {@code timestamp}, or to as much of it as is still retained. */
    @Tag(330)
    record RetainInput(String name, long timestamp) implements Command {}

    /**
     * Makes a new cluster, or a primary of {@code expectedIncarnationId}, a standby.
     *
     * @param archivedSnapshotHash unless null, the {@link LeaseTable#hashSnapshots} of the archive, which the primary's must equal
     */
    @Tag(331)
    record BeginStandby(
            long expectedIncarnationId,
            long incarnationId,
            Standby standby,
            @Tag(660) @Nullable Long archivedSnapshotHash)
            implements Command {
        public BeginStandby(long expectedIncarnationId, long incarnationId, Standby standby) {
            this(expectedIncarnationId, incarnationId, standby, null);
        }
    }

    /** Changes the named snapshots of a standby of {@code incarnationId}, if they have {@code expectedSnapshotHash}. */
    @Tag(662)
    record ImportLeases(long incarnationId, long expectedSnapshotHash, LeaseUpdate update) implements Command {}

    /**
     * Stages chunks of another cluster's snapshot in a standby that has no timestamp.
     *
     * @param summary non-null with the last chunks, which install the snapshot except for its nodes
     */
    @Tag(332)
    record ImportSnapshot(
            long transferId,
            int firstIndex,
            List<byte[]> chunks,
            @Nullable LogSummary summary) implements Command {}

    /** Appends another cluster's records to a standby's log, if that ends at {@code previousTimestamp}. */
    @Tag(333)
    record ImportRecords(
            long previousTimestamp,
            List<LogExcerpt.LoggedRecord> records,
            List<LogExcerpt.Retirement> retirements,
            ClusterHistory history,
            long retentionMillis)
            implements Command {}

    /**
     * Makes a standby of {@code incarnationId} whose log ends at {@code previousTimestamp} a primary. The catalog change of
     * {@code first} invalidates all earlier input, so that no write that the standby has refused can apply.
     */
    @Tag(334)
    record Promote(long incarnationId, long previousTimestamp, CommitTimestamp first) implements Command {}

    /** Replaces a standby's register of {@code pool} if it has {@code expectedVersion}. The version may grow by any amount. */
    @Tag(335)
    record ImportPoolState(String pool, long expectedVersion, WorkerState next) implements Command {}

    /** Raises a standby's uptime before it stores imported blobs, because a log node with a newer blob counts as foreign. */
    @Tag(336)
    record ReserveUptime(long uptimeMillis) implements Command {}

    /** See {@link dev.lockstep.sequencer.leader.ArchiveBarrier}. */
    @Tag(337)
    record SetSynchronous(boolean isSynchronous) implements Command {}

    /**
     * Replaces the binding of the continuous archive if it is {@code expected}.
     *
     * @param abandonsArchive whether the operator has given up the expected archive, which the synchronous mode requires
     */
    @Tag(660)
    record BindArchive(@Nullable ArchiveBinding expected, ArchiveBinding next, boolean abandonsArchive, long nextToken)
            implements Command {}

    /** Sets the name of the claim by which log nodes recognize the cluster's cold storage, unless there is one. */
    @Tag(661)
    record RegisterColdClaim(String fileName) implements Command {}

    /** Lets connectors create producer ids although the users have the maximum. */
    @Tag(663)
    record ReserveConnectorIds() implements Command {}
}
