package dev.lockstep.storage.cold;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.node.ColdTier;
import dev.lockstep.log.node.LogNode;
import dev.lockstep.storage.cold.ColdObjects.ObjectKey;
import dev.lockstep.storage.manifest.GarbageCollector;
import dev.lockstep.transport.Environment;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one log node's cold blobs to a durable store, serves them from there, and deletes them there. Log nodes do not coordinate:
 * each sweeps the store's partitions in turn, and every operation is idempotent. Call it on the event loop.
 *
 * <p>Invariants: a node evicts its copy only after it has itself written or compared the object; and an object is deleted only once no lease
 * has reached its blob for the deletion delay, and {@linkplain ColdClaims no copy of the cluster} can need it.
 */
public final class ColdStorage implements ColdTier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ColdStorage.class);
    private static final int READ_THREAD_COUNT = 8;
    private static final int SWEEP_THREAD_COUNT = 4;
    private static final int SWEEPS_PER_MIN_AGE = 4;
    private static final Duration MAX_SWEEP_PAUSE = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final long MAX_CACHED_BYTES = 32 << 20;

    private final Environment environment;
    private final ColdStorageSettings settings;
    private final LogNode node;
    private final GarbageCollector collector;
    private final ColdRequests reads;
    private final ColdRequests sweeps;
    private final ColdRegistration registration;
    private final long clusterId;

    /** By partition and fingerprint, the owner of a blob's object that no other cluster deletes. */
    private final List<Long2LongMap> storedBlobs = Stream.<Long2LongMap>generate(Long2LongOpenHashMap::new)
            .limit(ColdObjects.PARTITION_COUNT)
            .toList();

    /** By partition, the objects of this node's blobs that only another owner may need. */
    private final long[] unusedCounts = new long[ColdObjects.PARTITION_COUNT];

    /** By partition, the uptime at which this process first found each deletable object. */
    private final Map<Integer, Map<ObjectKey, Long>> releaseMillisByPartition = new HashMap<>();

    private final Map<BlobId, CompletableFuture<Optional<ByteBuffer>>> pendingReads = new HashMap<>();

    /** Readers ask for several slices of one blob, and an object is verified as a whole. */
    private final Cache<BlobId, ByteBuffer> recentBlobs = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<BlobId, ByteBuffer>weigher((_, data) -> data.capacity())
            .build();

    private ColdClaims claims = ColdClaims.parseClaims(0, List.of());
    private MissingBlobSearch missingBlobs;
    private long ownerId;
    private long uptimeMillis;
    private long sweptPartitionCount;
    private @Nullable String error;

    /** @param claimRegistrar proposes to the sequencers the claim by which all log nodes recognize the location */
    public ColdStorage(
            Environment environment,
            ColdStorageSettings settings,
            LogNode node,
            GarbageCollector collector,
            long clusterId,
            Function<String, CompletableFuture<?>> claimRegistrar) {
        this.environment = environment;
        this.settings = settings;
        this.node = node;
        this.collector = collector;
        this.clusterId = clusterId;
        this.missingBlobs = new MissingBlobSearch(collector, this::isUnknown);
        this.registration = new ColdRegistration(environment, settings.location(), clusterId, claimRegistrar);
        this.reads = new ColdRequests(environment, settings.location(), clusterId, "cold-read", READ_THREAD_COUNT);
        this.sweeps = new ColdRequests(environment, settings.location(), clusterId, "cold-sweep", SWEEP_THREAD_COUNT);
        environment.getScheduler().execute(this::sweepPartition);
    }

    /** Must follow the constructor at once, and precede the collector's update with the leases of that owner. */
    public void setOwner(long newOwnerId, long newUptimeMillis, @Nullable String registeredClaim) {
        checkArgument(newOwnerId != 0, "coldOwnerId=0 may be that of another cluster");
        registration.setRegisteredClaim(registeredClaim);
        if (ownerId != newOwnerId) {
            missingBlobs = new MissingBlobSearch(collector, this::isUnknown);
        }
        ownerId = newOwnerId;
        uptimeMillis = newUptimeMillis;
    }

    /** Returns the number of the whole cluster's blobs in the store, as of the last sweep. */
    public long getBlobCount() {
        return storedBlobs.stream().mapToLong(Long2LongMap::size).sum();
    }

    /** Returns the number of objects that this node would delete if the {@linkplain #formatPurgeMarker purge marker} existed. */
    public long getUnusedObjectCount() {
        return Arrays.stream(unusedCounts).sum();
    }

    /** Returns at most how many of this node's cold blobs the cluster needs but cannot find. */
    public int getMissingBlobCount() {
        return missingBlobs.getMissingCount();
    }

    /** Returns the name of the object with which the operator declares that no other cluster uses this one's objects. */
    public String formatPurgeMarker() {
        return ColdObjects.formatClaimsDirectory(clusterId) + "/" + claims.formatPurgeMarker();
    }

    /** Returns why this node cannot read the store. */
    public Optional<String> findOutage() {
        return registration.findOutage();
    }

    /** Returns why the last sweep of a partition failed. */
    public Optional<String> findError() {
        return Optional.ofNullable(error);
    }

    @Override
    public boolean isOffloaded(BlobId blob) {
        return isStored(blob) && collector.isCold(blob);
    }

    /** Only a blob's owners serve it, because a reader asks one node after the other while it waits. */
    @Override
    public CompletableFuture<Optional<ByteBuffer>> readSlice(BlobSlice slice) {
        BlobId blob = slice.blob();
        if (!node.ownsBlob(blob) || !(isStored(blob) || isDue(blob))) {
            return completedFuture(Optional.empty());
        }
        return fetchBlob(blob)
                .thenApply(found -> found.map(data -> {
                    int offset = Math.min(slice.offset(), data.limit());
                    return data.slice(offset, Math.min(slice.length(), data.limit() - offset));
                }));
    }

    private CompletableFuture<Optional<ByteBuffer>> fetchBlob(BlobId blob) {
        ByteBuffer cached = recentBlobs.getIfPresent(blob);
        CompletableFuture<Optional<ByteBuffer>> read =
                cached != null ? completedFuture(Optional.of(cached)) : pendingReads.get(blob);
        if (read == null) {
            List<ObjectKey> keys = Stream.concat(
                            Stream.of(getStoredBlobs(blob).getOrDefault(blob.getFingerprint(), ownerId), ownerId),
                            claims.uptimeMillisByOwner().keySet().stream())
                    .distinct()
                    .map(id -> new ObjectKey(blob, id))
                    .toList();
            read = reads.submitQuery(objects -> readFirstObject(objects, keys));
            pendingReads.put(blob, read);
            environment.whenComplete(
                    read,
                    found -> {
                        pendingReads.keySet().remove(blob);
                        found.ifPresent(data -> {
                            recentBlobs.put(blob, data);
                            environment
                                    .getMetrics()
                                    .counter("lockstep.log.cold.read.bytes")
                                    .increment(data.limit());
                        });
                    },
                    _ -> pendingReads.keySet().remove(blob));
        }
        return read;
    }

    private static Optional<ByteBuffer> readFirstObject(ColdObjects objects, List<ObjectKey> keys) throws IOException {
        for (ObjectKey key : keys) {
            Optional<ByteBuffer> data = objects.readBlob(key);
            if (data.isPresent()) {
                return data;
            }
        }
        return Optional.empty();
    }

    private boolean isUnknown(BlobId blob) {
        return node.ownsBlob(blob) && !node.containsBlob(blob) && !isStored(blob);
    }

    private boolean isStored(BlobId blob) {
        return getStoredBlobs(blob).containsKey(blob.getFingerprint());
    }

    private Long2LongMap getStoredBlobs(BlobId blob) {
        return storedBlobs.get(ColdObjects.getPartition(blob));
    }

    private boolean isDue(BlobId blob) {
        return getAgeMillis(blob) >= settings.minAge().toMillis() && collector.isCold(blob);
    }

    /** A blob that is far too young was offloaded under a lower setting, and not by a node with newer leases. */
    private boolean isNeededLocally(BlobId blob) {
        return getAgeMillis(blob) < settings.minAge().toMillis() / 2 || !collector.isCold(blob);
    }

    private long getAgeMillis(BlobId blob) {
        return Math.max(0, collector.getLeasesUptimeMillis()) - blob.getCreatedUptimeMillis();
    }

    private void sweepPartition() {
        int partition = (int) (sweptPartitionCount++ % ColdObjects.PARTITION_COUNT);
        Duration pause = sweptPartitionCount < ColdObjects.PARTITION_COUNT
                ? Duration.ZERO
                : Comparators.min(
                        MAX_SWEEP_PAUSE, settings.minAge().dividedBy(SWEEPS_PER_MIN_AGE * ColdObjects.PARTITION_COUNT));
        environment.whenComplete(
                // An owner claims before it writes, so claims that are listed later have the owners of all keys.
                sweeps.submitQuery(objects -> objects.listKeys(partition))
                        .thenCompose(keys -> registration
                                .fetchClaims(ownerId, uptimeMillis)
                                .thenCompose(listed -> {
                                    claims = listed;
                                    return runTasks(
                                            listed.ownerId() == ownerId && registration.isRegistered()
                                                    ? listTasks(partition, keys)
                                                    : new ArrayList<>());
                                })),
                _ -> {
                    error = null;
                    // The first pass over the partitions has no pauses, and begins once the location is registered.
                    sweptPartitionCount = registration.isRegistered() ? sweptPartitionCount : 0;
                    if (sweptPartitionCount >= ColdObjects.PARTITION_COUNT && collector.getLeasesUptimeMillis() > 0) {
                        missingBlobs.continueSearch();
                    }
                    environment
                            .getScheduler()
                            .schedule(registration.isRegistered() ? pause : RETRY_DELAY, this::sweepPartition);
                },
                failure -> {
                    if (error == null) {
                        LOGGER.warn(
                                "A sweep of cold storage failed: {}",
                                LockstepException.from(failure).getMessage());
                    }
                    error = LockstepException.from(failure).getMessage();
                    environment.getScheduler().schedule(RETRY_DELAY, this::sweepPartition);
                });
    }

    private List<Supplier<CompletableFuture<?>>> listTasks(int partition, List<ObjectKey> keys) {
        storedBlobs.get(partition).clear();
        keys.stream().filter(claims::isRetained).forEach(this::recordObject);
        unusedCounts[partition] = 0;
        Map<ObjectKey, Long> releaseMillis = new HashMap<>();
        Map<ObjectKey, Long> knownMillis =
                Objects.requireNonNullElse(releaseMillisByPartition.put(partition, releaseMillis), Map.of());
        List<Supplier<CompletableFuture<?>>> tasks = new ArrayList<>();
        for (BlobId blob : node.listBlobs()) {
            if (ColdObjects.getPartition(blob) == partition && isDue(blob)) {
                tasks.add(() -> offloadBlob(new ObjectKey(blob, claims.ownerId())));
            }
        }
        for (ObjectKey key : Iterables.filter(keys, listed -> node.ownsBlob(listed.blob()))) {
            BlobId blob = key.blob();
            if (!collector.isLeased(blob)) {
                if (claims.isDeletable(key)) {
                    long sinceMillis = knownMillis.getOrDefault(key, uptimeMillis);
                    releaseMillis.put(key, sinceMillis);
                    if (uptimeMillis - sinceMillis >= settings.deletionDelay().toMillis()) {
                        tasks.add(() -> sweeps.submitUpdate(objects -> objects.deleteBlob(key)));
                    }
                } else {
                    unusedCounts[partition]++;
                }
            } else if (claims.isRetained(key)
                    && collector.isReferenced(blob)
                    && isNeededLocally(blob)
                    && !node.containsBlob(blob)) {
                // Copies of the cluster issue the same writer numbers, so a write lease also covers their later blobs.
                tasks.add(() -> recallBlob(key));
            }
        }
        return tasks;
    }

    /** Each thread stops at its first failure. In a random order, damaged objects block no task for long, and owners seldom upload the same blob. */
    private CompletableFuture<?> runTasks(List<Supplier<CompletableFuture<?>>> tasks) {
        Collections.shuffle(tasks, environment.getRandom());
        Iterator<Supplier<CompletableFuture<?>>> remaining = tasks.iterator();
        return CompletableFuture.allOf(IntStream.range(0, SWEEP_THREAD_COUNT)
                .mapToObj(_ -> {
                    CompletableFuture<Boolean> result = new CompletableFuture<>();
                    runNextTask(remaining, result);
                    return result;
                })
                .toArray(CompletableFuture[]::new));
    }

    private void runNextTask(Iterator<Supplier<CompletableFuture<?>>> tasks, CompletableFuture<Boolean> result) {
        if (tasks.hasNext()) {
            environment.whenComplete(
                    tasks.next().get(),
                    _ -> environment.getScheduler().execute(() -> runNextTask(tasks, result)),
                    result::completeExceptionally);
        } else {
            result.complete(true);
        }
    }

    private void recordObject(ObjectKey key) {
        getStoredBlobs(key.blob()).put(key.blob().getFingerprint(), key.ownerId());
    }

    private CompletableFuture<?> offloadBlob(ObjectKey key) {
        return node.readCopy(key.blob())
                .thenCompose(data -> data.isEmpty()
                        ? CompletableFuture.allOf()
                        : sweeps.submitUpdate(objects -> objects.writeBlob(key, data.get()))
                                // The location may have been unmounted during the sweep.
                                .thenCompose(_ -> registration.checkLocation(sweeps))
                                .thenRun(() -> {
                                    recordObject(key);
                                    node.evictCopy(key.blob());
                                }));
    }

    private CompletableFuture<?> recallBlob(ObjectKey key) {
        return !node.hasSpareSpace()
                ? CompletableFuture.allOf()
                : sweeps.submitQuery(objects -> objects.readBlob(key))
                        .thenCompose(data -> data.isEmpty()
                                ? CompletableFuture.allOf()
                                : node.writeCopy(key.blob(), data.get()).thenRun(() -> {}));
    }
}
