package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.state.SnapshotPart.GapFencePage;
import dev.lockstep.sequencer.state.SnapshotPart.RequestFencePage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The fences that build 2bbc5462 and earlier logged for the refusals of HTTP producers. They affect only the entries of those
 * builds, which must replay with their original outcome, so neither a rule nor the limit may change.
 */
final class LegacyFences {
    /** Beyond this limit, the oldest request fence is widened to its user, and the oldest gap fence to all producers. */
    static final int MAX_PRODUCER_COUNT = 4_096;

    /**
     * The merged refusals of the next transactions of a producer or user.
     *
     * @param supersededTimestamp the timestamp of the refusals under versions below catalogVersion, or -1
     * @param sequence the highest refused number
     */
    record RequestFence(long timestamp, long catalogVersion, long supersededTimestamp, long sequence) {
        static final RequestFence NONE = new RequestFence(-1, 0, -1, 0);

        RequestFence merge(RequestFence other) {
            long version = Math.max(catalogVersion, other.catalogVersion);
            return new RequestFence(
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

    /**
     * The merged refusals of a producer's transactions that skipped a number.
     *
     * @param sequence the lowest number that timestamp covers
     * @param closedTimestamp covers every number, or is -1
     */
    record GapFence(long timestamp, long sequence, long closedTimestamp) {
        static final GapFence NONE = new GapFence(-1, Long.MAX_VALUE, -1);
    }

    private final SequencedMap<String, RequestFence> requestFencesByProducer = new LinkedHashMap<>();
    private final Map<String, RequestFence> requestFencesByUser = new TreeMap<>();
    private final SequencedMap<String, GapFence> gapFencesByProducer = new LinkedHashMap<>();
    private long evictedGapTimestamp = -1;

    void addRequestFence(String producer, long sequence, long latestTimestamp, long catalogVersion) {
        RequestFence previous = requestFencesByProducer.getOrDefault(producer, RequestFence.NONE);
        long timestamp = Math.max(latestTimestamp, Math.max(previous.timestamp, getUserFence(producer).timestamp) + 1);
        requestFencesByProducer.putLast(
                producer, new RequestFence(timestamp, catalogVersion, -1, sequence).merge(previous));
        if (requestFencesByProducer.size() > MAX_PRODUCER_COUNT) {
            Map.Entry<String, RequestFence> oldest = requestFencesByProducer.pollFirstEntry();
            requestFencesByUser.merge(ProducerTable.getUser(oldest.getKey()), oldest.getValue(), RequestFence::merge);
        }
    }

    void addGapFence(String producer, long sequence, long nextSequence, long latestTimestamp) {
        GapFence previous = gapFencesByProducer.getOrDefault(producer, GapFence.NONE);
        long timestamp = Math.max(latestTimestamp, Math.max(evictedGapTimestamp, previous.timestamp) + 1);
        gapFencesByProducer.putLast(
                producer,
                previous.sequence <= nextSequence
                        ? new GapFence(timestamp, sequence, previous.timestamp)
                        : new GapFence(timestamp, Math.min(sequence, previous.sequence), previous.closedTimestamp));
        if (gapFencesByProducer.size() > MAX_PRODUCER_COUNT) {
            evictedGapTimestamp = Math.max(
                    evictedGapTimestamp, gapFencesByProducer.pollFirstEntry().getValue().timestamp);
        }
    }

    /** @param admittedSequence the producer's last number if the stream of entry has applied it, or 0 */
    boolean hasRequestFence(String producer, InputEntry entry, long catalogVersion, long admittedSequence) {
        Long sentAfterTimestamp = entry.sentAfterTimestamp();
        if (sentAfterTimestamp == null) {
            return false;
        }
        RequestFence fence = requestFencesByProducer.getOrDefault(producer, RequestFence.NONE);
        return (admittedSequence < fence.sequence && sentAfterTimestamp <= fence.getCoveredTimestamp(catalogVersion))
                || sentAfterTimestamp <= getUserFence(producer).getCoveredTimestamp(catalogVersion);
    }

    boolean hasGapFence(String producer, InputEntry entry) {
        Long checkedAfterTimestamp = entry.checkedAfterTimestamp();
        if (checkedAfterTimestamp == null) {
            return false;
        }
        GapFence fence = gapFencesByProducer.getOrDefault(producer, GapFence.NONE);
        long coveredTimestamp = entry.getLastSequence() >= fence.sequence ? fence.timestamp : fence.closedTimestamp;
        return checkedAfterTimestamp <= Math.max(coveredTimestamp, evictedGapTimestamp);
    }

    List<SnapshotPart> takeSnapshot() {
        List<SnapshotPart> parts = new ArrayList<>();
        if (!requestFencesByProducer.isEmpty()) {
            parts.add(new RequestFencePage(requestFencesByProducer, requestFencesByUser));
        }
        if (!gapFencesByProducer.isEmpty()) {
            parts.add(new GapFencePage(gapFencesByProducer, evictedGapTimestamp));
        }
        return parts;
    }

    void addPage(RequestFencePage page) {
        requestFencesByProducer.putAll(page.fencesByProducer());
        requestFencesByUser.putAll(page.fencesByUser());
    }

    void addPage(GapFencePage page) {
        gapFencesByProducer.putAll(page.fencesByProducer());
        evictedGapTimestamp = page.evictedTimestamp();
    }

    private RequestFence getUserFence(String producer) {
        return requestFencesByUser.getOrDefault(ProducerTable.getUser(producer), RequestFence.NONE);
    }
}
