package dev.lockstep.worker.output;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.worker.topology.GroupRange;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Starts or renews the lease on the output of {@code range}, at a replica of its head. The reply is false if the replica
 * does not know {@code version} and needs the selection.
 *
 * @param streamId chosen at random by the subscriber, a gateway or a relay, for one generation
 * @param version grows with each change of the selection
 * @param selection null if the replica has been sent this version before
 * @param afterTimestamp output up to this timestamp is not sent
 * @param requestsDeltas false asks only for the checksum of a large output; true also for the deltas, starting with those
 *     that the replica has withheld
 */
public record Subscription(
        long generation,
        long streamId,
        GroupRange range,
        long version,
        @Nullable ViewSelection selection,
        long afterTimestamp,
        boolean requestsDeltas) {
    public static final RpcType<Subscription, Boolean> TYPE =
            RpcType.of(320, Lane.LIVE, Subscription.class, Boolean.class);

    /** The interval at which a subscriber renews its subscription. */
    public static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

    static final long LEASE_MILLIS = 4_000;
}
