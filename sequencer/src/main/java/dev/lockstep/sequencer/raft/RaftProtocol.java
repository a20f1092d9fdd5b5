package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.DirectoryOrigin;
import dev.lockstep.sequencer.Lineage;
import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.RpcType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between sequencers: MicroRaft's, in an envelope, and the restart gate's probe. */
final class RaftProtocol {
    /** What every message says about the sender's group; see {@link GroupIdentity}. */
    record GroupState(Roster roster, Lineage lineage, long closedVersion, DirectoryOrigin origin) {}

    /** A Raft message together with what every member tells the others about itself. */
    record Envelope(
            GroupState group,
            int term,
            long lastLogIndex,
            long wallMillis,
            long syncMillis,
            int reachableNodeCount,
            Body body) {}

    sealed interface Body {}

    /** MicroRaft's sequence numbers for quorum reads and for flow control, which a response echoes. */
    record Round(long queryNumber, long flowControlNumber) {}

    record Append(LogPosition previous, long commitIndex, List<Entry> entries, Round round) implements Body {}

    record AppendSuccess(long lastLogIndex, Round round) implements Body {}

    record AppendFailure(long expectedNextIndex, Round round) implements Body {}

    /** Announces a snapshot, or carries one of its chunks. */
    record Install(
            LogPosition position,
            int chunkCount,
            int chunkIndex,
            @Nullable SnapshotPage chunk,
            List<Member> holders,
            Round round)
            implements Body {}

    record ChunkRequest(long snapshotIndex, int chunkIndex, Round round) implements Body {}

    record Candidacy(boolean isPreVote, boolean isSticky, LogPosition position) implements Body {}

    record Ballot(boolean isPreVote, boolean isGranted) implements Body {}

    /** Asks a member whose log ends at {@code position} to take over from the sender. */
    record Transfer(LogPosition position) implements Body {}

    /** Tells the leader that the response to its append waits for an fsync. It acknowledges neither an entry nor a quorum read. */
    record SyncNotice() implements Body {}

    /** A member's durable state. It {@code isStarting} until its log has reached its floor. */
    record ProbeResponse(GroupState group, int term, LogPosition position, boolean isRebuilding, boolean isStarting) {}

    static final MessageType<Envelope> ENVELOPE = MessageType.of(250, Lane.LIVE, Envelope.class);
    static final RpcType<GroupState, ProbeResponse> PROBE =
            RpcType.of(251, Lane.LIVE, GroupState.class, ProbeResponse.class);

    /** Answers an envelope of a process that has been replaced, or that has another history. */
    static final MessageType<GroupState> REJECTION = MessageType.of(252, Lane.LIVE, GroupState.class);

    private RaftProtocol() {}
}
