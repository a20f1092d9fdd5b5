package dev.lockstep.worker.client;

import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.table.PrescanRequest.Status;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.read.GroupPrescan;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has every replica scan for a write before it commits. One that fails or is too slow scans in the step instead, while its peer answers. */
final class PrescanClient {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);
    private static final long MIN_PEER_WAIT_MILLIS = 100;
    private static final long SMALL_TABLE_CACHE_MILLIS = 1_000;

    private final Messenger messenger;
    private final Environment environment;

    /** By table id, when the workers last reported that it needs no prescan. */
    private final Map<Integer, Long> smallTableMillis = new HashMap<>();

    /** The calls to one group. They end with {@code result}. */
    private final class GroupScan {
        final CompletableFuture<Status> status = new CompletableFuture<>();
        final long startMillis = getNowMillis();
        final GroupPrescan request;
        final CompletableFuture<Void> result;
        final Set<Address> runningReplicas;

        GroupScan(GroupPrescan request, List<Address> replicas, CompletableFuture<Void> result) {
            this.request = request;
            this.result = result;
            this.runningReplicas = new HashSet<>(replicas);
            replicas.forEach(this::callReplica);
        }

        private void callReplica(Address replica) {
            if (!result.isDone()) {
                environment.whenComplete(
                        messenger.call(replica, GroupPrescan.TYPE, request, CALL_TIMEOUT),
                        answer -> handleAnswer(replica, answer),
                        _ -> finishReplica(replica));
            }
        }

        private void handleAnswer(Address replica, Status answer) {
            switch (answer) {
                case UNNECESSARY -> status.complete(answer);
                case INCOMPLETE -> callReplica(replica);
                case COMPLETE -> {
                    finishReplica(replica);
                    Duration peerWait = Duration.ofMillis(Math.max(MIN_PEER_WAIT_MILLIS, getNowMillis() - startMillis));
                    environment.getScheduler().schedule(peerWait, () -> status.complete(answer));
                    environment.getScheduler().schedule(RENEWAL_INTERVAL, () -> callReplica(replica));
                }
            }
        }

        private void finishReplica(Address replica) {
            runningReplicas.remove(replica);
            if (runningReplicas.isEmpty()) {
                status.complete(Status.COMPLETE);
            }
        }
    }

    PrescanClient(Messenger messenger) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
    }

    /** Completes {@code result} at the end, and stops early if the caller does. */
    void runPrescan(@Nullable Layout layout, PrescanRequest request, CompletableFuture<Void> result) {
        smallTableMillis.values().removeIf(millis -> millis < getNowMillis() - SMALL_TABLE_CACHE_MILLIS);
        if (layout == null || smallTableMillis.containsKey(request.tableId())) {
            result.complete(null);
            return;
        }
        byte[] bytes = request.encode();
        environment.whenComplete(
                Futures.collectAll(IntStream.range(0, layout.getGroupCount())
                        .mapToObj(group -> new GroupScan(
                                        new GroupPrescan(layout.generation(), group, bytes),
                                        layout.getReplicas(group),
                                        result)
                                .status)
                        .toList()),
                statuses -> {
                    if (Collections.max(statuses) == Status.UNNECESSARY) {
                        smallTableMillis.put(request.tableId(), getNowMillis());
                    }
                    result.complete(null);
                },
                result::completeExceptionally);
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
