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
 *
 * <p>Beyond a limit, the oldest fence is widened to all producers of its user. That limit decides the outcomes of logged commands.
 */
final class RequestFences {
    static final int MAX_PRODUCER_COUNT = 4_096;

    /** Refusals that were logged when the newest timestamp was at most {@code timestamp}, under at least {@code catalogVersion}. */
    record Fence(long timestamp, long catalogVersion) {
        Fence merge(Fence other) {
            return new Fence(Math.max(timestamp, other.timestamp), Math.min(catalogVersion, other.catalogVersion));
        }
    }

    private final SequencedMap<String, Fence> fencesByProducer = new LinkedHashMap<>();
    private final Map<String, Fence> fencesByUser = new TreeMap<>();

    void addFence(String producer, Fence fence) {
        fencesByProducer.merge(producer, fence, Fence::merge);
        if (fencesByProducer.size() > MAX_PRODUCER_COUNT) {
            Map.Entry<String, Fence> oldest = fencesByProducer.pollFirstEntry();
            fencesByUser.merge(ProducerTable.getUser(oldest.getKey()), oldest.getValue(), Fence::merge);
        }
    }

    /** Call it once the refused sequence number is used, after which a copy is compared with that transaction. */
    void removeFence(String producer) {
        fencesByProducer.remove(producer);
    }

    /** Returns whether a request that is valid under {@code catalogVersion} may hold a refused transaction. */
    boolean isFenced(String producer, @Nullable Long sentAfterTimestamp, long catalogVersion) {
        return sentAfterTimestamp != null
                && (covers(fencesByProducer.get(producer), sentAfterTimestamp, catalogVersion)
                        || (!fencesByUser.isEmpty()
                                && covers(
                                        fencesByUser.get(ProducerTable.getUser(producer)),
                                        sentAfterTimestamp,
                                        catalogVersion)));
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

    private static boolean covers(@Nullable Fence fence, long sentAfterTimestamp, long catalogVersion) {
        return fence != null && sentAfterTimestamp <= fence.timestamp && catalogVersion > fence.catalogVersion;
    }
}
