package dev.lockstep.storage.cold;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.storage.manifest.GarbageCollector;
import dev.lockstep.transport.Lane;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cold blobs that a start of the sequencers has inherited, but that neither the store nor a log node has. A copy of a cluster's
 * disks lacks those that the original has deleted since. Call it on the event loop.
 */
final class MissingBlobSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(MissingBlobSearch.class);

    private final GarbageCollector collector;
    private final Predicate<BlobId> isUnknown;
    private @Nullable Deque<BlobId> candidates;
    private CompletableFuture<?> search = completedFuture(true);
    private int missingCount;

    /** @param isUnknown whether this node owns a blob, and has it neither on its disk nor in its listing of the store */
    MissingBlobSearch(GarbageCollector collector, Predicate<BlobId> isUnknown) {
        this.collector = collector;
        this.isUnknown = isUnknown;
    }

    int getMissingCount() {
        return missingCount;
    }

    /** Call it after each complete listing of the store. It reads the manifests once, and each time one of the blobs that are still unknown. */
    void continueSearch() {
        if (search.isDone()) {
            search = candidates != null
                    ? checkCandidates(candidates)
                    : collector.listColdBlobs().thenCompose(blobs -> {
                        candidates = new ArrayDeque<>(blobs);
                        return checkCandidates(candidates);
                    });
        }
    }

    private CompletableFuture<Boolean> checkCandidates(Deque<BlobId> blobs) {
        blobs.removeIf(blob -> !collector.isReferenced(blob) || !isUnknown.test(blob));
        if (blobs.isEmpty()) {
            missingCount = 0;
            return completedFuture(true);
        }
        // Another log node may have the blob, and not have repaired this one yet.
        return collector
                .getStore()
                .readSlice(new BlobSlice(blobs.getFirst(), 0, 1), Lane.BULK)
                .handle((_, failure) -> failure == null)
                .thenApply(isReadable -> {
                    BlobId first = blobs.removeFirst();
                    if (isReadable) {
                        missingCount = Math.min(missingCount, blobs.size());
                        return true;
                    }
                    blobs.addLast(first);
                    if (missingCount == 0) {
                        LOGGER.error(
                                "Cold storage lacks up to blobCount={} that this cluster needs, such as blob={}; if it runs on a copy of the disks, the original has deleted them",
                                blobs.size(),
                                first);
                    }
                    missingCount = blobs.size();
                    return false;
                });
    }
}
