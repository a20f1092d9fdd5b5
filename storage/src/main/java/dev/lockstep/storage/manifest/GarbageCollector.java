package dev.lockstep.storage.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.manifest.Manifest.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which blobs the leases reach. Each store's owner runs one and deletes the other blobs, so the sequencers never see a
 * list of objects. It has no durable state, and reads only the manifests that are new since its last update.
 */
public final class GarbageCollector {
    /** A manifest's references. Those to other blobs are fingerprints, whose collision would only retain a blob for longer. */
    private record TracedManifest(List<BlobId> children, long[] hotBlobs, long[] coldBlobs, long[] weakBlobs) {}

    private final ObjectStore store;
    private final Map<BlobId, TracedManifest> reachableManifests = new HashMap<>();
    private final Multiset<BlobId> manifestCounts = HashMultiset.create();
    private final BlobCounts hotCounts = new BlobCounts();
    private final BlobCounts coldCounts = new BlobCounts();
    private final BlobCounts weakCounts = new BlobCounts();

    /** The manifests that a failed update has read, so that a retry makes progress. */
    private Map<BlobId, Manifest> fetchedManifests = Map.of();

    private List<BlobId> roots = List.of();
    private BlobRanges leasedBlobs = BlobRanges.EMPTY;
    private long leasesUptimeMillis = Long.MIN_VALUE;

    public GarbageCollector(ObjectStore store) {
        this.store = store;
    }

    /** Returns false only if no lease will ever reach {@code blob} again. A blob that is newer than the leases may have a later one. */
    public boolean isLeased(BlobId blob) {
        return blob.getCreatedUptimeMillis() >= leasesUptimeMillis || isReferenced(blob);
    }

    public long getLeasesUptimeMillis() {
        return leasesUptimeMillis;
    }

    /** Returns whether one of the adopted leases reaches {@code blob}. */
    public boolean isReferenced(BlobId blob) {
        return coldCounts.containsBlob(blob)
                || hotCounts.containsBlob(blob)
                || manifestCounts.contains(blob)
                || leasedBlobs.contains(blob);
    }

    /** Makes one attempt to list the blobs that the adopted leases reach and that are {@linkplain #isCold cold}. It reads all manifests again. */
    public CompletableFuture<List<BlobId>> listColdBlobs() {
        List<BlobId> blobs = new ArrayList<>();
        return ManifestTree.collectBlobs(store, roots, leasedBlobs, blobs)
                .thenApply(_ -> blobs.stream().filter(this::isCold).distinct().toList());
    }

    public ObjectStore getStore() {
        return store;
    }

    /** Returns whether a manifest names {@code blob}, and none needs it on the log nodes. */
    public boolean isCold(BlobId blob) {
        return (coldCounts.containsBlob(blob) || weakCounts.containsBlob(blob)) && !hotCounts.containsBlob(blob);
    }

    /**
     * Adopts {@code leases}, which are all those committed at {@code uptimeMillis}. Keeps the previous ones if a manifest cannot be
     * read. Calls must not overlap.
     */
    public CompletableFuture<Void> updateLeases(List<Lease> leases, long uptimeMillis) {
        List<BlobId> newRoots =
                leases.stream().flatMap(lease -> lease.roots().stream()).toList();
        ManifestTraversal traversal = new ManifestTraversal(store, fetchedManifests, reachableManifests::containsKey);
        fetchedManifests = traversal.getManifests();
        return traversal.visitManifests(newRoots).thenRun(() -> {
            newRoots.forEach(this::addReference);
            roots.forEach(this::removeReference);
            roots = newRoots;
            leasedBlobs = BlobRanges.mergeSets(leases.stream().map(Lease::blobs));
            leasesUptimeMillis = uptimeMillis;
            fetchedManifests = Map.of();
        });
    }

    private void addReference(BlobId blob) {
        if (manifestCounts.add(blob, 1) == 0) {
            Manifest manifest = requireNonNull(fetchedManifests.get(blob));
            TracedManifest traced = new TracedManifest(
                    manifest.listBlobs(Kind.MANIFEST),
                    listFingerprints(manifest, Set.of(Kind.PAYLOAD, Kind.OBJECT)),
                    listFingerprints(manifest, Set.of(Kind.COLD)),
                    listFingerprints(manifest, Set.of(Kind.WEAK)));
            reachableManifests.put(blob, traced);
            addCounts(traced, 1);
            traced.children.forEach(this::addReference);
        }
    }

    private void removeReference(BlobId blob) {
        if (manifestCounts.remove(blob, 1) == 1) {
            TracedManifest traced = requireNonNull(reachableManifests.remove(blob));
            addCounts(traced, -1);
            traced.children.forEach(this::removeReference);
        }
    }

    private void addCounts(TracedManifest traced, int increment) {
        hotCounts.addCounts(traced.hotBlobs, increment);
        coldCounts.addCounts(traced.coldBlobs, increment);
        weakCounts.addCounts(traced.weakBlobs, increment);
    }

    private static long[] listFingerprints(Manifest manifest, Set<Kind> kinds) {
        return manifest.references().stream()
                .filter(reference -> kinds.contains(reference.kind()))
                .mapToLong(reference -> reference.blob().getFingerprint())
                .toArray();
    }
}
