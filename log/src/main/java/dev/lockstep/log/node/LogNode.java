package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogProtocol;
import dev.lockstep.log.LogProtocol.InventoryRequest;
import dev.lockstep.log.LogProtocol.InventoryResponse;
import dev.lockstep.log.LogProtocol.ReadResponse;
import dev.lockstep.log.LogProtocol.WriteRequest;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one machine's share of the blobs, and in the background repairs, scrubs and compacts them.
 *
 * <p>Log nodes never vote: blobs are immutable and checksummed, so a node with an empty, old or damaged disk only lacks
 * copies. Create and call it on the event loop.
 */
public final class LogNode {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogNode.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SCRUB_PAUSE = Duration.ofSeconds(30);
    private static final long SCRUB_BYTES_PER_MILLI = 4_000;
    private static final long MIN_SCRUB_MILLIS_PER_BLOB = 20;

    private final Messenger messenger;
    private final Environment environment;
    private final LogClient client;
    private final BlobStore store;
    private final RepairThrottle repairThrottle;
    private final RecentBlobs recentBlobs = new RecentBlobs();
    private final Set<BlobId> damagedBlobs = new LinkedHashSet<>();
    private final CompletableFuture<Void> loaded;
    private List<BlobId> newBlobs = new ArrayList<>();
    private List<BlobId> settlingBlobs = List.of();
    private @Nullable Repairer repairer;
    private ColdTier coldTier = ColdTier.NONE;
    private long newestBlobUptimeMillis;

    /** Starts the node. {@code client} supplies the membership view. */
    public LogNode(Messenger messenger, LogClient client) {
        this.messenger = messenger;
        this.repairThrottle = new RepairThrottle(messenger.getEnvironment());
        this.environment = messenger.getEnvironment();
        this.client = client;
        this.store = new BlobStore(environment, damagedBlobs::add);
        this.loaded = store.loadSegments().thenRun(() -> store.getBlobs().forEach(this::recordBlobUptime));
        for (Lane lane : Lane.values()) {
            ReadThrottle throttle = new ReadThrottle(environment, lane);
            serve(LogProtocol.getWriteType(lane), (_, request) -> writeBlob(request));
            serve(
                    LogProtocol.getReadType(lane),
                    (source, slice) ->
                            throttle.runRead(source, store.getSliceBytes(slice), () -> readSlice(slice, lane)));
        }
        serve(LogProtocol.INVENTORY, (_, request) -> completedFuture(takeInventory(request)));
        environment.getMetrics().gauge("lockstep.log.blobs", store, BlobStore::getBlobCount);
        environment.whenComplete(loaded, _ -> startMaintenance(), environment::halt);
    }

    public void setColdTier(ColdTier tier) {
        coldTier = tier;
    }

    /** Returns the blobs of which this node has a copy. */
    public List<BlobId> listBlobs() {
        return store.getBlobs();
    }

    /** Returns the verified bytes of this node's own copy. */
    public CompletableFuture<Optional<ByteBuffer>> readCopy(BlobId blob) {
        return store.readBlob(blob);
    }

    /** Deletes this node's copy of a blob that the cold tier holds. */
    public void evictCopy(BlobId blob) {
        store.removeBlob(blob);
    }

    public CompletableFuture<?> writeCopy(BlobId blob, ByteBuffer data) {
        return writeBlob(new WriteRequest(blob, BlobKind.COPY, data));
    }

    /** Returns whether this node should hold {@code blob} under its current view. */
    public boolean ownsBlob(BlobId blob) {
        return client.getPlacement().getOwners(blob).contains(messenger.getLocalAddress());
    }

    /** Returns whether the disk has twice the free space at which the node refuses input. */
    public boolean hasSpareSpace() {
        return store.hasSpareSpace();
    }

    /** Deletes the blobs that {@code fence} declares garbage. */
    public void collectGarbage(GarbageFence fence) {
        if (loaded.isDone()) {
            store.collectGarbage(fence);
        }
    }

    /** Keeps space for the checkpoint of the input from {@code uptimeMillis} on, which no checkpoint may cover yet. */
    public void setReplayFloor(long uptimeMillis) {
        store.setReplayFloor(uptimeMillis);
    }

    /** Returns whether a copy of {@code blob} is durable here, as far as the node knows. */
    public boolean containsBlob(BlobId blob) {
        return store.containsBlob(blob);
    }

    /** Returns whether this node has found that {@code blob} is garbage, whether or not it stores a copy. */
    public boolean isGarbage(BlobId blob) {
        return store.isGarbage(blob);
    }

    /** Returns a future that completes once the node has loaded its files. */
    public CompletableFuture<Void> waitUntilLoaded() {
        return loaded;
    }

    /** Returns the creation uptime of the newest blob that the loaded node has stored. */
    public long getNewestBlobUptimeMillis() {
        return newestBlobUptimeMillis;
    }

    public int getBlobCount() {
        return store.getBlobCount();
    }

    /** Returns the size of the segment files, garbage included. */
    public long getStoredBytes() {
        return store.getStoredBytes();
    }

    /**
     * Returns how many copies are damaged or unchecked here, or not yet confirmed elsewhere under the current view, apart from
     * those of the last seconds.
     */
    public int getUnverifiedCount() {
        return damagedBlobs.size()
                + store.getUncheckedCount()
                + (repairer == null || repairer.isOutdated() ? store.getBlobCount() : repairer.getUnverifiedCount());
    }

    /** Returns whether the node is draining and other nodes hold all of its blobs. */
    public boolean isDrained() {
        return loaded.isDone() && isDraining() && store.getBlobCount() == 0;
    }

    private <Q, R> void serve(RpcType<Q, R> type, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        messenger.register(type, (source, request) -> loaded.thenCompose(_ -> handler.apply(source, request)));
    }

    private CompletableFuture<Empty> writeBlob(WriteRequest request) {
        if (isDraining()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "log node address=%s is draining", messenger.getLocalAddress());
        }
        if (request.kind() == BlobKind.INPUT) {
            recentBlobs.addBlob(request.blob(), request.data());
            repairThrottle.recordInput();
        }
        return store.writeBlob(request.blob(), request.kind(), request.data()).thenApply(_ -> {
            newBlobs.add(request.blob());
            recordBlobUptime(request.blob());
            return new Empty();
        });
    }

    /** A response from the cache is encoded in the same turn of the event loop, while its bytes are valid. */
    private CompletableFuture<ReadResponse> readSlice(BlobSlice slice, Lane lane) {
        ByteBuffer cached = recentBlobs.readSlice(slice);
        return cached != null
                ? completedFuture(new ReadResponse(cached))
                : store.readSlice(slice, lane)
                        .thenCompose(data -> data.isPresent() ? completedFuture(data) : coldTier.readSlice(slice))
                        .thenApply(data -> new ReadResponse(data.orElse(null)));
    }

    private InventoryResponse takeInventory(InventoryRequest request) {
        return new InventoryResponse(
                client.getPlacement().getView().version(),
                request.blobs().stream().filter(this::isMissing).collect(Collectors.toCollection(LinkedHashSet::new)),
                request.blobs().stream()
                        .filter(store::isUnchecked)
                        .collect(Collectors.toCollection(LinkedHashSet::new)));
    }

    private boolean isMissing(BlobId blob) {
        return store.isMissing(blob) && !coldTier.isOffloaded(blob);
    }

    private void recordBlobUptime(BlobId blob) {
        newestBlobUptimeMillis = Math.max(newestBlobUptimeMillis, blob.getCreatedUptimeMillis());
    }

    private boolean isDraining() {
        return client.getPlacement().getView().isDraining(messenger.getLocalAddress());
    }

    private void startMaintenance() {
        LOGGER.info("Loaded blobCount={} with storedBytes={}", store.getBlobCount(), store.getStoredBytes());
        environment.getScheduler().scheduleRepeating(MAINTENANCE_INTERVAL, this::repairCopies);
        BlobSweep.start(environment, MAINTENANCE_INTERVAL, store::findBlobsToCompact, store::moveBlob);
        BlobSweep.start(environment, MAINTENANCE_INTERVAL, () -> List.copyOf(damagedBlobs), this::restoreBlob);
        BlobSweep.start(environment, MAINTENANCE_INTERVAL, store::getUncheckedBlobs, store::readBlob);
        BlobSweep.start(environment, SCRUB_PAUSE, store::getBlobs, this::scrubBlob);
    }

    /** A new blob waits for one interval, in which its writer normally completes the other copies. */
    private void repairCopies() {
        if (repairer == null || repairer.isOutdated()) {
            repairer = new Repairer(messenger, store, repairThrottle, client::getPlacement);
        }
        settlingBlobs.forEach(repairer::addBlob);
        settlingBlobs = newBlobs;
        newBlobs = new ArrayList<>();
        repairer.verifyOwners();
    }

    /** Reads and thereby verifies {@code blob}, and then waits long enough to bound the disk load. */
    private CompletableFuture<Void> scrubBlob(BlobId blob) {
        if (!store.containsBlob(blob)) {
            return completedFuture(null);
        }
        return store.readBlob(blob).thenCompose(data -> {
            long delayMillis =
                    MIN_SCRUB_MILLIS_PER_BLOB + data.map(ByteBuffer::remaining).orElse(0) / SCRUB_BYTES_PER_MILLI;
            CompletableFuture<Void> delay = new CompletableFuture<>();
            environment.getScheduler().schedule(Duration.ofMillis(delayMillis), () -> delay.complete(null));
            return delay;
        });
    }

    private CompletableFuture<Void> restoreBlob(BlobId blob) {
        if (!(isMissing(blob) || store.isUnchecked(blob)) || isDraining()) {
            damagedBlobs.remove(blob);
            return completedFuture(null);
        }
        return client.read(blob, Lane.BULK)
                .thenCompose(data -> writeCopy(blob, ByteBuffer.wrap(data)))
                .thenAccept(_ -> damagedBlobs.remove(blob))
                .exceptionallyCompose(_ -> abandonIfAbsent(blob));
    }

    private CompletableFuture<Void> abandonIfAbsent(BlobId blob) {
        return new CopySearch(messenger, client).checkAbsence(blob).thenAccept(isAbsent -> {
            if (isAbsent && damagedBlobs.remove(blob)) {
                LOGGER.error(
                        "No log node has an intact copy of blob={}; it is lost if its write was acknowledged", blob);
            }
        });
    }
}
