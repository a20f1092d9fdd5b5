package dev.lockstep.sequencer.raft;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sequencer.DirectoryOrigin;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.raft.RaftProtocol.Envelope;
import dev.lockstep.sequencer.raft.RaftProtocol.GroupState;
import dev.lockstep.sequencer.raft.RaftProtocol.ProbeResponse;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.report.RaftNodeReport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One member of the sequencers' Raft group. It loads its storage, passes the {@link RestartGate} and then runs MicroRaft.
 *
 * <p>The group's size is fixed. A replacement is the same member with an empty disk at a new address.
 */
public final class RaftReplica {

    /** The sequencer of which a replica is a part. */
    public interface Owner {
        /** Runs whenever {@link #getElectedTerm} or {@link #getLeaderTerm} may have changed. */
        void handleLeadershipChange();

        /** Returns whether a newly elected member begins its term at once, and not only by {@link #beginTerm}. */
        boolean mayBeginTerm(RaftReplica replica);

        int countReachableNodes();

        DirectoryOrigin getDirectoryOrigin();
    }

    private record Admitted(Member member, RaftNodeImpl node, RaftModels models, RaftPeers peers) {}

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftStorage storage;
    private final MemberSamples samples;
    private final StateMachineAdapter machine;
    private final Runnable onLeadershipChange;
    private final GroupIdentity identity;
    private final LeadershipTransfer transfer;
    private final RestartGate gate;
    private @Nullable Admitted admitted;

    private RaftReplica(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftStorage storage,
            ReplicatedStateMachine machine,
            Owner owner) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.configuration = configuration;
        this.storage = storage;
        this.samples = new MemberSamples(environment.getClock(), storage);
        this.onLeadershipChange = () -> environment.getScheduler().execute(owner::handleLeadershipChange);
        this.machine = new StateMachineAdapter(
                environment, storage, machine, onLeadershipChange, () -> owner.mayBeginTerm(this));
        this.identity = new GroupIdentity(
                environment,
                configuration,
                storage,
                machine::getLineage,
                owner::getDirectoryOrigin,
                this::resignLeadership);
        this.transfer = new LeadershipTransfer(environment.getClock(), owner::countReachableNodes);
        identity.checkStoredRoster();
        this.machine.compactStoredLog(configuration.snapshotEntryCount());
        this.gate = new RestartGate(messenger, configuration, storage, identity, this::mergeRoster, this::startNode);
        messenger.register(RaftProtocol.PROBE, this::answerProbe);
        messenger.register(RaftProtocol.REJECTION, this::mergeGroup);
        messenger.register(RaftProtocol.ENVELOPE, this::receiveEnvelope);
    }

    public static CompletableFuture<RaftReplica> start(
            Messenger messenger, SequencerConfiguration configuration, ReplicatedStateMachine machine, Owner owner) {
        return RaftStorage.open(
                        messenger.getEnvironment(),
                        machine,
                        configuration.members().size() > 1)
                .thenApply(storage -> {
                    RaftReplica replica = new RaftReplica(messenger, configuration, storage, machine, owner);
                    replica.gate.probeMembers();
                    return replica;
                });
    }

    /** Returns the current term if Raft has elected this member, and else 0. */
    public int getElectedTerm() {
        return admitted == null || admitted.node.state().role() != RaftRole.LEADER
                ? 0
                : admitted.node.state().term();
    }

    /** Returns whether the log has an entry of the current term, with which it outranks all logs of earlier terms. */
    public boolean hasBegunTerm() {
        return storage.getLastPosition().term() == getElectedTerm();
    }

    /** Appends the first entry of the term. Only for the elected member. */
    public void beginTerm() {
        var _ = replicateCommand(StateMachineAdapter.NO_COMMAND);
    }

    /** Makes the elected member a follower, unless it is the only one. */
    public void resignLeadership() {
        if (admitted != null && getElectedTerm() != 0 && getMembers().size() > 1) {
            admitted.node.toFollower(getElectedTerm());
            onLeadershipChange.run();
        }
    }

    /** Returns the commands of the log that are not applied yet. Only for the elected member. */
    public List<byte[]> listUnappliedCommands() {
        long appliedIndex = requireNonNull(admitted).node.state().lastApplied();
        return storage.getEntries().stream()
                .filter(entry -> entry.index() > appliedIndex && entry.command().length > 0)
                .map(RaftFileFormat.Entry::command)
                .toList();
    }

    /** Returns the version of the history up to which a leader must begin a new epoch; see {@link GroupIdentity}. */
    public long getClosedVersion() {
        return identity.getClosedVersion();
    }

    /** Returns whether the group runs on copies of its data directories; see {@link DirectoryOrigin}. */
    public boolean isGroupCopied() {
        return identity.isGroupCopied();
    }

    /** Returns the current term if this member leads and has applied every entry of the earlier terms, and else 0. */
    public int getLeaderTerm() {
        if (admitted == null || admitted.node.state().role() != RaftRole.LEADER) {
            return 0;
        }
        RaftState state = admitted.node.state();
        BaseLogEntry applied = state.lastApplied() == state.log().snapshotIndex()
                ? state.log().snapshotEntry()
                : state.log().getLogEntry(state.lastApplied());
        return applied.getTerm() == state.term() ? state.term() : 0;
    }

    /** Returns whether this member has passed the restart gate, holds everything that the others had at its start, and can write. */
    public boolean isCaughtUp() {
        return admitted != null && gate.isCaughtUp() && !storage.isFailing();
    }

    public List<Address> getMembers() {
        return storage.getMetadata().roster().getAddresses();
    }

    /** Returns the latest wall-clock time that a majority of the members has reached, or 0 if that is unknown. */
    public long getMedianWallMillis() {
        return samples.getMedianWallMillis();
    }

    /** Commits and applies {@code command}. After a failure, it may still be applied. Only for the leader. */
    public CompletableFuture<Boolean> replicateCommand(byte[] command) {
        return requireNonNull(admitted).node.<Boolean>replicate(command).thenApply(Ordered::getResult);
    }

    /** Completes once the local state includes everything committed before this call. Only for the leader. */
    public CompletableFuture<Void> confirmLeadership() {
        return requireNonNull(admitted)
                .node
                .query(StateMachineAdapter.NO_COMMAND, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .thenAccept(_ -> {});
    }

    private void startNode(Member member) {
        checkPosition(member);
        RaftModels models = new RaftModels(getMembers().size());
        RaftRuntime runtime = new RaftRuntime(environment, storage, samples);
        PreVoteFilter preVotes = new PreVoteFilter(environment.getClock(), runtime, storage, member);
        RaftPeers peers = new RaftPeers(messenger, storage, samples, gate, member, identity, transfer, preVotes);
        RaftStoreAdapter store = new RaftStoreAdapter(storage);
        RaftNode node = runtime.createNodeBuilder(configuration.snapshotEntryCount())
                .setGroupId(RaftModels.GROUP_ID)
                .setRestoredState(store.restoreState(member, models))
                .setStore(store)
                .setTransport(peers)
                .setStateMachine(machine)
                .setRaftNodeReportListener(report -> handleReport(runtime, report))
                .build();
        admitted = new Admitted(member, (RaftNodeImpl) node, models, peers);
        environment.whenComplete(node.start(), _ -> {}, environment::halt);
    }

    private void handleReport(RaftRuntime runtime, RaftNodeReport report) {
        runtime.observeTerm(report.getTerm());
        if (report.getStatus() == RaftNodeStatus.TERMINATED) {
            environment.halt(new IllegalStateException("Raft terminated with reason=" + report.getReason()));
        }
        onLeadershipChange.run();
    }

    private CompletableFuture<ProbeResponse> answerProbe(Address source, GroupState group) {
        mergeGroup(source, group);
        ProbeResponse response = new ProbeResponse(
                identity.describeGroup(),
                storage.getMetadata().term(),
                storage.getLastPosition(),
                storage.getMetadata().isRebuilding(),
                gate.isBelowFloor(storage.getLastPosition()));
        CompletableFuture<ProbeResponse> result = new CompletableFuture<>();
        storage.runWhenDurable(() -> result.complete(response));
        return result;
    }

    private void receiveEnvelope(Address source, Envelope envelope) {
        Admitted current = admitted;
        // A starting member needs the roster too: those on an old disk may all have been replaced.
        if (!mergeGroup(source, envelope.group())) {
            messenger.send(source, RaftProtocol.REJECTION, identity.describeGroup());
        } else if (current != null) {
            current.peers.receiveEnvelope(current.node, current.models, source, envelope);
        }
    }

    /** Returns false if {@code source} belongs to another group or history. */
    private boolean mergeGroup(Address source, GroupState group) {
        return identity.verifyPeer(source, group) && mergeRoster(group.roster());
    }

    /** Returns false if {@code received} is the roster of another group. */
    private boolean mergeRoster(Roster received) {
        Roster known = storage.getMetadata().roster();
        Roster merged = known.merge(received);
        if (!merged.equals(known)) {
            storage.saveRoster(merged);
            if (admitted != null) {
                discardRestartedPeers(admitted, known, merged);
            }
        }
        return known.isCompatible(received);
    }

    private void discardRestartedPeers(Admitted current, Roster known, Roster merged) {
        Member local = current.member;
        checkPosition(local);
        for (int index = 0; index < merged.getSize(); index++) {
            if (index != local.index() && !merged.getIncarnation(index).equals(known.getIncarnation(index))) {
                RaftPeers.discardContributions(current.node, new Member(index));
            }
        }
    }

    private void checkPosition(Member local) {
        Address holder = getMembers().get(local.index());
        if (!holder.equals(messenger.getLocalAddress())) {
            IllegalStateException replacement =
                    new IllegalStateException("this sequencer has been replaced by address=" + holder);
            environment.halt(replacement);
            throw replacement;
        }
    }
}
