package dev.lockstep.storage.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.manifest.Manifest.Kind;
import dev.lockstep.storage.manifest.Manifest.Reference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which blobs the leases reach. Each store's owner runs one and deletes the other blobs, so the sequencers never see a
 * list of objects. It has no durable state, and reads only the manifests that are new since its last update.
 */
public final class GarbageCollector {
    private final ObjectStore store;
    private final Map<BlobId, Manifest> reachableManifests = new HashMap<>();
    private final Multiset<BlobId> referenceCounts = HashMultiset.create();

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
        return blob.getCreatedUptimeMillis() >= leasesUptimeMillis
                || referenceCounts.contains(blob)
                || leasedBlobs.contains(blob);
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
            newRoots.forEach(root -> addReference(new Reference(Kind.MANIFEST, root)));
            roots.forEach(root -> removeReference(new Reference(Kind.MANIFEST, root)));
            roots = newRoots;
            leasedBlobs = BlobRanges.mergeSets(leases.stream().map(Lease::blobs));
            leasesUptimeMillis = uptimeMillis;
            fetchedManifests = Map.of();
        });
    }

    private void addReference(Reference reference) {
        BlobId blob = reference.blob();
        if (reference.kind() != Kind.WEAK && referenceCounts.add(blob, 1) == 0 && reference.kind() == Kind.MANIFEST) {
            Manifest manifest = requireNonNull(fetchedManifests.get(blob));
            reachableManifests.put(blob, manifest);
            manifest.references().forEach(this::addReference);
        }
    }

    private void removeReference(Reference reference) {
        BlobId blob = reference.blob();
        if (reference.kind() != Kind.WEAK
                && referenceCounts.remove(blob, 1) == 1
                && reference.kind() == Kind.MANIFEST) {
            requireNonNull(reachableManifests.remove(blob)).references().forEach(this::removeReference);
        }
    }
}
