package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.state.SnapshotPart.GapFencePage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The refusals of HTTP producers' transactions that skip a number. The producer's ordinary next requests close the gap, and a delayed
 * submission of an abandoned attempt would then apply. A fenced entry is not refused: its gateway checks the client's connection
 * again and resubmits it, so a fence that covers too much only costs a round trip.
 *
 * <p>Beyond a limit, the oldest fence is widened to all producers. That limit decides the outcomes of logged commands.
 */
final class GapFences {
    static final int MAX_PRODUCER_COUNT = 4_096;

    /**
     * The merged refusals of a producer.
     *
     * @param timestamp at least the newest timestamp at each refusal, and higher with each
     * @param sequence the lowest refused number that skipped one at the last refusal
     * @param closedTimestamp the timestamp of the refusals whose gap had been closed by then, which cover every number, or -1
     */
    record Fence(long timestamp, long sequence, long closedTimestamp) {}

    private static final Fence NO_FENCE = new Fence(-1, Long.MAX_VALUE, -1);

    private final SequencedMap<String, Fence> fencesByProducer = new LinkedHashMap<>();
    private long evictedTimestamp = -1;

    /** Later refusals of higher numbers do not affect nextSequence, so they cannot starve the request that closes their gap. */
    void addFence(String producer, long sequence, long nextSequence, long latestTimestamp) {
        Fence previous = fencesByProducer.getOrDefault(producer, NO_FENCE);
        long timestamp = Math.max(latestTimestamp, getFenceTimestamp(producer) + 1);
        fencesByProducer.putLast(
                producer,
                previous.sequence <= nextSequence
                        ? new Fence(timestamp, sequence, previous.timestamp)
                        : new Fence(timestamp, Math.min(sequence, previous.sequence), previous.closedTimestamp));
        if (fencesByProducer.size() > MAX_PRODUCER_COUNT) {
            evictedTimestamp =
                    Math.max(evictedTimestamp, fencesByProducer.pollFirstEntry().getValue().timestamp);
        }
    }

    /** Returns the highest checkedAfterTimestamp that may be fenced for producer, or -1. */
    long getFenceTimestamp(String producer) {
        return Math.max(evictedTimestamp, fencesByProducer.getOrDefault(producer, NO_FENCE).timestamp);
    }

    boolean isFenced(String producer, InputEntry entry) {
        Long checkedAfterTimestamp = entry.checkedAfterTimestamp();
        if (checkedAfterTimestamp == null) {
            return false;
        }
        Fence fence = fencesByProducer.getOrDefault(producer, NO_FENCE);
        long coveredTimestamp = entry.getLastSequence() >= fence.sequence ? fence.timestamp : fence.closedTimestamp;
        return checkedAfterTimestamp <= Math.max(coveredTimestamp, evictedTimestamp);
    }

    /** Returns null if there is no fence. */
    @Nullable
    GapFencePage takeSnapshot() {
        return fencesByProducer.isEmpty() ? null : new GapFencePage(fencesByProducer, evictedTimestamp);
    }

    void addPage(GapFencePage page) {
        fencesByProducer.putAll(page.fencesByProducer());
        evictedTimestamp = page.evictedTimestamp();
    }
}
