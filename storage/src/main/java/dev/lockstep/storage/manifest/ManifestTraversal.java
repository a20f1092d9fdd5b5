package dev.lockstep.storage.manifest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectStore;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** One breadth-first attempt to read the manifests below some roots. */
final class ManifestTraversal {
    static final int MAX_PARALLEL_READ_COUNT = 32;

    private final ObjectStore store;
    private final Map<BlobId, Manifest> cachedManifests;
    private final Predicate<BlobId> isSkipped;
    private final Map<BlobId, Manifest> manifests = new LinkedHashMap<>();

    /** Reads none of {@code cachedManifests}, and does not visit the subtree of a manifest that {@code isSkipped}. */
    ManifestTraversal(ObjectStore store, Map<BlobId, Manifest> cachedManifests, Predicate<BlobId> isSkipped) {
        this.store = store;
        this.cachedManifests = cachedManifests;
        this.isSkipped = isSkipped;
    }

    /** Returns the manifests visited so far. */
    Map<BlobId, Manifest> getManifests() {
        return manifests;
    }

    CompletableFuture<Void> visitManifests(Collection<BlobId> roots) {
        List<BlobId> level = roots.stream()
                .distinct()
                .filter(blob -> !manifests.containsKey(blob) && !isSkipped.test(blob))
                .toList();
        if (level.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return readInBatches(level, this::visitManifest)
                .thenCompose(_ -> visitManifests(level.stream()
                        .flatMap(blob -> requireNonNull(manifests.get(blob)).listBlobs(Manifest.Kind.MANIFEST).stream())
                        .toList()));
    }

    /** Runs {@code read} for each of {@code blobs}, with bounded parallelism. No read is pending when the result completes. */
    static CompletableFuture<Void> readInBatches(List<BlobId> blobs, Function<BlobId, CompletableFuture<?>> read) {
        CompletableFuture<Void> progress = CompletableFuture.allOf();
        for (List<BlobId> batch : Lists.partition(blobs, MAX_PARALLEL_READ_COUNT)) {
            progress = progress.thenCompose(
                    _ -> CompletableFuture.allOf(batch.stream().map(read).toArray(CompletableFuture[]::new)));
        }
        return progress;
    }

    private CompletableFuture<Void> visitManifest(BlobId blob) {
        Manifest cached = cachedManifests.get(blob);
        CompletableFuture<Manifest> read =
                cached != null ? completedFuture(cached) : store.readBlob(blob).thenApply(Manifest.CODEC::decode);
        return read.thenAccept(manifest -> manifests.put(blob, manifest));
    }
}
