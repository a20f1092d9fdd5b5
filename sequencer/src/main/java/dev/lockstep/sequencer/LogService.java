package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.node.LogNode;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FenceResponse;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.cold.ColdStorage;
import dev.lockstep.storage.cold.ColdStorageSettings;
import dev.lockstep.storage.manifest.GarbageCollector;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a log process: a {@link LogNode} that gets its membership and garbage fence from the sequencers. */
public final class LogService {
    /** The heartbeat attribute that is {@code true} once a draining node stores no blob. */
    public static final String DRAINED_ATTRIBUTE = "drained";

    public static final String STORED_BYTES_ATTRIBUTE = "stored_bytes";
    public static final String FREE_BYTES_ATTRIBUTE = "free_bytes";

    /** The heartbeat attribute with {@link LogNode#getUnverifiedCount}. */
    public static final String UNVERIFIED_COUNT_ATTRIBUTE = "unverified_blob_count";

    /** The heartbeat attribute that is {@code true} if the process has started on a directory of no cluster. */
    public static final String STARTED_EMPTY_ATTRIBUTE = "started_empty";

    /** The heartbeat attribute that says why the node cannot read its cold storage. */
    public static final String COLD_OUTAGE_ATTRIBUTE = "cold_storage_outage";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogService.class);
    private static final Duration FENCE_INTERVAL = Duration.ofSeconds(2);
    private static final long FENCE_ENTRIES_PER_MILLI = 50;
    private static final String IDENTITY_PREFIX = "cluster-";

    private final Environment environment;
    private final SequencerClient client;
    private final LogNode node;
    private final GarbageCollector collector;
    private final StartPositionFile positionFile;
    private final @Nullable ColdStorageSettings coldSettings;
    private @Nullable ColdStorage coldStorage;

    /** The first timestamp of the cluster to which the directory belongs, or 0. It is the name of an empty file. */
    private long storedFirstTimestamp;

    private boolean hasStartedEmpty;

    /** How far the blobs that this process has found reach into a start of the sequencers, until it has been admitted. */
    private StartPosition loadedPosition = StartPosition.NONE;

    /** Starts a node without cold storage. */
    public LogService(Messenger messenger, List<Address> sequencers, NodeDescriptor descriptor) {
        this(messenger, sequencers, descriptor, null);
    }

    /** Starts the node, which joins once it can report its stored state. Call it on the event loop. */
    public LogService(
            Messenger messenger,
            List<Address> sequencers,
            NodeDescriptor descriptor,
            @Nullable ColdStorageSettings coldSettings) {
        this.coldSettings = coldSettings;
        this.environment = messenger.getEnvironment();
        this.client = new SequencerClient(messenger, sequencers);
        this.node = new LogNode(messenger, client.getLogClient());
        this.collector = new GarbageCollector(new LogObjectStore(client.getLogClient()));
        this.positionFile = new StartPositionFile(environment.getDisk());
        client.setAttributes(this::getAttributes);
        environment.whenComplete(
                node.waitUntilLoaded().thenCompose(_ -> environment.getDisk().listFiles("")),
                files -> joinCluster(descriptor, files),
                environment::halt);
    }

    public LogNode getNode() {
        return node;
    }

    private void joinCluster(NodeDescriptor descriptor, List<Disk.FileStatus> files) {
        StartPosition stored = positionFile.loadPosition(files);
        loadedPosition =
                new StartPosition(stored.startId(), Math.min(stored.uptimeMillis(), node.getNewestBlobUptimeMillis()));
        storedFirstTimestamp = files.stream()
                .filter(file -> file.name().startsWith(IDENTITY_PREFIX))
                .map(file -> Longs.tryParse(file.name().substring(IDENTITY_PREFIX.length())))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(0L);
        hasStartedEmpty = storedFirstTimestamp == 0 && node.getBlobCount() == 0;
        client.setStoredState(storedFirstTimestamp, node::getNewestBlobUptimeMillis, () -> loadedPosition);
        client.joinCluster(descriptor);
        fetchFence();
    }

    private Map<String, String> getAttributes() {
        Map<String, String> attributes = new TreeMap<>(Map.of(
                "blob_count",
                String.valueOf(node.getBlobCount()),
                STORED_BYTES_ATTRIBUTE,
                String.valueOf(node.getStoredBytes()),
                FREE_BYTES_ATTRIBUTE,
                String.valueOf(environment.getDisk().getFreeBytes()),
                STARTED_EMPTY_ATTRIBUTE,
                String.valueOf(hasStartedEmpty),
                UNVERIFIED_COUNT_ATTRIBUTE,
                String.valueOf(node.getUnverifiedCount()),
                DRAINED_ATTRIBUTE,
                String.valueOf(node.isDrained())));
        if (coldStorage != null) {
            attributes.put("cold_blob_count", String.valueOf(coldStorage.getBlobCount()));
            if (coldStorage.getUnusedObjectCount() > 0) {
                attributes.put("cold_unused_object_count", String.valueOf(coldStorage.getUnusedObjectCount()));
                attributes.put("cold_purge_marker", coldStorage.formatPurgeMarker());
            }
            if (coldStorage.getMissingBlobCount() > 0) {
                attributes.put("cold_missing_blob_count", String.valueOf(coldStorage.getMissingBlobCount()));
            }
            coldStorage.findOutage().ifPresent(outage -> attributes.put(COLD_OUTAGE_ATTRIBUTE, outage));
            coldStorage.findError().ifPresent(error -> attributes.put("cold_storage_error", error));
        }
        return attributes;
    }

    private void fetchFence() {
        CompletableFuture<FenceResponse> fence = client.getGarbageFence()
                .thenCompose(response -> checkClusterIdentity(response.firstTimestamp())
                        .thenCompose(_ -> updateLeases(response))
                        .thenApply(_ -> response));
        environment.whenComplete(
                fence, this::applyFence, _ -> environment.getScheduler().schedule(FENCE_INTERVAL, this::fetchFence));
    }

    /** After a failure, the previous leases still apply, so input is collected regardless. */
    private CompletableFuture<Void> updateLeases(FenceResponse fence) {
        if (coldSettings != null && fence.firstTimestamp() != 0) {
            if (coldStorage == null) {
                coldStorage = new ColdStorage(
                        environment,
                        coldSettings,
                        node,
                        collector,
                        fence.firstTimestamp(),
                        claim -> client.callInBackground(
                                ArchiveProtocol.REGISTER_COLD_CLAIM, new Command.RegisterColdClaim(claim)));
                node.setColdTier(coldStorage);
            }
            coldStorage.setOwner(fence.coldOwnerId(), fence.leasesUptimeMillis(), fence.coldClaim());
        }
        return collector
                .updateLeases(fence.leases(), fence.leasesUptimeMillis())
                .exceptionally(failure -> {
                    LOGGER.warn(
                            "Deferring garbage collection, because a manifest is unreadable: {}",
                            LockstepException.from(failure).getMessage());
                    return null;
                });
    }

    /** A large fence is fetched less often, so that all log nodes together put a bounded load on the leader. */
    private void applyFence(FenceResponse fence) {
        loadedPosition = StartPosition.NONE;
        if (fence.firstTimestamp() != 0) {
            positionFile.updatePosition(new StartPosition(fence.coldOwnerId(), fence.leasesUptimeMillis()));
        }
        node.collectGarbage(new GarbageFence(fence.uptimeMillis(), collector::isLeased));
        node.setReplayFloor(fence.replayFloorUptimeMillis());
        long entryCount = fence.leases().stream()
                .mapToLong(lease ->
                        (long) lease.roots().size() + lease.blobs().ranges().size())
                .sum();
        long delayMillis = entryCount
                * client.getLogClient().getPlacement().getView().members().size()
                / FENCE_ENTRIES_PER_MILLI;
        environment.getScheduler().schedule(FENCE_INTERVAL.plusMillis(delayMillis), this::fetchFence);
    }

    /** Halts if the data directory belongs to another cluster, whose blobs this one's fence would delete. */
    private CompletableFuture<Void> checkClusterIdentity(long firstTimestamp) {
        if (firstTimestamp == storedFirstTimestamp || firstTimestamp == 0) {
            return completedFuture(null);
        }
        if (storedFirstTimestamp != 0) {
            LockstepException mismatch = HistoryGuard.createClusterMismatch(storedFirstTimestamp, firstTimestamp);
            environment.halt(mismatch);
            throw mismatch;
        }
        return environment
                .getDisk()
                .replace(IDENTITY_PREFIX + firstTimestamp, List.of(), Lane.BULK)
                .thenRun(() -> storedFirstTimestamp = firstTimestamp);
    }
}
