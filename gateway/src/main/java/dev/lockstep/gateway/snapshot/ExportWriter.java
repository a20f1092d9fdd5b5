package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.StoredRelation;
import dev.lockstep.dataflow.read.StoredRowWriter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.read.ComputeThreads;
import dev.lockstep.gateway.read.TimestampHolds;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows at one timestamp to the log nodes, and publishes them under a lease. Until then a write lease retains them, which expires
 * if this gateway fails. Confined to the event loop; each call must wait for the previous one's result.
 */
final class ExportWriter implements AutoCloseable {
    private static final Duration LEASE_DURATION = TimestampHolds.MAX_DURATION.plusMinutes(1);
    private static final int MAX_PARALLEL_UPLOAD_COUNT = 4;
    private static final long SORT_BUFFER_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    private final ExportContext context;
    private final Snapshot snapshot;
    private final ComputeThreads threads;
    private final WriteLease lease;
    private final ObjectClient client;
    private final ObjectPacker packer;
    private final List<ObjectLocator> objects;
    private final List<BlobId> sharedBlobs = new ArrayList<>();
    private final Runnable holdRelease;
    private final Cancellable timeout;
    private CompletableFuture<?> pendingWrite = completedFuture(true);
    private @Nullable LockstepException failure;

    /** @param rows has the encoded {@link StoredRelation} */
    record ExportedRelation(Extent rows, long rowCount, long sizeBytes) {}

    /** A later writer with the same {@code writerName} keeps this one from committing. {@code baseObjects} are those of the manifest that it extends. */
    ExportWriter(
            ExportContext context,
            ComputeThreads threads,
            Snapshot snapshot,
            String writerName,
            List<ObjectLocator> baseObjects) {
        Environment environment = context.environment();
        this.context = context;
        this.snapshot = snapshot;
        this.threads = threads;
        this.lease = new WriteLease(
                environment,
                context.sequencer().getLeaseService(),
                new LeaseService.WriterRequest(
                        "export/" + writerName, 0, environment.getRandom().nextLong(), getExpiryTimestamp()),
                () -> abortExport(ErrorCode.UNAVAILABLE, "its lease has ended"));
        this.client = new ObjectClient(
                environment, new LogObjectStore(context.sequencer().getLogClient()), lease);
        this.objects = new ArrayList<>(baseObjects);
        this.packer = new ObjectPacker(baseObjects.size());
        this.holdRelease = context.holds().holdTimestamp(snapshot.timestamp());
        this.timeout = environment
                .getScheduler()
                .schedule(TimestampHolds.MAX_DURATION, () -> abortExport(ErrorCode.TIMEOUT, "it took over 10 minutes"));
        client.setFullDisksListener(() -> abortExport(ErrorCode.DISK_FULL, "the log nodes' disks are full"));
    }

    /** Returns the expiry of a lease that is taken now, and must outlast this export. */
    long getExpiryTimestamp() {
        return Math.max(snapshot.timestamp(), context.sequencer().getSeenTimestamp()) + LEASE_DURATION.toMillis();
    }

    ObjectStore getStore() {
        return client.getStore();
    }

    /** Returns the blobs of checkpoints that the exported rows refer to. */
    List<BlobId> getSharedBlobs() {
        return sharedBlobs;
    }

    /** Completes once no earlier writer of this name can commit. */
    CompletableFuture<Boolean> awaitLease() {
        return startWrite(receiver -> lease.runWhenGranted(() -> receiver.accept(true)));
    }

    /** @param sharedTimestamp see {@link ReadRequest#sharedTimestamp} */
    CompletableFuture<ExportedRelation> exportRelation(CatalogRelation relation, long sharedTimestamp) {
        List<Integer> columns =
                IntStream.range(0, relation.columns().size()).boxed().toList();
        RowScan scan = context.pools()
                .openReader(snapshot.catalog(), relation.id())
                .router()
                .openScan(
                        snapshot,
                        new ReadRequest(
                                        relation.id(),
                                        snapshot.timestamp(),
                                        Expressions.TRUE,
                                        columns,
                                        ReadRequest.START)
                                .withSharedTimestamp(sharedTimestamp));
        StoredRowWriter writer =
                new StoredRowWriter(snapshot.catalog(), relation.id(), SORT_BUFFER_BYTES, packer::appendBytes);
        return copyPages(scan, scan.fetchPages(), writer)
                .thenCompose(_ -> runEncoder(() -> {
                    writer.closeBuffer();
                    return true;
                }))
                .thenCompose(_ -> writePages(Collections.emptyIterator(), writer))
                .thenApply(_ -> writer.finishRows())
                .thenCompose(rows -> {
                    rows.sharedRuns()
                            .forEach(run -> sharedBlobs.addAll(
                                    ObjectLocator.decode(run.locator()).blobs()));
                    return appendBytes(rows::encode)
                            .thenApply(
                                    extent -> new ExportedRelation(extent, writer.getRowCount(), rows.getSizeBytes()));
                });
    }

    /** {@code encoder} runs outside the event loop. */
    CompletableFuture<Extent> appendBytes(Supplier<byte[]> encoder) {
        return runEncoder(() -> packer.appendBytes(encoder.get()));
    }

    /**
     * Writes the manifest, and adds or replaces the lease {@code name}.
     *
     * @param sourceRoots the manifests that reach the base objects and the shared blobs; the commit fails unless they are still leased
     * @param committer applies the update, and returns false if it is refused
     */
    CompletableFuture<Lease> commitManifest(
            String name,
            ExportManifest.Content content,
            @Nullable Long expiryTimestamp,
            List<BlobId> sourceRoots,
            Function<LeaseUpdate, CompletableFuture<Boolean>> committer) {
        packer.sealObject();
        return uploadObjects()
                .thenCompose(_ -> {
                    List<BlobId> blobs = Stream.concat(
                                    objects.stream().flatMap(object -> object.blobs().stream()), sharedBlobs.stream())
                            .toList();
                    byte[] payload = ExportManifest.CODEC.encode(new ExportManifest(objects, content));
                    return this.<ManifestTree>startWrite(receiver -> ManifestTree.EMPTY.writeVersion(
                            client, new ManifestTree.Content(payload, List.of(), List.of(), blobs), receiver));
                })
                .thenCompose(tree -> {
                    Lease added = new Lease(List.of(tree.getRoot()), BlobRanges.EMPTY, null, expiryTimestamp);
                    Map<String, Lease> leases = new TreeMap<>(Map.of(name, added));
                    if (!sourceRoots.isEmpty()) {
                        // An update is refused unless the roots of its leases are retained. This one expires at once.
                        leases.put(
                                "export/precondition",
                                new Lease(sourceRoots, BlobRanges.EMPTY, null, snapshot.timestamp()));
                    }
                    return committer
                            .apply(new LeaseUpdate(leases, List.of(), Map.of(), client.getWrittenBlobs()))
                            .thenApply(isApplied -> {
                                if (!isApplied) {
                                    // An earlier attempt of the same request may have been applied.
                                    throw createFailure(
                                            ErrorCode.OUTCOME_UNKNOWN,
                                            "its lease has expired, or another session is creating the same snapshot");
                                }
                                return added;
                            });
                });
    }

    List<ObjectLocator> listObjects() {
        return List.copyOf(objects);
    }

    /** Fails the current and all later calls. Whatever was not committed is deleted. */
    @Override
    public void close() {
        abortExport(ErrorCode.QUERY_CANCELED, "it was canceled");
    }

    private void abortExport(ErrorCode code, String reason) {
        if (failure == null) {
            failure = createFailure(code, reason);
            timeout.cancel();
            holdRelease.run();
            client.close();
            lease.close();
            pendingWrite.completeExceptionally(failure);
        }
    }

    private LockstepException createFailure(ErrorCode code, String reason) {
        return LockstepException.format(
                code, "storing the rows at timestamp=%d failed: %s", snapshot.timestamp(), reason);
    }

    /** The next pages are fetched while the last ones are encoded. */
    private CompletableFuture<Boolean> copyPages(
            RowScan scan, CompletableFuture<RowScan.Result> fetch, StoredRowWriter writer) {
        return fetch.thenCompose(result -> {
            CompletableFuture<RowScan.Result> next = result.isLast() ? null : scan.fetchPages();
            return writePages(result.pages().iterator(), writer)
                    .thenCompose(_ -> next == null ? completedFuture(true) : copyPages(scan, next, writer));
        });
    }

    /** Uploads after every few parts, so the heap that they take does not depend on how often the rows repeat a text. */
    private CompletableFuture<Boolean> writePages(Iterator<ReadPage> pages, StoredRowWriter writer) {
        return runEncoder(() -> {
                    for (int partCount = 0; partCount < MAX_PARALLEL_UPLOAD_COUNT; ) {
                        if (writer.writeNextPart()) {
                            partCount++;
                        } else if (pages.hasNext()) {
                            writer.addPage(pages.next());
                        } else {
                            return true;
                        }
                    }
                    return false;
                })
                .thenCompose(isComplete -> isComplete ? completedFuture(true) : writePages(pages, writer));
    }

    private <T> CompletableFuture<T> runEncoder(Supplier<T> encoder) {
        return threads.submitTask(encoder).thenCompose(result -> uploadObjects().thenApply(_ -> result));
    }

    private CompletableFuture<Boolean> uploadObjects() {
        List<byte[]> batch = packer.takeObjects(MAX_PARALLEL_UPLOAD_COUNT);
        return this.<List<ObjectLocator>>startWrite(receiver -> Futures.collectAll(
                                batch.stream().map(this::uploadObject).toList())
                        .thenAccept(receiver))
                .thenCompose(locators -> objects.addAll(locators) ? uploadObjects() : completedFuture(true));
    }

    private CompletableFuture<ObjectLocator> uploadObject(byte[] bytes) {
        CompletableFuture<ObjectLocator> locator = new CompletableFuture<>();
        context.environment()
                .getMetrics()
                .counter("lockstep.gateway.exported.bytes")
                .increment(bytes.length);
        client.writeObject(bytes, BlobKind.SNAPSHOT, locator::complete);
        return locator;
    }

    /** A write is retried without limit, so only {@link #abortExport} fails it. */
    private <T> CompletableFuture<T> startWrite(Consumer<Consumer<T>> write) {
        if (failure != null) {
            return failedFuture(failure);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        pendingWrite = result;
        write.accept(result::complete);
        return result;
    }
}
