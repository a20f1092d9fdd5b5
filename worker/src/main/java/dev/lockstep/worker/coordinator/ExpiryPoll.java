package dev.lockstep.worker.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.storage.BlobRanges;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the workers which feed history has expired, while the log nodes' disks are too full for the checkpoint that would release it.
 * Only a worker that counts as dead may fail to reply.
 */
final class ExpiryPoll {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryPoll.class);
    private static final long MIN_INTERVAL_MILLIS = 5_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /**
     * @param checkpoint the newest one when the poll began
     * @param expiredBlobs saved history that has expired on every replica that refers to it
     * @param silentWorkers the workers that did not reply
     */
    record Result(Checkpoint checkpoint, BlobRanges expiredBlobs, List<Address> silentWorkers) {}

    private final Messenger messenger;
    private final Environment environment;
    private final WorkerHealth health;
    private long nextStartMillis = Long.MIN_VALUE;
    private @Nullable Result result;

    ExpiryPoll(Messenger messenger, WorkerHealth health) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.health = health;
    }

    /** Returns false, and does nothing, during a poll and shortly after one. */
    boolean startPoll(Topology topology) {
        if (environment.getClock().getMonotonicMillis() < nextStartMillis) {
            return false;
        }
        nextStartMillis = Long.MAX_VALUE;
        List<Address> silentWorkers = new ArrayList<>();
        environment.whenComplete(
                Futures.collectAll(topology.getLayouts().stream()
                                .flatMap(layout -> layout.getWorkers().stream())
                                .distinct()
                                .map(worker -> fetchUsage(worker, silentWorkers))
                                .toList())
                        .thenApply(HistoryUsage::merge),
                usage -> finishPoll(new Result(
                        topology.checkpoint(), usage.expiredBlobs().withoutBlobs(usage.neededBlobs()), silentWorkers)),
                failure -> {
                    LOGGER.warn("Cannot find the expired feed history: {}", failure.getMessage());
                    finishPoll(null);
                });
        return true;
    }

    @Nullable
    Result takeResult() {
        Result taken = result;
        result = null;
        return taken;
    }

    private void finishPoll(@Nullable Result found) {
        result = found;
        nextStartMillis = environment.getClock().getMonotonicMillis() + MIN_INTERVAL_MILLIS;
    }

    private CompletableFuture<HistoryUsage> fetchUsage(Address worker, List<Address> silentWorkers) {
        return messenger.call(worker, HistoryUsage.TYPE, new Empty(), TIMEOUT).exceptionallyCompose(failure -> {
            if (!health.isDead(worker)) {
                return CompletableFuture.failedFuture(failure);
            }
            silentWorkers.add(worker);
            return completedFuture(HistoryUsage.NONE);
        });
    }
}
