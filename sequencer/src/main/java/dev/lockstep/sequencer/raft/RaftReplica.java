package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.raft.RaftProtocol.Envelope;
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

    private record Admitted(RestartGate gate, Member member, RaftNodeImpl node, RaftModels models, RaftPeers peers) {}

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftStorage storage;
    private final MemberSamples samples;
    private final StateMachineAdapter machine;
    private final Runnable onLeadershipChange;
    private @Nullable Admitted admitted;

    private RaftReplica(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftStorage storage,
            ReplicatedStateMachine machine,
            Runnable leadershipListener) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.configuration = configuration;
        this.storage = storage;
        this.samples = new MemberSamples(environment.getClock(), storage);
        this.onLeadershipChange = () -> environment.getScheduler().execute(leadershipListener);
        this.machine = new StateMachineAdapter(environment, storage, machine, onLeadershipChange);

        messenger.register(RaftProtocol.PROBE, (_, membership) -> answerProbe(membership));
        messenger.register(RaftProtocol.ENVELOPE, this::receiveEnvelope);
    }

    /** Starts a member. {@code leadershipListener} runs whenever {@link #getLeaderTerm} may have changed. */
    public static CompletableFuture<RaftReplica> start(
            Messenger messenger,
            SequencerConfiguration configuration,
            ReplicatedStateMachine machine,
            Runnable leadershipListener) {
        return RaftStorage.open(messenger.getEnvironment(), machine).thenApply(storage -> {
            RaftReplica replica = new RaftReplica(messenger, configuration, storage, machine, leadershipListener);
            replica.machine.compactStoredLog();
            new RestartGate(messenger, configuration, storage, replica::mergeMembership, replica::startNode)
                    .probeMembers();
            return replica;
        });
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

    /** Returns whether this member has passed the restart gate and holds everything that the others had at its start. */
    public boolean isCaughtUp() {
        return admitted != null && admitted.gate.isCaughtUp();
    }

    public List<Address> getMembers() {
        return storage.getMetadata().membership().getAddresses();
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

    private void startNode(RestartGate gate, Member member) {
        checkPosition(member);
        RaftModels models = new RaftModels(getMembers().size());
        RaftPeers peers = new RaftPeers(messenger, storage, samples, gate, member);
        RaftStoreAdapter store = new RaftStoreAdapter(storage);
        RaftRuntime runtime = new RaftRuntime(environment, storage, samples);
        RaftNode node = runtime.createNodeBuilder(configuration.snapshotEntryCount())
                .setGroupId(RaftModels.GROUP_ID)
                .setRestoredState(store.restoreState(member, models))
                .setStore(store)
                .setTransport(peers)
                .setStateMachine(machine)
                .setRaftNodeReportListener(report -> handleReport(runtime, report))
                .build();
        admitted = new Admitted(gate, member, (RaftNodeImpl) node, models, peers);
        environment.whenComplete(node.start(), _ -> {}, environment::halt);
    }

    private void handleReport(RaftRuntime runtime, RaftNodeReport report) {
        runtime.observeTerm(report.getTerm());
        if (report.getStatus() == RaftNodeStatus.TERMINATED) {
            environment.halt(new IllegalStateException("Raft terminated with reason=" + report.getReason()));
        }
        onLeadershipChange.run();
    }

    private CompletableFuture<ProbeResponse> answerProbe(Membership proberMembership) {
        mergeMembership(proberMembership);
        ProbeResponse response = new ProbeResponse(
                storage.getMetadata().membership(),
                storage.getMetadata().term(),
                storage.getLastPosition(),
                storage.getMetadata().isRebuilding());
        CompletableFuture<ProbeResponse> result = new CompletableFuture<>();
        storage.runWhenDurable(() -> result.complete(response));
        return result;
    }

    private void receiveEnvelope(Address source, Envelope envelope) {
        Admitted current = admitted;
        if (current != null && mergeMembership(envelope.membership())) {
            current.peers.receiveEnvelope(current.node, current.models, source, envelope);
        }
    }

    /** Returns false if {@code received} is the membership of another group. */
    private boolean mergeMembership(Membership received) {
        Membership known = storage.getMetadata().membership();
        Membership merged = known.merge(received);
        if (!merged.equals(known)) {
            storage.saveMembership(merged);
            if (admitted != null) {
                discardRestartedPeers(admitted, known, merged);
            }
        }
        return known.isCompatible(received);
    }

    private void discardRestartedPeers(Admitted current, Membership known, Membership merged) {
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
        checkState(
                holder.equals(messenger.getLocalAddress()), "this sequencer has been replaced by address=%s", holder);
    }
}
