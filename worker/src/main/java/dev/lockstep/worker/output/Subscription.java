package dev.lockstep.worker.output;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.worker.topology.GroupRange;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Starts or renews the lease on the output of {@code range}, at the replicas of its head.
 *
 * @param streamId chosen by a gateway for one generation, and shared by all relays of its tree
 * @param version grows with each change of {@code views}
 * @param afterTimestamp output up to this timestamp is not sent
 * @param deltasAfterTimestamp null asks this replica only for the checksum of a large output; otherwise it sends the
 *     deltas too, starting with those after this timestamp that it has withheld
 */
public record Subscription(
        long generation,
        long streamId,
        GroupRange range,
        long version,
        ViewSet views,
        long afterTimestamp,
        @Nullable Long deltasAfterTimestamp) {
    public static final MessageType<Subscription> TYPE = MessageType.of(320, Lane.LIVE, Subscription.class);

    /** The interval at which a gateway renews its subscription. */
    public static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

    static final long LEASE_MILLIS = 4_000;

    Subscription withRange(GroupRange newRange, @Nullable Long deltasAfter) {
        return new Subscription(generation, streamId, newRange, version, views, afterTimestamp, deltasAfter);
    }
}
