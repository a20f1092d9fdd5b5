package dev.lockstep.server;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocking administrative calls to a cluster's sequencer leader. */
public final class AdminClient implements AutoCloseable {
    private static final String LOOPBACK_HOST = "127.0.0.1";

    /** Twice the silence after which a repair starts. */
    private static final long DEAD_LOG_NODE_SILENCE_MILLIS = 60_000;

    private final NodeEnvironment environment;
    private final Messenger messenger;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;

    public AdminClient(ClusterAccess access) throws IOException {
        environment = NodeEnvironment.start(
                access.createNodeOptions(new Address(LOOPBACK_HOST, 0), LOOPBACK_HOST, null),
                new SimpleMeterRegistry());
        messenger =
                environment.callOnEventLoop(() -> new Messenger(environment)).join();
        sequencers = environment
                .callOnEventLoop(() -> new SequencerClient(messenger, access.sequencers()))
                .join();
        coordinator = environment
                .callOnEventLoop(() -> new CoordinatorClient(messenger, sequencers))
                .join();
    }

    /** Returns the messenger, for use inside {@link #call}. */
    public Messenger getMessenger() {
        return messenger;
    }

    /** Returns the sequencers' client, for use inside {@link #call}. */
    public SequencerClient getSequencerClient() {
        return sequencers;
    }

    /** Makes the administrator a superuser with {@code password}. */
    public void resetAdministrator(String password) {
        CatalogUser user =
                new CatalogUser(Gateway.SUPERUSER_NAME, ScramVerifier.fromPassword(password), true, List.of());
        for (boolean isCommitted = false; !isCommitted; ) {
            Catalog base = fetchCatalog();
            byte[] difference = CatalogCodec.encodeDifference(
                    base, base.buildNextVersion().putUser(user).build());
            isCommitted = call(() -> sequencers.compareAndSetCatalog(base.getVersion(), difference, false))
                    .isPresent();
        }
    }

    private Catalog fetchCatalog() {
        Catalog catalog = Catalog.EMPTY;
        for (StoredCatalog difference :
                call(() -> sequencers.getCatalogUpdate(0)).differences()) {
            catalog = CatalogCodec.applyDifference(catalog, difference.bytes());
        }
        return catalog;
    }

    public ClusterStatus fetchClusterStatus() {
        return call(sequencers::getClusterStatus);
    }

    public WorkerClusterStatus fetchWorkerStatus() {
        return call(coordinator::getClusterStatus);
    }

    /** Returns the node with this name or {@code HOST:PORT}. */
    public NodeStatus findNode(String nameOrAddress) {
        return fetchClusterStatus().nodes().stream()
                .filter(node -> node.descriptor().name().equals(nameOrAddress)
                        || node.address().toString().equals(nameOrAddress))
                .findFirst()
                .orElseThrow(() -> LockstepException.format(
                        ErrorCode.UNDEFINED_OBJECT, "the cluster has no node \"%s\"", nameOrAddress));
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
            case WORKER -> {
                call(() -> coordinator.setDraining(address, true));
                WorkerClusterStatus.Worker worker = fetchWorkerStatus().findWorker(address);
                yield worker == null
                        ? node.state() == NodeStatus.State.DOWN
                        : worker.state() == WorkerClusterStatus.State.DRAINED;
            }
            case LOG -> {
                call(() -> sequencers.drainLogNode(address));
                yield findNode(address.toString()).state() == NodeStatus.State.DRAINED || isReplacedByRepair(node);
            }
            case GATEWAY -> true;
            case SEQUENCER ->
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST,
                        "%s cannot be drained; start a new sequencer with --replace %s",
                        NodeRole.SEQUENCER,
                        address);
        };
    }

    /** Returns whether a log node is dead, and the others have restored the copies that it held. */
    private boolean isReplacedByRepair(NodeStatus node) {
        return node.silenceMillis() > DEAD_LOG_NODE_SILENCE_MILLIS
                && fetchClusterStatus().nodes().stream()
                        .filter(other -> other.descriptor().role() == NodeRole.LOG
                                && other.silenceMillis() <= DEAD_LOG_NODE_SILENCE_MILLIS)
                        .allMatch(other -> "0".equals(other.attributes().get("unverified_blob_count")));
    }

    @Override
    public void close() throws IOException {
        environment.close();
    }

    /** Starts a request on the event loop, and waits for its result. */
    public <T> T call(Supplier<CompletableFuture<T>> request) {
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
