package dev.lockstep.worker.coordinator;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the failures that workers propose. A proposer does not finish its timestamp, so once all replicas of a group have
 * proposed one, that timestamp is unpublished and a view can fail at it. If a replica finishes it instead, the view stays.
 *
 * <p>A silent replica is not awaited. It may have published the timestamp, as may a former replica or another layout. The failure is then
 * marked as retroactive, and the gateways end the view's feeds instead of giving a timestamp a second outcome.
 *
 * <p>A pending layout computes timestamps that the serving one publishes. A limit that only it meets costs a rescaling
 * at most two attempts. The first failure is rejected, because a newer checkpoint may skip the only timestamp that exceeds the limit. In
 * the second attempt the view fails at a new timestamp, and the third starts from a checkpoint after that. From then on the pending
 * layout continues without such views, and they are suspended when it takes over.
 */
public final class FailureArbiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureArbiter.class);
    private static final int MAX_RESTART_COUNT = 2;

    public record Request(long generation, FailureProposal proposal) {
        long getTimestamp() {
            return proposal.failure().cause().timestamp();
        }
    }

    /** Unless the proposal is rejected, {@code topology} has a failure that is new to the proposer, and may cover its own. */
    public record Verdict(boolean isRejected, Topology topology) {}

    private record Proposal(Address worker, Request request) {}

    private final WorkerHealth health;
    private final int replicaCount;
    private final ReplayTracker replays;
    private final Map<Proposal, CompletableFuture<Verdict>> verdicts = new LinkedHashMap<>();

    /** The pending generations after the serving one that could not compute a view. */
    private final NavigableSet<Long> failedGenerations = new TreeSet<>();

    FailureArbiter(WorkerHealth health, int replicaCount, LongSupplier latestTimestamp) {
        this.replicaCount = replicaCount;
        this.replays = new ReplayTracker(health, latestTimestamp);
        this.health = health;
    }

    CompletableFuture<Verdict> addProposal(Address worker, Request request) {
        return verdicts.computeIfAbsent(new Proposal(worker, request), _ -> new CompletableFuture<>());
    }

    void clearProposals() {
        verdicts.clear();
        replays.clearObservations();
    }

    /** Answers the proposals that {@code topology} decides, and returns it with the next failure to commit, if there is one. */
    Topology decideProposals(Topology topology) {
        replays.observeGroups(topology);
        recordPendingFailures(topology);
        for (Proposal proposal : List.copyOf(verdicts.keySet())) {
            boolean hasNewerFailure = topology.listViewFailures(proposal.request.generation).stream()
                    .anyMatch(failure -> failure.cause().id() > proposal.request.proposal.knownId());
            if (hasNewerFailure || isRejected(topology, proposal)) {
                if (!hasNewerFailure && isWeakerThanPeer(topology, proposal)) {
                    health.recordLimitFailure(proposal.worker);
                }
                requireNonNull(verdicts.remove(proposal)).complete(new Verdict(!hasNewerFailure, topology));
            }
        }
        for (Proposal proposal : verdicts.keySet()) {
            ViewFailure failure = proposal.request.proposal.failure();
            if (isPendingFailure(topology, proposal.request)) {
                if (listPeers(topology, proposal).allMatch(peer -> hasProposed(peer, proposal.request))) {
                    return commitPendingFailure(topology, proposal.request.generation, failure);
                }
            } else if (failure.cause().isOutdated()
                    || listPeers(topology, proposal).noneMatch(peer -> isAwaited(topology, peer, proposal.request))) {
                LOGGER.warn(
                        "Suspending viewIds={} at timestamp={}: {}",
                        failure.viewIds(),
                        failure.cause().timestamp(),
                        failure.cause().message());
                return topology.withViewFailure(
                        proposal.request.generation,
                        isUnpublished(topology, proposal) ? failure : failure.toRetroactive());
            }
        }
        return topology;
    }

    private boolean isUnpublished(Topology topology, Proposal proposal) {
        Request request = proposal.request;
        return topology.isServing(request.generation)
                && request.getTimestamp() > topology.getSeal().timestamp()
                && !replays.mayBeReplaying(
                        getLayout(topology, proposal).findGroup(proposal.worker), request.getTimestamp())
                && listPeers(topology, proposal).allMatch(peer -> hasProposed(peer, request));
    }

    private void recordPendingFailures(Topology topology) {
        failedGenerations.removeIf(
                generation -> generation <= requireNonNull(topology.serving()).generation());
        for (Proposal proposal : verdicts.keySet()) {
            if (isPendingFailure(topology, proposal.request)) {
                failedGenerations.add(proposal.request.generation);
            }
        }
    }

    /** Returns whether {@code request} reports a limit at which the pending layout cannot continue. */
    private static boolean isPendingFailure(Topology topology, Request request) {
        Layout pending = topology.pending();
        return pending != null
                && pending.generation() == request.generation
                && request.proposal.isRequired()
                && !request.proposal.failure().cause().isOutdated();
    }

    /** Returns whether the proposer has lost state at a timestamp that its peer has computed, or with one replica the serving layout. */
    private boolean isWeakerThanPeer(Topology topology, Proposal proposal) {
        Request request = proposal.request;
        return request.proposal.isRequired()
                && !request.proposal.failure().cause().isOutdated()
                && (topology.isServing(request.generation) || isPendingFailure(topology, request))
                && getLayout(topology, proposal).findGroup(proposal.worker) >= 0
                && (hasPeerFinished(topology, proposal) || (replicaCount == 1 && isPendingFailure(topology, request)));
    }

    private Topology commitPendingFailure(Topology topology, long generation, ViewFailure failure) {
        LOGGER.warn(
                "Suspending viewIds={}, which the pending layout cannot compute: {}",
                failure.viewIds(),
                failure.cause().message());
        Layout serving = requireNonNull(topology.serving());
        return failedGenerations.size() > MAX_RESTART_COUNT
                ? topology.withViewFailure(generation, failure.toRetroactive())
                : topology.withLayouts(serving, null, topology.retiring())
                        .withViewFailure(serving.generation(), failure.toDeferred());
    }

    /** A group that has lost a replica, or has only one, cannot show that the limit is more than one worker's. A drain must end anyway. */
    private boolean isPendingFailureRejected(Topology topology, Proposal proposal) {
        return failedGenerations.size() == 1
                || hasPeerFinished(topology, proposal)
                || (!topology.isDraining() && listPeers(topology, proposal).count() < Math.max(1, replicaCount - 1));
    }

    /**
     * A worker with other semantics could never join if its proposal needed the agreement of its peer. Any other rebuild awaits no peer either,
     * but is unnecessary once one has finished the timestamp. A retiring layout decides
     * nothing: its failure would have a lower id than the serving layout's earlier ones, and a shard that has logged those ignores it.
     */
    private boolean isRejected(Topology topology, Proposal proposal) {
        Request request = proposal.request;
        if (request.proposal.failure().cause().isOutdated()) {
            if (topology.isServing(request.generation)) {
                return !request.proposal.hasOtherSemantics()
                        && getLayout(topology, proposal).findGroup(proposal.worker) >= 0
                        && hasPeerFinished(topology, proposal);
            }
            Layout pending = topology.pending();
            return pending == null || pending.generation() != request.generation;
        }
        if (isPendingFailure(topology, request)) {
            return getLayout(topology, proposal).findGroup(proposal.worker) < 0
                    || isPendingFailureRejected(topology, proposal);
        }
        Layout serving = topology.serving();
        return serving == null
                || serving.generation() != request.generation
                || serving.findGroup(proposal.worker) < 0
                || request.getTimestamp() <= topology.checkpoint().timestamp()
                || (!request.proposal.isRequired()
                        && request.getTimestamp() <= topology.getSeal().timestamp())
                || hasPeerFinished(topology, proposal);
    }

    private boolean hasPeerFinished(Topology topology, Proposal proposal) {
        return listPeers(topology, proposal)
                .map(peer -> health.findReplica(getLayout(topology, proposal), peer))
                .anyMatch(replica -> replica != null
                        && replica.phase() == ReplicaStatus.Phase.RUNNING
                        && replica.completedTimestamp() >= proposal.request.getTimestamp());
    }

    /** For a published timestamp, any peer that may yet reproduce it is awaited. */
    private boolean isAwaited(Topology topology, Address peer, Request request) {
        Layout serving = requireNonNull(topology.serving());
        if (hasProposed(peer, request)) {
            return false;
        }
        return request.getTimestamp() <= topology.getSeal().timestamp()
                ? !health.isDead(peer) && !health.needsNewerCheckpoint(serving, peer, topology)
                : health.isKeepingUp(serving, peer);
    }

    private boolean hasProposed(Address peer, Request request) {
        return verdicts.keySet().stream()
                .anyMatch(other -> other.worker.equals(peer)
                        && other.request.generation == request.generation
                        && other.request.getTimestamp() == request.getTimestamp());
    }

    private static Layout getLayout(Topology topology, Proposal proposal) {
        return requireNonNull(
                topology.isServing(proposal.request.generation) ? topology.serving() : topology.pending());
    }

    private static Stream<Address> listPeers(Topology topology, Proposal proposal) {
        Layout layout = getLayout(topology, proposal);
        return layout.getReplicas(layout.findGroup(proposal.worker)).stream()
                .filter(peer -> !peer.equals(proposal.worker));
    }
}
