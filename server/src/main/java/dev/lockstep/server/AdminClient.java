package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocking administrative calls to a cluster's sequencer leader. */
public final class AdminClient implements AutoCloseable {

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Workers are unresponsive to a new leader until they have reported to it. */
    private static final Duration WORKER_REPORT_TIMEOUT = Duration.ofSeconds(10);

    private final NodeEnvironment environment;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;

    public AdminClient(ClusterAccess access) throws IOException {
        environment = access.startToolEnvironment();
        Messenger messenger =
                environment.callOnEventLoop(() -> new Messenger(environment)).join();
        sequencers = environment
                .callOnEventLoop(() -> new SequencerClient(messenger, access.sequencers()))
                .join();
        coordinator = environment
                .callOnEventLoop(() -> new CoordinatorClient(messenger, sequencers))
                .join();
    }

    public ClusterStatus fetchClusterStatus() {
        return call(sequencers::getClusterStatus);
    }

    public Map<String, WorkerClusterStatus> fetchPoolStatuses() {
        return call(coordinator::getPoolStatuses);
    }

    /** Returns the status of the pool that has {@code worker}, or else of the default pool. */
    public WorkerClusterStatus fetchWorkerStatus(Address worker) {
        Map<String, WorkerClusterStatus> statuses = fetchPoolStatuses();
        return statuses.values().stream()
                .filter(status -> status.findWorker(worker) != null)
                .findFirst()
                .orElse(requireNonNull(statuses.get(Pools.DEFAULT)));
    }

    /**
     * Returns a status in which each sequencer and log node is down or has reported since this call. Their fields say
     * whether another disk may be touched, so they must not be those of a process that was killed just before.
     */
    public ClusterStatus fetchCurrentClusterStatus() {
        Clock clock = environment.getClock();
        long startMillis = clock.getMonotonicMillis();
        while (true) {
            long elapsedMillis = clock.getMonotonicMillis() - startMillis;
            ClusterStatus status = fetchClusterStatus();
            if (status.nodes().stream()
                    .filter(node -> node.descriptor().role() == NodeRole.SEQUENCER
                            || node.descriptor().role() == NodeRole.LOG)
                    .allMatch(node -> node.state() == NodeStatus.State.DOWN || node.silenceMillis() < elapsedMillis)) {
                return status;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Returns the only node with this name or {@code HOST:PORT}. */
    public NodeStatus findNode(String nameOrAddress) {
        List<NodeStatus> nodes = fetchClusterStatus().nodes().stream()
                .filter(node -> node.descriptor().name().equals(nameOrAddress)
                        || node.address().toString().equals(nameOrAddress))
                .toList();
        if (nodes.isEmpty()) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "the cluster has no node \"%s\"", nameOrAddress);
        }
        if (nodes.size() > 1) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "name=%s is ambiguous; give one of addresses=%s",
                    nameOrAddress,
                    nodes.stream().map(NodeStatus::address).toList());
        }
        return nodes.getFirst();
    }

    /** Starts moving a node's data to the others, and returns whether it may be stopped. It is idempotent. */
    public boolean drainNode(NodeStatus node) {
        boolean isDrained = moveData(node);
        if (isDrained) {
            call(() -> sequencers.retireNode(node.address()));
        }
        return isDrained;
    }

    private boolean moveData(NodeStatus node) {
        Address address = node.address();
        return switch (node.descriptor().role()) {
            case WORKER -> drainWorker(address);
            case LOG -> drainLogNode(node);
            case GATEWAY -> true;
            case SEQUENCER ->
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST,
                        "%s cannot be drained; start a new sequencer with --replace %s",
                        NodeRole.SEQUENCER,
                        address);
        };
    }

    /** Only a request that finds the node dead gives up its disk, which may hold the only copies of some blobs. */
    private boolean drainLogNode(NodeStatus node) {
        boolean isDrained = call(() -> sequencers.drainLogNode(node.address()));
        if (isDrained && node.state() != NodeStatus.State.DOWN && isDown(node.address())) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "log node %s went silent before its drain ended, and may hold the only copies of some blobs; start it,"
                            + " or drain it again if its disk is lost",
                    node.address());
        }
        return isDrained;
    }

    private boolean isDown(Address address) {
        return fetchClusterStatus().nodes().stream()
                .noneMatch(node -> node.address().equals(address) && node.state() != NodeStatus.State.DOWN);
    }

    /** A drain cannot be undone, and ends only if another worker takes over, so each poll checks that one remains. */
    private boolean drainWorker(Address address) {
        Clock clock = environment.getClock();
        long deadlineMillis = clock.getMonotonicMillis() + WORKER_REPORT_TIMEOUT.toMillis();
        WorkerClusterStatus status = fetchWorkerStatus(address);
        for (; isLastWorker(status, address); status = fetchWorkerStatus(address)) {
            if (clock.getMonotonicMillis() >= deadlineMillis) {
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST,
                        "address=%s is the last worker, apart from any that are unresponsive or draining; add another first, or move or drop the views of its pool",
                        address);
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        WorkerClusterStatus.Worker worker = status.findWorker(address);
        call(() -> coordinator.setDraining(address, true));
        return worker != null ? worker.state() == State.DRAINED : isDown(address);
    }

    private static boolean isLastWorker(WorkerClusterStatus status, Address address) {
        WorkerClusterStatus.Worker worker = status.findWorker(address);
        return worker != null
                && worker.state() != State.DRAINED
                && !status.isRemovable()
                && status.workers().stream()
                        .allMatch(other -> other.equals(worker)
                                || other.state() == State.UNRESPONSIVE
                                || other.state() == State.DRAINING
                                || other.state() == State.DRAINED);
    }

    @Override
    public void close() throws IOException {
        environment.close();
    }

    private <T> T call(Supplier<CompletableFuture<T>> request) {
        try {
            return environment
                    .callOnEventLoop(request)
                    .thenCompose(Function.identity())
                    .join();
        } catch (CompletionException failure) {
            throw LockstepException.from(failure);
        }
    }
}
