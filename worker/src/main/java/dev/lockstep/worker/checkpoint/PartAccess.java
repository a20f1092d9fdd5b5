package dev.lockstep.worker.checkpoint;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.cache.CacheFiller;
import dev.lockstep.storage.cache.CacheFiller.Candidate;
import dev.lockstep.storage.cache.ObjectCache;
import dev.lockstep.storage.cache.ObjectRange;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.StorageOptions;
import dev.lockstep.worker.WorkerConfiguration;
import io.micrometer.core.instrument.Counter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's or replay's access to checkpoint parts: from the worker's disk, or else from the log nodes. Call it on the event loop,
 * except as a {@link PartSource}.
 */
public final class PartAccess implements PartSource, AutoCloseable {
    /** A step waits for a smaller read, so that takes the live lane. */
    private static final int MIN_BULK_READ_BYTES = 32 << 10;

    private static final long POLLED_RETRY_DELAY_NANOS = 100_000_000;
    private static final long FAILING_POLL_NANOS = 3_000_000_000L;
    private static final long FAILING_POLL_VALIDITY_NANOS = 1_000_000_000;

    private final Environment environment;
    private final ObjectClient objects;
    private final ObjectCache cache;
    private final CacheFiller filler;
    private final ManifestThread manifestThread;
    private final StorageOptions options;
    private final Counter missedBytes;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private boolean isCaching;
    private volatile long failingPollExpiryNanos = Long.MIN_VALUE;

    /** A read on a shard's thread. A failed one is repeated only while that polls or waits, because it may have been abandoned. */
    private final class RangeRead implements Read {
        final ObjectRange range;
        CompletableFuture<byte[]> result;
        long retryNanos = Long.MIN_VALUE;
        long failingNanos = Long.MAX_VALUE;

        RangeRead(ObjectRange range, @Nullable CompletableFuture<byte[]> bufferedRead) {
            this.range = range;
            this.result = bufferedRead != null ? bufferedRead : submitRead(false);
        }

        @Override
        public boolean isDone() {
            if (result.state() == Future.State.SUCCESS) {
                return true;
            }
            long nowNanos = environment.getClock().getNanos();
            if (result.isCompletedExceptionally() && nowNanos >= retryNanos) {
                boolean isFirstFailure = nowNanos > retryNanos + FAILING_POLL_NANOS;
                failingNanos = isFirstFailure ? nowNanos + FAILING_POLL_NANOS : failingNanos;
                retryNanos = nowNanos + POLLED_RETRY_DELAY_NANOS;
                result = submitRead(false);
            }
            if (nowNanos >= failingNanos) {
                failingPollExpiryNanos = nowNanos + FAILING_POLL_VALIDITY_NANOS;
            }
            return false;
        }

        @Override
        public byte[] getBytes() {
            if (!waitForResult()) {
                result = submitRead(true);
                if (!waitForResult()) {
                    throw new CorruptStateException("cannot read offloaded rows at " + range);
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
                            readRange(range, retries), future::complete, future::completeExceptionally));
            return future;
        }
    }

    /** @param objects is closed with this access */
    public PartAccess(
            Environment environment,
            ObjectClient objects,
            ObjectCache cache,
            ManifestThread manifestThread,
            WorkerConfiguration configuration) {
        this.environment = environment;
        this.objects = objects;
        this.cache = cache;
        this.manifestThread = manifestThread;
        this.filler = new CacheFiller(environment, cache, objects, configuration.checkpointBytesPerSecond());
        this.options = configuration.storage();
        this.missedBytes = environment.getMetrics().counter("lockstep.worker.cache.missed.bytes");
    }

    @Override
    public long getMinOffloadBytes() {
        return options.minOffloadBytes();
    }

    @Override
    public long getMinOwnChainBytes() {
        return options.minOwnChainBytes();
    }

    @Override
    public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
        ObjectRange range = new ObjectRange(ObjectLocator.decode(part.locator()), offset, length, isValid);
        // Whole parts are read by scans, which would displace the blocks of lookups from the page cache.
        return new RangeRead(range, length < part.sizeBytes() ? cache.tryReadBuffered(range) : null);
    }

    /** Returns whether a read that blocks a shard or a restore has failed for several seconds, as it does if its part has been deleted. */
    public boolean hasFailingRead() {
        return objects.hasFailingRead();
    }

    @Override
    public boolean hasFailingPoll() {
        return environment.getClock().getNanos() < failingPollExpiryNanos;
    }

    /** Sets whether the replica has timestamps to catch up on, which then take priority over filling the cache. */
    public void setBacklog(boolean isBehind) {
        filler.setPaused(isBehind);
    }

    /** Abandons the reads. A shard that waits for one discards its state. */
    @Override
    public void close() {
        objects.close();
        filler.close();
        closure.complete(null);
    }

    /**
     * Caches the parts of {@code manifests} from now on, and no others. A small checkpoint is restored quickly without that. A disk that is
     * too small gets the parts that a restore loads, then those that lookups read, and within each kind the newest, because small runs are
     * read as often as large ones.
     */
    void cacheCheckpoint(List<CheckpointManifest> manifests) {
        runInBackground(() -> selectCachedParts(manifests), parts -> {
            isCaching = !parts.isEmpty();
            filler.selectObjects(parts);
        });
    }

    /** Downloads the parts that lookups read, even during a backlog, which remote lookups would prolong. Then runs {@code listener}. */
    void prefetchRuns(List<CheckpointManifest> manifests, Runnable listener) {
        runInBackground(
                () -> listNewestFirst(manifests, CheckpointManifest::listRunParts),
                parts -> filler.prefetchObjects(parts, listener));
    }

    boolean isClosed() {
        return closure.isDone();
    }

    ManifestThread getManifestThread() {
        return manifestThread;
    }

    /** Offers the cache a part that the replica has uploaded or downloaded. */
    void offerPart(ObjectLocator object, byte[] bytes) {
        if (isCaching) {
            environment.whenComplete(cache.storeObject(object, bytes), _ -> {}, environment::halt);
        }
    }

    /** Passes a whole part to {@code receiver}, unless the access is closed first. */
    void readPart(Part part, Consumer<byte[]> receiver) {
        ObjectLocator object = ObjectLocator.decode(part.locator());
        environment.whenComplete(
                readRange(new ObjectRange(object, 0, part.sizeBytes(), part::matches), true),
                bytes -> {
                    if (!closure.isDone()) {
                        offerPart(object, bytes);
                        receiver.accept(bytes);
                    }
                },
                environment::halt);
    }

    private <T> void runInBackground(Supplier<T> task, Consumer<T> receiver) {
        environment.whenComplete(
                manifestThread.runTask(task),
                result -> {
                    if (!closure.isDone()) {
                        receiver.accept(result);
                    }
                },
                environment::halt);
    }

    private List<Candidate> selectCachedParts(List<CheckpointManifest> manifests) {
        List<Candidate> runParts = listNewestFirst(manifests, CheckpointManifest::listRunParts);
        List<Candidate> parts = ImmutableList.copyOf(Iterables.concat(
                listNewestFirst(manifests, CheckpointManifest::listChainParts),
                runParts,
                listNewestFirst(manifests, CheckpointManifest::listChunkParts)));
        boolean isSmall = runParts.isEmpty()
                && parts.stream().mapToLong(Candidate::sizeBytes).sum() < options.minOffloadBytes();
        return isSmall ? List.of() : parts;
    }

    private CompletableFuture<byte[]> readRange(ObjectRange range, boolean retries) {
        Lane lane = range.length() < MIN_BULK_READ_BYTES ? Lane.LIVE : Lane.BULK;
        return cache.readRange(range, lane)
                .thenCompose(cached -> cached.map(CompletableFuture::completedFuture)
                        .orElseGet(() ->
                                downloadRange(range, lane, retries).thenApply(bytes -> verifyBytes(range, bytes))));
    }

    private CompletableFuture<byte[]> downloadRange(ObjectRange range, Lane lane, boolean retries) {
        missedBytes.increment(range.length());
        Supplier<CompletableFuture<byte[]>> attempt =
                () -> objects.readRange(range.object(), range.offset(), range.length(), lane);
        if (!retries) {
            return attempt.get();
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        objects.readUntilDone(attempt, result::complete);
        return result;
    }

    private static byte[] verifyBytes(ObjectRange range, byte[] bytes) {
        if (!range.validator().test(bytes)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "a checkpoint part has a wrong size or checksum at %s", range);
        }
        return bytes;
    }

    private static List<Candidate> listNewestFirst(
            List<CheckpointManifest> manifests, Function<CheckpointManifest, List<Part>> lister) {
        return manifests.stream()
                .flatMap(manifest -> lister.apply(manifest).stream())
                .sorted(Comparator.comparingLong(Part::timestamp).reversed())
                .map(part -> new Candidate(ObjectLocator.decode(part.locator()), part.sizeBytes()))
                .toList();
    }
}
