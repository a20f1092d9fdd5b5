package dev.lockstep.gateway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells all gateways of the fence for an HTTP producer's refusal before that is reported, so that they know each later connection to
 * follow it. A gateway that misses an announcement learns that from the next timestamp, and answers OUTCOME_UNKNOWN until then.
 * Confined to the event loop, except for the listeners' registration.
 */
public final class FenceAnnouncer {
    private static final RpcType<Fence, RpcType.Empty> ANNOUNCE =
            RpcType.of(402, Lane.LIVE, Fence.class, RpcType.Empty.class);
    private static final Duration MAX_WAIT = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_STATUS_AGE_MILLIS = 1_000;

    /** A fence that the sequencers have committed. */
    public record Fence(String producerId, long timestamp) {}

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerClient sequencer;
    private final List<Function<Fence, CompletableFuture<Void>>> listeners = new CopyOnWriteArrayList<>();

    /** The gateways with a call that is older than MAX_WAIT. They get no further ones, so a paused gateway delays few refusals. */
    private final Multiset<Address> overdueGateways = HashMultiset.create();

    private @Nullable CompletableFuture<ClusterStatus> status;
    private long statusMillis;

    public FenceAnnouncer(Messenger messenger, SequencerClient sequencer) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencer = sequencer;
        messenger.register(ANNOUNCE, (_, fence) -> notifyListeners(fence));
    }

    /** The listener's result completes once the connections that are opened from then on follow the fence. */
    public void addListener(Function<Fence, CompletableFuture<Void>> listener) {
        listeners.add(listener);
    }

    public void removeListener(Function<Fence, CompletableFuture<Void>> listener) {
        listeners.remove(listener);
    }

    /** Completes once the responsive gateways know of the fence, or after MAX_WAIT. It never fails. */
    public CompletableFuture<Void> announceFence(String producerId, long timestamp) {
        Fence fence = new Fence(producerId, timestamp);
        CompletableFuture<Void> result = new CompletableFuture<>();
        CompletableFuture<Void> remote = fetchStatus()
                .thenCompose(cluster -> awaitAll(cluster.nodes().stream()
                        .filter(this::isResponsivePeer)
                        .map(node -> callGateway(node.address(), fence))));
        CompletableFuture.allOf(notifyListeners(fence), remote).whenComplete((_, _) -> result.complete(null));
        environment.getScheduler().schedule(MAX_WAIT, () -> result.complete(null));
        return result;
    }

    private boolean isResponsivePeer(NodeStatus node) {
        return node.descriptor().role() == NodeRole.GATEWAY
                && node.state() != NodeStatus.State.DOWN
                && !node.address().equals(messenger.getLocalAddress())
                && !overdueGateways.contains(node.address());
    }

    private CompletableFuture<?> callGateway(Address gateway, Fence fence) {
        CompletableFuture<?> call = messenger.call(gateway, ANNOUNCE, fence, CALL_TIMEOUT);
        environment.getScheduler().schedule(MAX_WAIT, () -> {
            overdueGateways.add(gateway);
            call.whenComplete((_, _) -> overdueGateways.remove(gateway));
        });
        return call;
    }

    private CompletableFuture<ClusterStatus> fetchStatus() {
        long nowMillis = environment.getClock().getMonotonicMillis();
        if (status == null || nowMillis - statusMillis > MAX_STATUS_AGE_MILLIS) {
            status = sequencer.getClusterStatus();
            statusMillis = nowMillis;
        }
        return status;
    }

    private CompletableFuture<RpcType.Empty> notifyListeners(Fence fence) {
        return awaitAll(listeners.stream().map(listener -> listener.apply(fence)))
                .thenApply(_ -> new RpcType.Empty());
    }

    private static CompletableFuture<Void> awaitAll(Stream<CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }
}
