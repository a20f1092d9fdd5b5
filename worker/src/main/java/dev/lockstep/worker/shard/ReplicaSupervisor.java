package dev.lockstep.worker.shard;

import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.ControlCodec;
import dev.lockstep.worker.coordinator.ControlProposal;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.topology.OperatorFailure;
import dev.lockstep.worker.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a replica's shards to the coordinator's decisions. The shards call the {@link ShardSupervisor} methods on their
 * threads, and everything else runs on the event loop.
 */
public final class ReplicaSupervisor implements ShardSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);

    /** What the replica does about a decision. */
    public interface Listener {
        /** Lets the shards that wait for a decision check again. */
        void resumeShards();

        /** Stops the replica, whose shards can no longer compute what the log requires. */
        void abandonReplica();
    }

    private final Environment environment;
    private final Clock clock;
    private final CoordinatorClient coordinator;
    private final long generation;
    private final SemanticsVersion semantics;
    private final Listener listener;

    /** By view id, the timestamp of its drop, until the replica has passed that. */
    private final Map<Integer, Long> dropTimestamps = new ConcurrentHashMap<>();

    private volatile List<ViewFailure> committedFailures = List.of();
    private volatile long sealedTimestamp;
    private volatile boolean isComparingTables;
    private Topology topology = Topology.INITIAL;
    private boolean isStopped;

    public ReplicaSupervisor(
            Environment environment,
            CoordinatorClient coordinator,
            long generation,
            SemanticsVersion semantics,
            Listener listener) {
        this.environment = environment;
        this.clock = environment.getClock();
        this.coordinator = coordinator;
        this.generation = generation;
        this.semantics = semantics;
        this.listener = listener;
    }

    public void updateTopology(Topology newTopology) {
        if (newTopology.version() > topology.version()) {
            topology = newTopology;
            sealedTimestamp = topology.getSeal().timestamp();
            isComparingTables = topology.isComparingTables();
            List<ViewFailure> failures = topology.listViewFailures(generation);
            if (!committedFailures.equals(failures)) {
                committedFailures = failures;
                listener.resumeShards();
            }
        }
    }

    /**
     * Notes the views that {@code change} drops, which the shards may be far from. A change that also creates a view may hand it their
     * operators, so it interrupts nothing.
     */
    public void addCatalogChange(StoredCatalog change) {
        if (CatalogCodec.hasChangedViews(change.bytes())) {
            return;
        }
        CatalogCodec.listDroppedRelationIds(change.bytes())
                .forEach(viewId -> dropTimestamps.put(viewId, change.timestamp()));
    }

    /** Returns the decisions at the timestamp of {@code record}. */
    public ControlRecord getControl(TimestampRecord record, long catalogVersion) {
        PoolStep step = record.findStep(topology.pool());
        ControlRecord control = step == null ? ControlRecord.NONE : ControlCodec.decode(step.control());
        Set<String> stateNames = OperatorFailure.selectOperators(topology.operatorFailures(), record.timestamp());
        if (stateNames.isEmpty()) {
            return control;
        }
        FailureCause cause =
                new FailureCause(0, record.timestamp(), catalogVersion, FailureCause.UNRECORDED.message(), false);
        List<ViewFailure> failures = new ArrayList<>(control.failures());
        failures.add(new ViewFailure(cause, List.of(), stateNames));
        return new ControlRecord(failures, control.backfill(), control.semantics());
    }

    /** Passes on the control record that the first shard proposes after {@code timestamp}. */
    public void completeStep(long timestamp, ShardThread.FinishedStep step) {
        if (!step.isBackfilling()) {
            dropTimestamps.values().removeIf(dropTimestamp -> dropTimestamp <= timestamp);
        }
        if (topology.isServing(generation) && !step.proposal().equals(ControlRecord.NONE)) {
            coordinator.proposeControl(new ControlProposal(generation, timestamp, step.semantics(), step.proposal()));
        }
    }

    /** Ignores later proposals. The failures of a closed replica's operators say nothing about their views. */
    public void stopProposals() {
        isStopped = true;
    }

    /** Proposes the failure of an operator whose exception has ended its shard, and then stops the replica. */
    void reportCrash(FailureProposal proposal) {
        environment.whenComplete(proposeFailure(proposal), _ -> listener.abandonReplica(), environment::halt);
    }

    @Override
    public long getNanos() {
        return clock.getNanos();
    }

    @Override
    public long getThreadCpuNanos() {
        return clock.getThreadCpuNanos();
    }

    @Override
    public SemanticsVersion getSemantics() {
        return semantics;
    }

    @Override
    public List<ViewFailure> getCommittedFailures() {
        return committedFailures;
    }

    @Override
    public boolean isPublished(long timestamp) {
        return timestamp <= sealedTimestamp;
    }

    @Override
    public boolean isComparingTables() {
        return isComparingTables;
    }

    @Override
    public boolean isDropped(int viewId) {
        return dropTimestamps.containsKey(viewId);
    }

    @Override
    public CompletableFuture<Boolean> proposeFailure(FailureProposal proposal) {
        CompletableFuture<Boolean> rejection = new CompletableFuture<>();
        environment.getScheduler().execute(() -> sendProposal(proposal, rejection));
        return rejection;
    }

    private void sendProposal(FailureProposal proposal, CompletableFuture<Boolean> rejection) {
        if (isStopped) {
            return;
        }
        FailureCause cause = proposal.failure().cause();
        LOGGER.warn(
                "Proposing to suspend viewIds={} at timestamp={}: {}",
                proposal.failure().viewIds(),
                cause.timestamp(),
                cause.message());
        environment.whenComplete(
                coordinator.proposeFailure(generation, proposal),
                verdict -> {
                    if (verdict.topology().pool().equals(topology.pool())) {
                        updateTopology(verdict.topology());
                    }
                    if (verdict.isRejected() && proposal.isRequired()) {
                        listener.abandonReplica();
                    }
                    rejection.complete(verdict.isRejected());
                    listener.resumeShards();
                },
                _ -> {
                    rejection.complete(false);
                    listener.resumeShards();
                });
    }
}
