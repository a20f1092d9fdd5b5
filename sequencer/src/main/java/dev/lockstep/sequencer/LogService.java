package dev.lockstep.sequencer;

import dev.lockstep.log.node.LogNode;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The entry point of a log process: a {@link LogNode} that gets its membership and garbage fence from the sequencers. */
public final class LogService {
    /** The heartbeat attribute that is {@code true} once a draining node stores no blob. */
    public static final String DRAINED_ATTRIBUTE = "drained";

    private static final Duration FENCE_INTERVAL = Duration.ofSeconds(2);

    private final Environment environment;
    private final SequencerClient client;
    private final LogNode node;

    /** Starts the node. Call it on the event loop. */
    public LogService(Messenger messenger, List<Address> sequencers, NodeDescriptor descriptor) {
        this.environment = messenger.getEnvironment();
        this.client = new SequencerClient(messenger, sequencers, descriptor);
        this.node = new LogNode(messenger, client.getLogClient());
        client.setAttributes(this::getAttributes);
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
        environment.whenComplete(
                client.getGarbageFence(),
                fence -> {
                    node.collectGarbage(fence);
                    environment.getScheduler().schedule(FENCE_INTERVAL, this::fetchFence);
                },
                _ -> fetchFence());
    }
}
