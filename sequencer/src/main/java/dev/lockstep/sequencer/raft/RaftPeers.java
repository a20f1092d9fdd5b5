package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftProtocol.Append;
import dev.lockstep.sequencer.raft.RaftProtocol.AppendFailure;
import dev.lockstep.sequencer.raft.RaftProtocol.Ballot;
import dev.lockstep.sequencer.raft.RaftProtocol.Body;
import dev.lockstep.sequencer.raft.RaftProtocol.Candidacy;
import dev.lockstep.sequencer.raft.RaftProtocol.Envelope;
import dev.lockstep.sequencer.raft.RaftProtocol.Install;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/**
 * An admitted member's Raft messages. It enforces the rules of the {@link RestartGate} on them and holds each response
 * back until the state that it reports is durable.
 */
final class RaftPeers implements Transport {
    private static final long MIN_HEARTBEAT_INTERVAL_MILLIS = 25;

    /** No request has this flow control number, so a response with it renews only the follower's liveness. */
    private static final long NO_FLOW_CONTROL_NUMBER = -1;

    private final Messenger messenger;
    private final RaftStorage storage;
    private final MemberSamples samples;
    private final RestartGate gate;
    private final Member local;
    private final GroupIdentity identity;
    private final LeadershipTransfer transfer;
    private final Map<Member, Long> lastAppendMillis = new HashMap<>();
    private final PreVoteFilter preVotes;

    RaftPeers(
            Messenger messenger,
            RaftStorage storage,
            MemberSamples samples,
            RestartGate gate,
            Member local,
            GroupIdentity identity,
            LeadershipTransfer transfer,
            PreVoteFilter preVotes) {
        this.preVotes = preVotes;
        this.identity = identity;
        this.transfer = transfer;
        this.messenger = messenger;
        this.storage = storage;
        this.samples = samples;
        this.gate = gate;
        this.local = local;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (message instanceof InstallSnapshotRequest install && !install.isSenderLeader()) {
            // A former leader still answers requests for chunks, on which a follower without a leader fails.
            return;
        }
        Body body = RaftModels.convertMessage(message);
        preVotes.recordSentMessage(body);
        if (body instanceof Append append && isRedundant((Member) target, append)) {
            return;
        }
        if (body instanceof Append || body instanceof Install) {
            sendEnvelope((Member) target, message.getTerm(), body);
        } else {
            sendWhenDurable((Member) target, message.getTerm(), body);
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    /** Passes on a message, unless its sender or its addressee is an earlier process. Its roster is already merged. */
    void receiveEnvelope(RaftNodeImpl node, RaftModels models, Address source, Envelope envelope) {
        Roster roster = envelope.group().roster();
        int senderIndex = roster.getAddresses().indexOf(source);
        if (senderIndex < 0 || !isCurrent(roster, senderIndex)) {
            messenger.send(source, RaftProtocol.REJECTION, identity.describeGroup());
            return;
        }
        if (!isCurrent(roster, local.index()) || isBelowFloor(envelope.body())) {
            return;
        }
        Member sender = new Member(senderIndex);
        samples.addSample(sender, envelope.wallMillis(), envelope.syncMillis());
        LeaderState leader = node.state().leaderState();
        if (envelope.body() instanceof RaftProtocol.SyncNotice) {
            if (leader != null && envelope.term() == node.state().term()) {
                leader.getFollowerState(sender)
                        .responseReceived(
                                NO_FLOW_CONTROL_NUMBER, node.getClock().millis());
            }
            return;
        }
        if (leader != null
                && envelope.body() instanceof AppendFailure
                && envelope.term() == node.state().term()) {
            // MicroRaft would search for the end of the follower's log by one entry for each round trip.
            FollowerState follower = leader.getFollowerState(sender);
            follower.nextIndex(
                    Math.min(follower.nextIndex(), Math.max(follower.matchIndex(), envelope.lastLogIndex()) + 1));
        }
        if (envelope.body().equals(new Ballot(true, false))
                && envelope.term() > node.state().term() + 1) {
            // MicroRaft ignores this term, so a member with the longest log but an old term would never be elected.
            node.toFollower(envelope.term());
        }
        if (preVotes.acceptEnvelope(sender, envelope, node.state().term())) {
            node.handle(models.createMessage(sender, envelope.term(), envelope.body()));
        }
        if (node.state().preCandidateState() != null && preVotes.claimRepeatedRequest(sender, envelope.body())) {
            sendWhenDurable(sender, node.state().term() + 1, new Candidacy(true, false, storage.getLastPosition()));
        }
        if (envelope.body() instanceof Append && RaftRuntime.isTolerablySlowSync(storage.getPendingWriteMillis())) {
            // The timeouts grow only after a slow fsync, so the leader would resign during the first one.
            sendEnvelope(sender, node.state().term(), new RaftProtocol.SyncNotice());
        }
        if (envelope.body() instanceof RaftProtocol.AppendSuccess) {
            sendUnsentEntries(node, sender);
        }
        transfer.observeEnvelope(node, sender, envelope);
    }

    /**
     * MicroRaft sends a follower nothing while a request is unanswered. If the answer has no new entry, as that to a quorum read, the
     * entries that were appended meanwhile would wait for the next heartbeat.
     */
    private static void sendUnsentEntries(RaftNodeImpl node, Member follower) {
        LeaderState leader = node.state().leaderState();
        if (leader != null
                && leader.getFollowerState(follower).nextIndex()
                        <= node.state().log().lastLogOrSnapshotIndex()) {
            node.sendAppendEntriesRequest(follower);
        }
    }

    /** Discards the acknowledgments and the vote of a restarted peer. MicroRaft has no public API for this. */
    static void discardContributions(RaftNodeImpl node, Member peer) {
        LeaderState leader = node.state().leaderState();
        if (leader != null) {
            FollowerState follower = leader.getFollowerState(peer);
            follower.matchIndex(0);
            follower.resetRequestBackoff();
        } else if (node.state().role() == RaftRole.CANDIDATE) {
            node.toFollower(node.state().term());
        }
    }

    /**
     * After each commit MicroRaft sends an empty append that only carries the commit index and awaits no response. The
     * next entry or heartbeat carries that index too, and dropping the append halves the messages for each timestamp.
     */
    private boolean isRedundant(Member target, Append append) {
        long nowMillis = messenger.getEnvironment().getClock().getMonotonicMillis();
        Long lastMillis = lastAppendMillis.get(target);
        if (append.round().flowControlNumber() == 0
                && lastMillis != null
                && nowMillis - lastMillis < MIN_HEARTBEAT_INTERVAL_MILLIS) {
            return true;
        }
        lastAppendMillis.put(target, nowMillis);
        return false;
    }

    private boolean isCurrent(Roster roster, int index) {
        return roster.getIncarnation(index)
                .equals(storage.getMetadata().roster().getIncarnation(index));
    }

    private boolean isBelowFloor(Body body) {
        return body instanceof Candidacy candidacy && gate.isBelowFloor(candidacy.position());
    }

    private void sendWhenDurable(Member target, int term, Body body) {
        if (!isBelowFloor(body)) {
            storage.runWhenDurable(() -> sendEnvelope(target, term, body));
        }
    }

    private void sendEnvelope(Member target, int term, Body body) {
        Roster roster = storage.getMetadata().roster();
        long wallMillis = messenger.getEnvironment().getClock().getWallMillis();
        Envelope envelope = new Envelope(
                identity.describeGroupBriefly(),
                term,
                storage.getLastPosition().index(),
                wallMillis,
                storage.getSyncMillis(),
                transfer.getReachableNodeCount(),
                body);
        messenger.send(roster.getIncarnation(target.index()).address(), RaftProtocol.ENVELOPE, envelope);
    }
}
