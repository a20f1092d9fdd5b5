package dev.lockstep.worker.checkpoint;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.storage.PartCache;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's or replay's access to checkpoint parts: from the page cache, from the worker's disk, or else from the log nodes.
 * Call it on the event loop, except as a {@link PartSource}.
 */
public final class PartAccess implements PartSource, AutoCloseable {
    /** A step waits for a smaller read, so that takes the live lane. */
    private static final int MIN_BULK_READ_BYTES = 32 << 10;

    /** The cache fills at one part in this many of the rate of uploads. */
    private static final int FILL_RATE_DIVISOR = 2;

    /** The page cache is expected to hold one part in this many of the memory budget. */
    private static final int WARM_DIVISOR = 2;

    private final Environment environment;
    private final BlobAccess blobs;
    private final PartCache cache;
    private final CacheFiller filler;
    private final long minOffloadBytes;
    private final Counter remoteBytes;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private boolean isCaching;

    /** A read on a shard's thread. Only while that waits is a failed read repeated without being asked for. */
    private final class SliceRead implements Read {
        final BlobSlice slice;
        final Predicate<byte[]> isValid;
        CompletableFuture<byte[]> result;

        SliceRead(BlobSlice slice, Predicate<byte[]> isValid, @Nullable CompletableFuture<byte[]> bufferedRead) {
            this.slice = slice;
            this.isValid = isValid;
            this.result = bufferedRead != null ? bufferedRead : submitRead(false);
        }

        @Override
        public boolean isDone() {
            if (result.isCompletedExceptionally()) {
                result = submitRead(false);
            }
            return result.state() == Future.State.SUCCESS;
        }

        @Override
        public byte[] getBytes() {
            if (!waitForResult()) {
                result = submitRead(true);
                if (!waitForResult()) {
                    throw new CorruptStateException("cannot read offloaded rows from " + slice);
                }
            }
            return result.resultNow();
        }

        private boolean waitForResult() {
            if (!result.isDone()) {
                environment.waitUntilDone(CompletableFuture.anyOf(result, closure));
            }
            return result.state() == Future.State.SUCCESS;
        }

        private CompletableFuture<byte[]> submitRead(boolean retries) {
            CompletableFuture<byte[]> future = new CompletableFuture<>();
            environment
                    .getScheduler()
                    .execute(() -> environment.whenComplete(
                            readSlice(slice, isValid, retries), future::complete, future::completeExceptionally));
            return future;
        }
    }

    public PartAccess(Environment environment, LogClient log, PartCache cache, WorkerConfiguration configuration) {
        this.environment = environment;
        this.blobs = new BlobAccess(environment, log);
        this.cache = cache;
        this.filler = new CacheFiller(
                environment,
                cache,
                blobs,
                Math.ceilDiv(configuration.checkpointBytesPerSecond(), FILL_RATE_DIVISOR),
                configuration.memoryBudget().getLimitBytes() / WARM_DIVISOR);
        this.minOffloadBytes = configuration.storage().minOffloadBytes();
        this.remoteBytes = environment.getMetrics().counter("lockstep.worker.part.remote.bytes");
    }

    @Override
    public long getMinOffloadBytes() {
        return minOffloadBytes;
    }

    @Override
    public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
        BlobSlice slice = new BlobSlice(GroupManifest.getBlob(part), offset, length);
        // Whole parts are read by scans, which would displace the runs from the page cache.
        return new SliceRead(slice, isValid, length < part.sizeBytes() ? cache.tryReadBuffered(slice, isValid) : null);
    }

    /** Returns whether a read that something waits for has failed for several seconds, as it does if its blob has been deleted. */
    public boolean hasFailingRead() {
        return blobs.hasFailingRead();
    }

    /** Sets whether the replica has timestamps to catch up on, which then take priority over filling the cache. */
    public void setBacklog(boolean isBehind) {
        filler.setPaused(isBehind);
    }

    /** Abandons the reads. A shard that waits for one discards its state. */
    @Override
    public void close() {
        blobs.close();
        filler.close();
        closure.complete(null);
    }

    /** Caches the parts of {@code manifests} from now on, and no others. A small checkpoint is restored quickly without that. */
    void cacheCheckpoint(List<CheckpointManifest> manifests) {
        long sizeBytes = manifests.stream()
                .flatMap(manifest -> manifest.getParts().stream())
                .mapToLong(Part::sizeBytes)
                .sum();
        isCaching = sizeBytes >= minOffloadBytes
                || manifests.stream()
                        .anyMatch(manifest -> !manifest.listRunParts().isEmpty());
        if (!closure.isDone()) {
            filler.selectParts(isCaching ? manifests : List.of());
        }
    }

    /** See {@link CacheFiller#prefetchRuns}. */
    void prefetchRuns(List<CheckpointManifest> manifests, Runnable listener) {
        if (!closure.isDone()) {
            filler.prefetchRuns(manifests, listener);
        }
    }

    /** Offers the cache a part that the replica has uploaded or downloaded. */
    void offerBlob(BlobId blob, byte[] bytes) {
        if (isCaching) {
            environment.whenComplete(cache.storeBlob(blob, bytes), _ -> {}, environment::halt);
        }
    }

    /** Passes a whole part to {@code receiver}, unless the access is closed first. */
    void readPart(Part part, Consumer<byte[]> receiver) {
        BlobId blob = GroupManifest.getBlob(part);
        environment.whenComplete(
                readSlice(new BlobSlice(blob, 0, part.sizeBytes()), part::matches, true),
                bytes -> {
                    if (!closure.isDone()) {
                        offerBlob(blob, bytes);
                        receiver.accept(bytes);
                    }
                },
                environment::halt);
    }

    private CompletableFuture<byte[]> readSlice(BlobSlice slice, Predicate<byte[]> isValid, boolean retries) {
        Lane lane = slice.length() < MIN_BULK_READ_BYTES ? Lane.LIVE : Lane.BULK;
        return cache.readSlice(slice, lane, isValid)
                .thenCompose(cached -> cached.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> readRemoteSlice(slice, lane, retries).thenApply(bytes -> {
                            if (!isValid.test(bytes)) {
                                throw LockstepException.format(
                                        ErrorCode.DATA_CORRUPTED,
                                        "checkpoint part %s has a wrong size or checksum",
                                        slice);
                            }
                            return bytes;
                        })));
    }

    private CompletableFuture<byte[]> readRemoteSlice(BlobSlice slice, Lane lane, boolean retries) {
        remoteBytes.increment(slice.length());
        if (!retries) {
            return blobs.read(slice, lane);
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        blobs.readUntilDone(slice, lane, result::complete);
        return result;
    }
}
