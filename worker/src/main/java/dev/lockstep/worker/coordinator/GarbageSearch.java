package dev.lockstep.worker.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogProtocol;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.worker.checkpoint.GroupManifest;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the blobs that the next checkpoint would free, while the log nodes' disks are too full for that checkpoint.
 *
 * <p>The log nodes are asked before the workers, so a blob that a running worker has begun to write is among its needed ones.
 * Only a worker that counts as dead may fail to reply. It may be paused, so it must be evicted before unused blobs are released.
 */
final class GarbageSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(GarbageSearch.class);
    private static final long MIN_INTERVAL_MILLIS = 5_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /**
     * @param checkpoint the newest one when the search began
     * @param unusedBlobs stored blobs that no worker needs; a checkpoint or a report may still list them
     * @param expiredBlobs saved history that has expired on every replica that refers to it
     * @param checkpointBlobs all blobs of {@code checkpoint}, or null unless they were requested
     * @param silentWorkers the workers that did not reply, whose replicas may refer to {@code unusedBlobs}
     */
    record Result(
            Checkpoint checkpoint,
            Set<BlobId> unusedBlobs,
            Set<BlobId> expiredBlobs,
            @Nullable Set<BlobId> checkpointBlobs,
            List<Address> silentWorkers) {}

    private final Messenger messenger;
    private final Environment environment;
    private final LogClient log;
    private final WorkerHealth health;
    private final Supplier<Topology> topology;
    private long nextStartMillis = Long.MIN_VALUE;
    private @Nullable Result result;

    GarbageSearch(Messenger messenger, LogClient log, WorkerHealth health, Supplier<Topology> topology) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.log = log;
        this.health = health;
        this.topology = topology;
    }

    /** Does nothing during a search and shortly after one. */
    void startSearch(boolean listsCheckpointBlobs) {
        if (environment.getClock().getMonotonicMillis() < nextStartMillis) {
            return;
        }
        nextStartMillis = Long.MAX_VALUE;
        Checkpoint checkpoint = topology.get().checkpoint();
        CompletableFuture<@Nullable Set<BlobId>> listing = listsCheckpointBlobs
                ? GroupManifest.readBlobIds(new ObjectClient(environment, log), checkpoint)
                        .handle((blobs, _) -> blobs)
                : completedFuture(null);
        environment.whenComplete(
                listing.thenCompose(checkpointBlobs -> listStoredBlobs()
                        .thenCompose(storedBlobs -> findGarbage(checkpoint, checkpointBlobs, storedBlobs))),
                this::finishSearch,
                failure -> {
                    LOGGER.warn("Cannot search for unused blobs: {}", failure.getMessage());
                    finishSearch(null);
                });
    }

    @Nullable
    Result takeResult() {
        Result taken = result;
        result = null;
        return taken;
    }

    private void finishSearch(@Nullable Result found) {
        result = found;
        nextStartMillis = environment.getClock().getMonotonicMillis() + MIN_INTERVAL_MILLIS;
    }

    private CompletableFuture<List<BlobId>> listStoredBlobs() {
        return Futures.collectAll(log.getPlacement().getView().members().stream()
                        .map(member -> messenger
                                .call(member.address(), LogProtocol.LIST_WORKER_BLOBS, new Empty(), TIMEOUT)
                                .thenApply(LogProtocol.WorkerBlobs::blobs)
                                .exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** The blobs of a group that is silent as a whole are its only history after the checkpoint, so no blob counts as unused then. */
    private CompletableFuture<Result> findGarbage(
            Checkpoint checkpoint, @Nullable Set<BlobId> checkpointBlobs, List<BlobId> storedBlobs) {
        List<Layout> layouts = topology.get().getLayouts();
        List<Address> silentWorkers = new ArrayList<>();
        return Futures.collectAll(layouts.stream()
                        .flatMap(layout -> layout.getWorkers().stream())
                        .distinct()
                        .map(worker -> fetchUsage(worker, silentWorkers))
                        .toList())
                .thenApply(BlobUsage::merge)
                .thenApply(usage -> {
                    boolean hasSilentGroup = !layouts.isEmpty()
                            && layouts.getFirst().groups().stream().anyMatch(silentWorkers::containsAll);
                    return new Result(
                            checkpoint,
                            hasSilentGroup ? Set.of() : removeNeededBlobs(storedBlobs, usage),
                            removeNeededBlobs(usage.expiredBlobs(), usage),
                            checkpointBlobs,
                            silentWorkers);
                });
    }

    private CompletableFuture<BlobUsage> fetchUsage(Address worker, List<Address> silentWorkers) {
        return messenger.call(worker, BlobUsage.TYPE, new Empty(), TIMEOUT).exceptionallyCompose(failure -> {
            if (!health.isDead(worker)) {
                return CompletableFuture.failedFuture(failure);
            }
            silentWorkers.add(worker);
            return completedFuture(new BlobUsage(List.of(), List.of()));
        });
    }

    private static Set<BlobId> removeNeededBlobs(List<BlobId> blobs, BlobUsage usage) {
        Set<BlobId> remaining = new LinkedHashSet<>(blobs);
        usage.neededBlobs().forEach(remaining::remove);
        return remaining;
    }
}
