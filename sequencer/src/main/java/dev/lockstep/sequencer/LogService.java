package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.node.LogNode;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The entry point of a log process: a {@link LogNode} that gets its membership and garbage fence from the sequencers. */
public final class LogService {
    /** The heartbeat attribute that is {@code true} once a draining node stores no blob. */
    public static final String DRAINED_ATTRIBUTE = "drained";

    private static final Duration FENCE_INTERVAL = Duration.ofSeconds(2);
    private static final long FENCE_BLOBS_PER_MILLI = 50;
    private static final String IDENTITY_PREFIX = "cluster-";

    private final Environment environment;
    private final SequencerClient client;
    private final LogNode node;
    private long verifiedFirstTimestamp;

    /** Starts the node. Call it on the event loop. */
    public LogService(Messenger messenger, List<Address> sequencers, NodeDescriptor descriptor) {
        this.environment = messenger.getEnvironment();
        this.client = new SequencerClient(messenger, sequencers, descriptor);
        this.node = new LogNode(messenger, client.getLogClient());
        client.setAttributes(this::getAttributes);
        client.setBlobUptimeSource(node::findNewestBlobUptimeMillis);
        messenger.register(StateTransfer.DESCRIBE_NODE, (_, _) -> completedFuture(descriptor));
        fetchFence();
    }

    public LogNode getNode() {
        return node;
    }

    private Map<String, String> getAttributes() {
        return new TreeMap<>(Map.of(
                "blob_count",
                String.valueOf(node.getBlobCount()),
                "stored_bytes",
                String.valueOf(node.getStoredBytes()),
                "free_bytes",
                String.valueOf(environment.getDisk().getFreeBytes()),
                "unverified_blob_count",
                String.valueOf(node.getUnverifiedCount()),
                DRAINED_ATTRIBUTE,
                String.valueOf(node.isDrained())));
    }

    private void fetchFence() {
        CompletableFuture<GarbageFence> fence = client.getGarbageFence()
                .thenCompose(response ->
                        checkClusterIdentity(response.firstTimestamp()).thenApply(_ -> response.toFence()));
        environment.whenComplete(
                fence, this::applyFence, _ -> environment.getScheduler().schedule(FENCE_INTERVAL, this::fetchFence));
    }

    /** A large fence is fetched less often, so that all log nodes together put a bounded load on the leader. */
    private void applyFence(GarbageFence fence) {
        node.collectGarbage(fence);
        long blobCount =
                (long) fence.pinnedBlobs().size() + fence.releasedBlobs().size();
        long delayMillis = blobCount
                * client.getLogClient().getPlacement().getView().members().size()
                / FENCE_BLOBS_PER_MILLI;
        environment.getScheduler().schedule(FENCE_INTERVAL.plusMillis(delayMillis), this::fetchFence);
    }

    /**
     * Halts if the data directory belongs to another cluster, whose blobs this one's fence would delete. The identity is
     * the name of an empty file.
     */
    private CompletableFuture<Void> checkClusterIdentity(long firstTimestamp) {
        if (firstTimestamp == verifiedFirstTimestamp || firstTimestamp == 0) {
            return completedFuture(null);
        }
        Disk disk = environment.getDisk();
        String expectedName = IDENTITY_PREFIX + firstTimestamp;
        return disk.listFiles(IDENTITY_PREFIX)
                .thenCompose(files -> {
                    if (files.isEmpty()) {
                        return disk.replace(expectedName, List.of(), Lane.BULK);
                    }
                    if (!files.getFirst().name().equals(expectedName)) {
                        IllegalStateException mismatch = new IllegalStateException(
                                "the data directory belongs to %s, but the sequencers are those of %s; check their data directories"
                                        .formatted(files.getFirst().name(), expectedName));
                        environment.halt(mismatch);
                        throw mismatch;
                    }
                    return completedFuture(null);
                })
                .thenRun(() -> verifiedFirstTimestamp = firstTimestamp);
    }
}
