package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.state.SnapshotPart.RequestFencePage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The refusals of HTTP producers' next transactions. A delayed request may hold a copy of such a transaction, which a later
 * catalog would admit. Each request is a stream of its own, so a fence covers all that may have been sent before the refusal.
 * It outlasts the use of the refused number, since a copy would take that transaction for its own, and continue with its next line.
 *
 * <p>Beyond a limit, the oldest fence is widened to all producers of its user. That limit decides the outcomes of logged commands.
 */
final class RequestFences {
    static final int MAX_PRODUCER_COUNT = 4_096;

    /**
     * The merged refusals of a producer or user.
     *
     * @param timestamp at least the newest timestamp at each refusal
     * @param catalogVersion the highest version of a refusal
     * @param supersededTimestamp the timestamp of the refusals under lower versions, whose catalog has since changed, or -1
     * @param sequence the highest refused number; meaningless for a user
     */
    record Fence(long timestamp, long catalogVersion, long supersededTimestamp, long sequence) {
        Fence merge(Fence other) {
            long version = Math.max(catalogVersion, other.catalogVersion);
            return new Fence(
                    Math.max(timestamp, other.timestamp),
                    version,
                    Math.max(getCoveredTimestamp(version), other.getCoveredTimestamp(version)),
                    Math.max(sequence, other.sequence));
        }

        /** Returns the highest sentAfterTimestamp that is fenced under requestCatalogVersion. */
        long getCoveredTimestamp(long requestCatalogVersion) {
            return requestCatalogVersion > catalogVersion ? timestamp : supersededTimestamp;
        }
    }

    private static final Fence NO_FENCE = new Fence(-1, 0, -1, 0);

    private final SequencedMap<String, Fence> fencesByProducer = new LinkedHashMap<>();
    private final Map<String, Fence> fencesByUser = new TreeMap<>();

    void addFence(String producer, long sequence, long latestTimestamp, long catalogVersion) {
        Fence fence =
                new Fence(Math.max(latestTimestamp, getFenceTimestamp(producer) + 1), catalogVersion, -1, sequence);
        fencesByProducer.putLast(producer, fence.merge(getProducerFence(producer)));
        if (fencesByProducer.size() > MAX_PRODUCER_COUNT) {
            Map.Entry<String, Fence> oldest = fencesByProducer.pollFirstEntry();
            fencesByUser.merge(ProducerTable.getUser(oldest.getKey()), oldest.getValue(), Fence::merge);
        }
    }

    /** Returns a timestamp that orders the producer's refusals: each later one gets a higher timestamp. */
    long getFenceTimestamp(String producer) {
        return Math.max(getProducerFence(producer).timestamp, getUserFence(producer).timestamp);
    }

    /**
     * Returns whether a request that is valid under {@code catalogVersion} may hold a refused transaction.
     *
     * @param admittedSequence the producer's last number if this request has applied it, or 0. A request that has been admitted
     *     since the producer's last refusal is not a copy.
     */
    boolean isFenced(String producer, @Nullable Long sentAfterTimestamp, long catalogVersion, long admittedSequence) {
        if (sentAfterTimestamp == null) {
            return false;
        }
        Fence fence = getProducerFence(producer);
        return (admittedSequence < fence.sequence && sentAfterTimestamp <= fence.getCoveredTimestamp(catalogVersion))
                || sentAfterTimestamp <= getUserFence(producer).getCoveredTimestamp(catalogVersion);
    }

    /** Returns null if there is no fence. */
    @Nullable
    RequestFencePage takeSnapshot() {
        return fencesByProducer.isEmpty() && fencesByUser.isEmpty()
                ? null
                : new RequestFencePage(fencesByProducer, fencesByUser);
    }

    void addPage(RequestFencePage page) {
        fencesByProducer.putAll(page.fencesByProducer());
        fencesByUser.putAll(page.fencesByUser());
    }

    private Fence getProducerFence(String producer) {
        return fencesByProducer.getOrDefault(producer, NO_FENCE);
    }

    private Fence getUserFence(String producer) {
        return fencesByUser.isEmpty() ? NO_FENCE : fencesByUser.getOrDefault(ProducerTable.getUser(producer), NO_FENCE);
    }
}
