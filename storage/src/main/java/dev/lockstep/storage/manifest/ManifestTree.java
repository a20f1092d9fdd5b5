package dev.lockstep.storage.manifest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.manifest.Manifest.Kind;
import dev.lockstep.storage.manifest.Manifest.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A payload and the blobs that it names, stored as an immutable tree of pages. A lease on the root retains all of it.
 *
 * <p>A tree shares its unchanged pages with the base from which it is written or read, so the I/O is proportional to the change.
 */
public final class ManifestTree {
    /** The base of a first version. */
    public static final ManifestTree EMPTY = new ManifestTree(new BlobId(0, 0), Map.of(), Map.of());

    /**
     * What a tree stores. The lists should keep their order from one version to the next.
     *
     * @param weakBlobs blobs that the tree names without retaining them
     * @param coldBlobs further retained blobs, which may leave the log nodes for cold storage, as the weak ones may
     */
    public record Content(byte[] payload, List<BlobId> retainedBlobs, List<BlobId> weakBlobs, List<BlobId> coldBlobs) {
        public Content(byte[] payload, List<BlobId> retainedBlobs, List<BlobId> weakBlobs) {
            this(payload, retainedBlobs, weakBlobs, List.of());
        }
    }

    private final BlobId root;
    private final Map<BlobId, Manifest> manifests;
    private final Map<BlobId, ByteBuffer> payloadPages;

    private ManifestTree(BlobId root, Map<BlobId, Manifest> manifests, Map<BlobId, ByteBuffer> payloadPages) {
        this.root = root;
        this.manifests = manifests;
        this.payloadPages = payloadPages;
    }

    /**
     * Makes one attempt to add the blobs of the trees at {@code roots} to {@code output}, weak ones only if they are in
     * {@code leasedBlobs}. After a failure, {@code output} includes the manifest that could not be read.
     */
    public static CompletableFuture<Void> collectBlobs(
            ObjectStore store, List<BlobId> roots, BlobRanges leasedBlobs, List<BlobId> output) {
        output.addAll(roots);
        ManifestTraversal traversal = new ManifestTraversal(store, Map.of(), _ -> false);
        return traversal
                .visitManifests(roots)
                .whenComplete((_, _) -> traversal.getManifests().values().stream()
                        .flatMap(manifest -> manifest.references().stream())
                        .filter(reference -> reference.kind() != Kind.WEAK || leasedBlobs.contains(reference.blob()))
                        .forEach(reference -> output.add(reference.blob())));
    }

    public BlobId getRoot() {
        return root;
    }

    public byte[] getPayload() {
        List<ByteBuffer> pages = listPayloadBlobs(root).map(payloadPages::get).toList();
        ByteBuffer payload = ByteBuffer.allocate(
                pages.stream().mapToInt(ByteBuffer::remaining).sum());
        pages.forEach(page -> payload.put(page.duplicate()));
        return payload.array();
    }

    List<BlobId> listColdBlobs() {
        return manifests.values().stream()
                .flatMap(manifest -> manifest.listBlobs(Kind.COLD).stream())
                .toList();
    }

    /** Makes one attempt to read the tree at {@code newRoot}, with this tree as its base. */
    public CompletableFuture<ManifestTree> readVersion(ObjectStore store, BlobId newRoot) {
        ManifestTraversal traversal = new ManifestTraversal(store, manifests, _ -> false);
        ManifestTree tree = new ManifestTree(newRoot, traversal.getManifests(), new LinkedHashMap<>());
        return traversal
                .visitManifests(List.of(newRoot))
                .thenCompose(_ -> ManifestTraversal.readInBatches(
                        tree.listPayloadBlobs(newRoot).distinct().toList(),
                        blob -> readPayloadPage(store, blob)
                                .thenAccept(page -> tree.payloadPages.put(blob, ByteBuffer.wrap(page)))))
                .thenApply(_ -> tree);
    }

    /** Writes {@code content} with this tree as its base, which must stay leased until the new root is. */
    public void writeVersion(ObjectClient client, Content content, Consumer<ManifestTree> receiver) {
        Map<BlobId, ByteBuffer> newPayloadPages = new LinkedHashMap<>();
        Map<BlobId, Manifest> newManifests = new LinkedHashMap<>();
        new PageUpload<>(client, payloadPages, ManifestTree::copyPage)
                .writePages(PageSplitter.splitPayload(content.payload), newPayloadPages, payloadBlobs -> {
                    List<Reference> references = new ArrayList<>(createReferences(Kind.PAYLOAD, payloadBlobs));
                    references.addAll(createReferences(Kind.OBJECT, content.retainedBlobs));
                    references.addAll(createReferences(Kind.COLD, content.coldBlobs));
                    references.addAll(createReferences(Kind.WEAK, content.weakBlobs));
                    writeLevel(
                            new PageUpload<>(client, manifests, Manifest.CODEC::encode),
                            references,
                            newManifests,
                            newRoot -> receiver.accept(new ManifestTree(newRoot, newManifests, newPayloadPages)));
                });
    }

    private static void writeLevel(
            PageUpload<Manifest> upload,
            List<Reference> references,
            Map<BlobId, Manifest> stored,
            Consumer<BlobId> rootReceiver) {
        upload.writePages(PageSplitter.splitReferences(references), stored, blobs -> {
            if (blobs.size() == 1) {
                rootReceiver.accept(blobs.getFirst());
            } else {
                writeLevel(upload, createReferences(Kind.MANIFEST, blobs), stored, rootReceiver);
            }
        });
    }

    /** A cached page is copied, since it may be a view of a whole earlier payload. */
    private CompletableFuture<byte[]> readPayloadPage(ObjectStore store, BlobId blob) {
        ByteBuffer cached = payloadPages.get(blob);
        return cached != null ? completedFuture(copyPage(cached)) : store.readBlob(blob);
    }

    private Stream<BlobId> listPayloadBlobs(BlobId blob) {
        Manifest manifest = requireNonNull(manifests.get(blob));
        return Stream.concat(
                manifest.listBlobs(Kind.PAYLOAD).stream(),
                manifest.listBlobs(Kind.MANIFEST).stream().flatMap(this::listPayloadBlobs));
    }

    private static byte[] copyPage(ByteBuffer page) {
        byte[] copy = new byte[page.remaining()];
        page.get(page.position(), copy);
        return copy;
    }

    private static List<Reference> createReferences(Kind kind, List<BlobId> blobs) {
        return blobs.stream().map(blob -> new Reference(kind, blob)).toList();
    }
}
