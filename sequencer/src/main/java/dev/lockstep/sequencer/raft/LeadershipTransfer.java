package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftProtocol.AppendSuccess;
import dev.lockstep.sequencer.raft.RaftProtocol.Envelope;
import dev.lockstep.transport.Clock;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership to a follower that more nodes reach, since only the leader serves them. The count grows with each
 * transfer, so a lasting partition causes only a few.
 */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
    private static final long MIN_ADVANTAGE_MILLIS = 5_000;

    /** Commits pause until the successor has the whole log. */
    private static final int MAX_LAG_ENTRY_COUNT = 64;

    private final Clock clock;
    private final IntSupplier reachableNodeCount;
    private final Map<Member, Long> advantageStartMillis = new HashMap<>();
    private int term;

    LeadershipTransfer(Clock clock, IntSupplier reachableNodeCount) {
        this.clock = clock;
        this.reachableNodeCount = reachableNodeCount;
    }

    int getReachableNodeCount() {
        return reachableNodeCount.getAsInt();
    }

    void observeEnvelope(RaftNodeImpl node, Member sender, Envelope envelope) {
        if (node.state().role() != RaftRole.LEADER || !(envelope.body() instanceof AppendSuccess)) {
            return;
        }
        if (term != node.state().term()) {
            term = node.state().term();
            advantageStartMillis.clear();
        }
        if (envelope.reachableNodeCount() <= getReachableNodeCount()
                || envelope.lastLogIndex() < node.state().commitIndex() - MAX_LAG_ENTRY_COUNT) {
            advantageStartMillis.remove(sender);
            return;
        }
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - advantageStartMillis.computeIfAbsent(sender, _ -> nowMillis) >= MIN_ADVANTAGE_MILLIS) {
            LOGGER.warn(
                    "Only nodeCount={} reach this sequencer; transferring the leadership to one that nodeCount={} reach",
                    getReachableNodeCount(),
                    envelope.reachableNodeCount());
            advantageStartMillis.clear();
            var _ = node.transferLeadership(sender);
        }
    }
}
