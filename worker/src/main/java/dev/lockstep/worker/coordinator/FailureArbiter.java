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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the failures that workers propose. A proposer does not finish its timestamp, so once all replicas of a group have
 * proposed one, that timestamp is unpublished and a view can fail at it. If a replica finishes it instead, the view stays.
 *
 * <p>A silent replica is not awaited. Should it have published the timestamp, those rows were right, and the gateways end the
 * feeds that could otherwise mix the two outcomes.
 */
public final class FailureArbiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureArbiter.class);

    record Request(long generation, FailureProposal proposal) {
        long getTimestamp() {
            return proposal.failure().cause().timestamp();
        }
    }

    /** Unless the proposal is rejected, {@code topology} has a failure that is new to the proposer, and may cover its own. */
    public record Verdict(boolean isRejected, Topology topology) {}

    private record Proposal(Address worker, Request request) {}

    private final WorkerHealth health;
    private final Map<Proposal, CompletableFuture<Verdict>> verdicts = new LinkedHashMap<>();

    FailureArbiter(WorkerHealth health) {
        this.health = health;
    }

    CompletableFuture<Verdict> addProposal(Address worker, Request request) {
        return verdicts.computeIfAbsent(new Proposal(worker, request), _ -> new CompletableFuture<>());
    }

    void clearProposals() {
        verdicts.clear();
    }

    /** Answers the proposals that {@code topology} decides, and returns it with the next failure to commit, if there is one. */
    Topology decideProposals(Topology topology) {
        for (Proposal proposal : List.copyOf(verdicts.keySet())) {
            boolean hasNews = topology.viewFailures().stream()
                    .anyMatch(failure -> failure.cause().id() > proposal.request.proposal.knownId());
            if (hasNews || isRejected(topology, proposal)) {
                requireNonNull(verdicts.remove(proposal)).complete(new Verdict(!hasNews, topology));
            }
        }
        for (Proposal proposal : verdicts.keySet()) {
            ViewFailure failure = proposal.request.proposal.failure();
            if (failure.cause().isOutdated()
                    || listPeers(topology, proposal).noneMatch(peer -> isAwaited(topology, peer, proposal.request))) {
                LOGGER.warn(
                        "Suspending viewIds={} at timestamp={}: {}",
                        failure.viewIds(),
                        failure.cause().timestamp(),
                        failure.cause().message());
                return topology.withViewFailure(failure.withId(topology.version() + 1));
            }
        }
        return topology;
    }

    /** A worker with other semantics could never join if its proposal needed the agreement of its peer. */
    private boolean isRejected(Topology topology, Proposal proposal) {
        Request request = proposal.request;
        if (request.proposal.failure().cause().isOutdated()) {
            return topology.getLayouts().stream().noneMatch(layout -> layout.generation() == request.generation);
        }
        Layout serving = topology.serving();
        return serving == null
                || serving.generation() != request.generation
                || serving.findGroup(proposal.worker) < 0
                || request.getTimestamp() <= topology.checkpoint().timestamp()
                || (!request.proposal.isRequired()
                        && request.getTimestamp() <= topology.getSeal().timestamp())
                || listPeers(topology, proposal)
                        .map(peer -> health.findReplica(serving, peer))
                        .anyMatch(replica -> replica != null
                                && replica.phase() == ReplicaStatus.Phase.RUNNING
                                && replica.completedTimestamp() >= request.getTimestamp());
    }

    /** For a published timestamp, any peer that may yet reproduce it is awaited. */
    private boolean isAwaited(Topology topology, Address peer, Request request) {
        Layout serving = requireNonNull(topology.serving());
        if (verdicts.keySet().stream()
                .anyMatch(
                        other -> other.worker.equals(peer) && other.request.getTimestamp() == request.getTimestamp())) {
            return false;
        }
        return request.getTimestamp() <= topology.getSeal().timestamp()
                ? !health.isDead(peer) && !health.needsNewerCheckpoint(serving, peer, topology.checkpoint())
                : health.isKeepingUp(serving, peer);
    }

    private static Stream<Address> listPeers(Topology topology, Proposal proposal) {
        Layout serving = requireNonNull(topology.serving());
        return serving.getReplicas(serving.findGroup(proposal.worker)).stream()
                .filter(peer -> !peer.equals(proposal.worker));
    }
}
