package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogProtocol;
import dev.lockstep.log.LogProtocol.InventoryRequest;
import dev.lockstep.log.LogProtocol.InventoryResponse;
import dev.lockstep.log.LogProtocol.WriteRequest;
import dev.lockstep.log.Placement;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Copies this node's blobs to those of their owners that lack them, under one version of the membership view.
 *
 * <p>Every restart of a log node changes the view, so an empty or old disk is noticed without being detected. A copy on
 * a node that is not an owner is dropped once a full set of owners has confirmed theirs under the same view; two nodes
 * can therefore never drop their copies in reliance on each other. An owner's unchecked copy confirms nothing.
 */
final class Repairer {
    private static final int BATCH_SIZE = 512;
    private static final int MAX_QUEUED_COUNT_PER_CALL = 16_384;
    private static final long COPY_WINDOW_BYTES = 2 << 20;

    /** The reads of a window queue on their files ahead of live appends, which matters on a slow disk. */
    private static final int COPY_WINDOW_COUNT = 32;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The blobs that one owner has not confirmed yet. Each owner has its own, so a dead one blocks no other. */
    private static final class OwnerQueue {
        final Set<BlobId> blobs = new LinkedHashSet<>();
        boolean isBusy;
    }

    private final Messenger messenger;
    private final BlobStore store;
    private final RepairThrottle throttle;
    private final Placement placement;
    private final Map<Address, OwnerQueue> queues = new TreeMap<>();
    private final Map<BlobId, Set<Address>> surplusConfirmations = new HashMap<>();
    private final Supplier<Placement> currentPlacement;
    private final Deque<BlobId> unqueuedBlobs;

    Repairer(Messenger messenger, BlobStore store, RepairThrottle throttle, Supplier<Placement> currentPlacement) {
        this.messenger = messenger;
        this.store = store;
        this.throttle = throttle;
        this.currentPlacement = currentPlacement;
        this.placement = currentPlacement.get();
        List<BlobId> blobs = store.getBlobs();
        // The holders of a blob take different orders, so that they seldom both send it.
        Collections.shuffle(blobs, messenger.getEnvironment().getRandom());
        this.unqueuedBlobs = new ArrayDeque<>(blobs);
    }

    /** Returns whether the view has changed, after which this repairer does nothing. */
    boolean isOutdated() {
        return currentPlacement.get() != placement;
    }

    int getUnverifiedCount() {
        return unqueuedBlobs.size()
                + queues.values().stream().mapToInt(queue -> queue.blobs.size()).sum();
    }

    void addBlob(BlobId blob) {
        for (Address owner : placement.getOwners(blob)) {
            if (!owner.equals(messenger.getLocalAddress())) {
                queues.computeIfAbsent(owner, _ -> new OwnerQueue()).blobs.add(blob);
            }
        }
    }

    /** Resumes the work for each owner. It continues by itself until it is done or something fails. */
    void verifyOwners() {
        // Queueing a large store at once would stall the writes on all log nodes at the same moment.
        for (int count = 0; count < MAX_QUEUED_COUNT_PER_CALL && !unqueuedBlobs.isEmpty(); count++) {
            addBlob(unqueuedBlobs.removeLast());
        }
        queues.forEach(this::verifyBatch);
    }

    private void verifyBatch(Address owner, OwnerQueue queue) {
        if (queue.isBusy || queue.blobs.isEmpty() || isOutdated()) {
            return;
        }
        queue.isBusy = true;
        List<BlobId> batch = queue.blobs.stream().limit(BATCH_SIZE).toList();
        CompletableFuture<Boolean> verification = messenger
                .call(owner, LogProtocol.INVENTORY, new InventoryRequest(batch), TIMEOUT)
                .thenCompose(response -> handleInventory(owner, queue, batch, response));
        messenger
                .getEnvironment()
                .whenComplete(
                        verification,
                        isSameView -> {
                            queue.isBusy = false;
                            if (isSameView) {
                                verifyBatch(owner, queue);
                            }
                        },
                        _ -> queue.isBusy = false);
    }

    /** Sends the missing blobs and leaves them in the queue, so that the next inventory confirms them. */
    private CompletableFuture<Boolean> handleInventory(
            Address owner, OwnerQueue queue, List<BlobId> batch, InventoryResponse response) {
        boolean isSameView = response.viewVersion() == placement.getView().version() && !isOutdated();
        List<BlobId> missingBlobs = new ArrayList<>();
        for (BlobId blob : batch) {
            if (!store.containsBlob(blob)) {
                queue.blobs.remove(blob);
                surplusConfirmations.remove(blob);
            } else if (response.missingBlobs().contains(blob)) {
                missingBlobs.add(blob);
            } else if (isSameView) {
                queue.blobs.remove(blob);
                confirmCopy(blob, owner, response.uncheckedBlobs().contains(blob));
            }
        }
        return copyBlobs(owner, missingBlobs.iterator()).thenApply(_ -> isSameView);
    }

    /** Sends a window of blobs at a time, so that small ones share the owner's fsync. */
    private CompletableFuture<Void> copyBlobs(Address owner, Iterator<BlobId> blobs) {
        if (!blobs.hasNext() || isOutdated()) {
            return completedFuture(null);
        }
        List<CompletableFuture<?>> copies = new ArrayList<>();
        long sizeBytes = 0;
        while (blobs.hasNext() && sizeBytes < COPY_WINDOW_BYTES && copies.size() < COPY_WINDOW_COUNT) {
            BlobId blob = blobs.next();
            sizeBytes += store.getSliceBytes(new BlobSlice(blob, 0, LogClient.MAX_BLOB_BYTES));
            copies.add(store.readBlob(blob)
                    .thenCompose(data -> data.isEmpty()
                            ? completedFuture(null)
                            : messenger.call(
                                    owner,
                                    LogProtocol.getWriteType(Lane.BULK),
                                    new WriteRequest(blob, BlobKind.COPY, data.get()),
                                    TIMEOUT)));
        }
        copies.add(throttle.chargeBytes(sizeBytes));
        return CompletableFuture.allOf(copies.toArray(CompletableFuture[]::new))
                .thenCompose(_ -> copyBlobs(owner, blobs));
    }

    /** An owner repairs its unchecked copy by itself if that proves damaged, so only a surplus copy waits for it. */
    private void confirmCopy(BlobId blob, Address owner, boolean isUnchecked) {
        if (placement.getOwners(blob).contains(messenger.getLocalAddress())) {
            return;
        }
        if (isUnchecked) {
            unqueuedBlobs.addFirst(blob);
            return;
        }
        Set<Address> confirmations = surplusConfirmations.computeIfAbsent(blob, _ -> new HashSet<>());
        confirmations.add(owner);
        if (confirmations.size() == placement.getView().copyCount() && placement.isWriteQuorum(confirmations)) {
            surplusConfirmations.remove(blob);
            store.removeBlob(blob);
        }
    }
}
