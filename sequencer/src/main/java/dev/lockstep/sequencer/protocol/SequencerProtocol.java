package dev.lockstep.sequencer.protocol;

import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.BarrierTimestamp;
import dev.lockstep.sequencer.CatalogUpdate;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.HistoryPosition;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.ProducerList;
import dev.lockstep.sequencer.RemovedTables;
import dev.lockstep.sequencer.StartPosition;
import dev.lockstep.sequencer.StrictTimestamp;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.transport.rpc.Tag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages between clients and sequencers. Only the leader answers requests, except {@link #FIND_LEADER}; the other
 * members stay silent, and every request is idempotent.
 */
public final class SequencerProtocol {
    /**
     * Looks for the leader, which answers no other request of a node before it has checked this one.
     *
     * @param blobUptimeMillis the creation uptime of a log node's newest blob; null for other nodes
     * @param firstTimestamp that of the cluster to which the node's state belongs, or 0 if it has none
     */
    public record LeaderProbe(
            HistoryPosition position,
            @Nullable Long blobUptimeMillis,
            long firstTimestamp,
            StartPosition storedPosition) {}

    /** The version of the cluster's history that the sender knows. */
    public record HistoryVersion(long version) {}

    /** The end of the leader's log, with the history only if the requester's is outdated. */
    public record LogEnd(
            long timestamp, long uptimeMillis, @Nullable ClusterHistory history) {}

    /**
     * A strict timestamp, and what the leader knows at it.
     *
     * @param wallMillis the median of the sequencers' clocks, or 0 if the leader has not heard from a majority recently
     * @param sealedTimestamp the newest timestamp of the default pool that some gateway has been allowed to publish
     * @param importAgeMillis the time since a standby's last import, or null if this leader has seen none; 0 in a primary
     */
    public record StrictResponse(
            StrictTimestamp strict,
            LogEnd logEnd,
            long wallMillis,
            long sealedTimestamp,
            boolean awaitsArchive,
            @Nullable Long importAgeMillis) {}

    /** Whether the answering member leads in {@code term}, and the current addresses of the group. */
    public record LeaderStatus(boolean isLeader, int term, List<Address> members) {}

    /** Announces a node, which knows version {@code logViewVersion} of the log membership. */
    public record Heartbeat(
            NodeDescriptor descriptor,
            long incarnation,
            long logViewVersion,
            long historyVersion,
            Map<String, String> attributes) {}

    /** Carries the log view only if the node's is outdated. The next heartbeat is due in {@code intervalMillis}.
     * Requests may be collected for {@code batchMillis}. */
    public record HeartbeatResponse(
            @Nullable LogView logView, LogEnd logEnd, long intervalMillis, long batchMillis, List<Address> members) {}

    /** Tells a member that the sender reaches it. The next such message is due in {@code intervalMillis}. */
    public record Presence(long intervalMillis) {}

    /** One outcome for each entry of a submission. */
    public record SubmissionResponse(List<EntryOutcome> outcomes, long historyEpochId) {}

    /** Asks for the catalog changes after {@code knownVersion}. */
    public record CatalogRequest(long knownVersion) {}

    /** Asks for the newest catalog version that was committed at or before {@code timestamp}. */
    public record CatalogVersionRequest(long timestamp) {}

    /** Asks for the tables that were dropped after {@code afterTimestamp}. */
    public record RemovedTablesRequest(long afterTimestamp) {}

    /** Identifies one client's pause of all input. */
    public record InputPause(long pauseId) {}

    /** The timestamp at which a catalog change took effect, or null if it was refused. */
    public record CatalogChangeResponse(@Nullable Long timestamp, long historyEpochId) {}

    /** Asks for a producer's entries that overlap an inclusive range of sequence numbers. */
    public record ProducerRequest(String producer, long fromSequence, long toSequence) {}

    /** Selects the producers whose ids start with {@code prefix}. */
    public record ProducerPrefix(String prefix) {}

    /** Whether a command took effect. */
    public record CommandResponse(boolean isApplied) {}

    /** Whether a draining log node may be stopped. */
    public record DrainResponse(boolean isDrained) {}

    /** Asks for the records that follow {@code afterTimestamp}. */
    public record FetchRequest(long afterTimestamp, int maxCount) {}

    /** The input that the leader is committing. The record may have other entries, or never be committed. */
    public record Proposal(long timestamp, long previousTimestamp, List<InputEntry> entries) {}

    /** Asks a gateway to submit its input, because a timestamp is due. It may hold later input for {@code maxHoldMillis}. */
    public record BatchRequest(long maxHoldMillis) {}

    /**
     * Follows the submission of a gateway's batch.
     *
     * @param isResponse whether a {@link BatchRequest} has closed the batch
     * @param expectsRequest whether the leader should request another batch before its next timestamp
     */
    public record BatchEnd(boolean isResponse, boolean expectsRequest) {}

    /** Consecutive records. */
    public record FetchResponse(List<TimestampRecord> records) {}

    /** The garbage fence of the cluster whose log began at {@code firstTimestamp}, which is 0 until it has begun.
     * The {@code leases} are all those committed at {@code leasesUptimeMillis}.
     * Checkpoints cover the input from before {@code replayFloorUptimeMillis}.
     */
    public record FenceResponse(
            long firstTimestamp,
            long uptimeMillis,
            List<Lease> leases,
            long leasesUptimeMillis,
            long replayFloorUptimeMillis,
            @Tag(440) long coldOwnerId,
            @Tag(660) @Nullable String coldClaim) {}

    /**
     * The newest timestamp that the sender has completed, and the newest whose successor it is ready for.
     *
     * @param meanStepMicros the recent mean duration of its steps, including their exchanges
     */
    public record Progress(long completedTimestamp, long readyTimestamp, long meanStepMicros) {
        public static final Progress INITIAL = new Progress(0, 0, 0);

        public Progress merge(Progress other) {
            return new Progress(
                    Math.max(completedTimestamp, other.completedTimestamp),
                    Math.max(readyTimestamp, other.readyTimestamp),
                    other.readyTimestamp > readyTimestamp ? other.meanStepMicros : meanStepMicros);
        }
    }

    public static final RpcType<LeaderProbe, LeaderStatus> FIND_LEADER =
            RpcType.of(200, Lane.LIVE, LeaderProbe.class, LeaderStatus.class);
    public static final RpcType<Heartbeat, HeartbeatResponse> HEARTBEAT =
            RpcType.of(201, Lane.LIVE, Heartbeat.class, HeartbeatResponse.class);
    public static final RpcType<Submission, SubmissionResponse> SUBMIT =
            RpcType.of(202, Lane.LIVE, Submission.class, SubmissionResponse.class);
    public static final RpcType<CatalogChange, CatalogChangeResponse> CHANGE_CATALOG =
            RpcType.of(203, Lane.LIVE, CatalogChange.class, CatalogChangeResponse.class);
    public static final RpcType<CatalogRequest, CatalogUpdate> GET_CATALOG =
            RpcType.of(204, Lane.LIVE, CatalogRequest.class, CatalogUpdate.class);
    public static final RpcType<CatalogVersionRequest, Long> GET_CATALOG_VERSION =
            RpcType.of(244, Lane.LIVE, CatalogVersionRequest.class, Long.class);
    public static final RpcType<Empty, Long> GET_RETAINED_CATALOG_BYTES =
            RpcType.of(243, Lane.LIVE, Empty.class, Long.class);
    public static final RpcType<RemovedTablesRequest, RemovedTables> GET_REMOVED_TABLES =
            RpcType.of(240, Lane.LIVE, RemovedTablesRequest.class, RemovedTables.class);
    public static final RpcType<InputPause, Empty> PAUSE_INPUT =
            RpcType.of(241, Lane.LIVE, InputPause.class, Empty.class);
    public static final MessageType<InputPause> RESUME_INPUT = MessageType.of(242, Lane.LIVE, InputPause.class);
    public static final RpcType<HistoryVersion, StrictResponse> GET_STRICT_TIMESTAMP =
            RpcType.of(205, Lane.LIVE, HistoryVersion.class, StrictResponse.class);
    public static final RpcType<ProducerRequest, ProducerHistory> GET_PRODUCER =
            RpcType.of(206, Lane.LIVE, ProducerRequest.class, ProducerHistory.class);
    public static final RpcType<FetchRequest, FetchResponse> FETCH_RECORDS =
            RpcType.of(207, Lane.LIVE, FetchRequest.class, FetchResponse.class);
    public static final RpcType<Empty, FenceResponse> GET_GARBAGE_FENCE =
            RpcType.of(208, Lane.BULK, Empty.class, FenceResponse.class);
    public static final RpcType<Empty, ClusterStatus> GET_STATUS =
            RpcType.of(209, Lane.LIVE, Empty.class, ClusterStatus.class);
    public static final RpcType<Address, Empty> RETIRE_NODE = RpcType.of(211, Lane.LIVE, Address.class, Empty.class);
    public static final RpcType<Address, DrainResponse> DRAIN_LOG_NODE =
            RpcType.of(210, Lane.LIVE, Address.class, DrainResponse.class);
    public static final RpcType<Command.OpenProducerEpoch, ProducerHistory> OPEN_PRODUCER_EPOCH =
            RpcType.of(260, Lane.LIVE, Command.OpenProducerEpoch.class, ProducerHistory.class);
    public static final RpcType<Command.MatchSequences, CommandResponse> MATCH_SEQUENCES =
            RpcType.of(261, Lane.LIVE, Command.MatchSequences.class, CommandResponse.class);
    public static final RpcType<Command.EndProducerEpoch, CommandResponse> END_PRODUCER_EPOCH =
            RpcType.of(262, Lane.LIVE, Command.EndProducerEpoch.class, CommandResponse.class);
    public static final RpcType<ProducerPrefix, CommandResponse> RETIRE_PRODUCERS =
            RpcType.of(231, Lane.LIVE, ProducerPrefix.class, CommandResponse.class);
    public static final RpcType<ProducerPrefix, ProducerList> LIST_PRODUCERS =
            RpcType.of(232, Lane.BULK, ProducerPrefix.class, ProducerList.class);

    public static final RpcType<LeaseService.WriterRequest, LeaseService.WriterGrant> OPEN_WRITER =
            RpcType.of(280, Lane.LIVE, LeaseService.WriterRequest.class, LeaseService.WriterGrant.class);
    public static final RpcType<LeaseService.WriterRelease, Boolean> RELEASE_BLOBS =
            RpcType.of(281, Lane.LIVE, LeaseService.WriterRelease.class, Boolean.class);
    public static final RpcType<LeaseUpdate, Boolean> UPDATE_LEASES =
            RpcType.of(282, Lane.LIVE, LeaseUpdate.class, Boolean.class);

    /** The leases whose names start with a prefix. */
    public record LeaseList(Map<String, Lease> leasesByName) {}

    public static final RpcType<String, LeaseList> LIST_LEASES =
            RpcType.of(860, Lane.LIVE, String.class, LeaseList.class);

    /** Renews the sender's lease on {@link #RECORD} messages. Sent to every member, so that a new leader knows it. */
    public static final MessageType<Progress> FOLLOW_RECORDS = MessageType.of(220, Lane.LIVE, Progress.class);

    public static final MessageType<Progress> PROGRESS = MessageType.of(221, Lane.LIVE, Progress.class);
    public static final MessageType<Presence> PRESENCE = MessageType.of(223, Lane.LIVE, Presence.class);
    public static final MessageType<TimestampRecord> RECORD = MessageType.of(222, Lane.LIVE, TimestampRecord.class);
    public static final MessageType<Proposal> PROPOSAL = MessageType.of(661, Lane.LIVE, Proposal.class);
    public static final MessageType<BatchRequest> BATCH_REQUEST = MessageType.of(662, Lane.LIVE, BatchRequest.class);
    public static final MessageType<BatchEnd> BATCH_END = MessageType.of(663, Lane.LIVE, BatchEnd.class);

    /** The interval at which a follower of the records renews its lease. */
    public static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofMillis(500);

    public static final RpcType<Empty, Empty> CONFIRM_PRIMARY = RpcType.of(910, Lane.LIVE, Empty.class, Empty.class);

    /** The request is a pool's name. */
    public static final RpcType<String, Long> GET_IMPORTED_STEP = RpcType.of(911, Lane.LIVE, String.class, Long.class);

    /** The request is a catalog version. */
    public static final RpcType<Long, BarrierTimestamp> GET_BARRIER =
            RpcType.of(622, Lane.LIVE, Long.class, BarrierTimestamp.class);

    public static final RpcType<Command.UpdateLeasesAtVersion, Boolean> UPDATE_LEASES_AT_VERSION =
            RpcType.of(714, Lane.LIVE, Command.UpdateLeasesAtVersion.class, Boolean.class);

    private SequencerProtocol() {}
}
