package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.StoredRelation;
import dev.lockstep.dataflow.read.StoredRowReader;
import dev.lockstep.gateway.read.ComputeThreads;
import dev.lockstep.log.BlobId;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.DefinitionLimits;
import dev.lockstep.query.RowScan;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads the objects of snapshots and bases, and caches their decoded manifests and indexes. Confined to the event loop. */
public final class ExportReader {
    private static final int HEAP_SHARE_DIVISOR = 32;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;
    private static final int ENTRY_BYTES = 1024;

    private final ObjectClient objects;
    private final ComputeThreads threads;

    /** The keys name immutable blobs. */
    private final Cache<Object, Decoded> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR)
            .<Object, Decoded>weigher((_, decoded) -> Ints.saturatedCast(ENTRY_BYTES + decoded.heapBytes))
            .build();

    /** Concurrent readers share one decoded value, also if it is too large for the cache. */
    private final Map<Object, CompletableFuture<Decoded>> pendingLoads = new HashMap<>();

    /** A catalog's encoding is compressed, so its length says little about its heap. */
    record SizedCatalog(Catalog catalog, long heapBytes) {
        static SizedCatalog decode(byte[] bytes) {
            Catalog catalog = CatalogCodec.decode(bytes);
            return new SizedCatalog(catalog, DefinitionLimits.estimateHeapBytes(catalog));
        }
    }

    private record Decoded(Object value, long heapBytes) {
        static Decoded of(Object value, int encodedBytes) {
            return new Decoded(
                    value,
                    value instanceof SizedCatalog sized
                            ? sized.heapBytes
                            : (long) HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes);
        }
    }

    record ByteRange(ObjectLocator object, int offset, int length) {
        static ByteRange of(ExportManifest manifest, Extent extent) {
            return new ByteRange(
                    manifest.locateObject(manifest.objects().get(extent.objectIndex())),
                    extent.offset(),
                    extent.length());
        }
    }

    ExportReader(Environment environment, ObjectClient objects) {
        this.objects = objects;
        this.threads = new ComputeThreads(environment, "snapshot-reader", 2);
    }

    ComputeThreads getThreads() {
        return threads;
    }

    CompletableFuture<ExportManifest> readManifest(Lease lease) {
        BlobId root = lease.roots().getFirst();
        return readCached(
                root,
                () -> ManifestTree.EMPTY.readVersion(objects.getStore(), root).thenApply(ManifestTree::getPayload),
                ExportManifest::decodePayload,
                ExportManifest.class);
    }

    <T> CompletableFuture<T> readMetadata(
            ExportManifest manifest, Extent extent, Function<byte[], T> decoder, Class<T> type) {
        ByteRange range = ByteRange.of(manifest, extent);
        return readCached(range, () -> readRange(range), decoder, type);
    }

    CompletableFuture<byte[]> readRange(ByteRange range) {
        return objects.readRange(range.object, range.offset, range.length, Lane.BULK);
    }

    /** Opens a scan of the {@link StoredRelation} that {@code extent} holds. */
    CompletableFuture<RowScan> openScan(
            ExportManifest manifest, Extent extent, CatalogRelation relation, ReadRequest request) {
        return readMetadata(manifest, extent, StoredRelation::decode, StoredRelation.class)
                .thenCompose(rows -> threads.submitTask(
                        () -> new StoredScan(this, manifest, new StoredRowReader(relation, rows, request))));
    }

    private <T> CompletableFuture<T> readCached(
            Object key, Supplier<CompletableFuture<byte[]>> reader, Function<byte[], T> decoder, Class<T> type) {
        Decoded cached = cache.getIfPresent(key);
        if (cached != null) {
            return completedFuture(type.cast(cached.value));
        }
        CompletableFuture<Decoded> load = pendingLoads.computeIfAbsent(
                key,
                _ -> reader.get()
                        .thenCompose(
                                bytes -> threads.submitTask(() -> Decoded.of(decoder.apply(bytes), bytes.length))));
        return load.whenComplete((_, _) -> pendingLoads.remove(key, load)).thenApply(decoded -> {
            cache.put(key, decoded);
            return type.cast(decoded.value);
        });
    }
}
