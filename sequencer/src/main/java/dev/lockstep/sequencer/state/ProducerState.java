package dev.lockstep.sequencer.state;

import com.google.common.primitives.Longs;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.state.ProducerTable.Span;
import dev.lockstep.sequencer.state.ProducerTable.StoredProducer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One producer's last sequence number, the stream that applied it, its newest epoch, and an index into the retained records. The index has
 * one entry for each span of timestamps, because every snapshot copies it.
 */
final class ProducerState {
    private static final int MAX_FENCE_COUNT = 16;

    private final String name;
    private final LongArrayList firstTimestamps;
    private final LongArrayList lastTimestamps;
    private final LongArrayList lastSequences;
    private long lastSequence;
    private long streamId;
    private long streamFirstSequence;
    private boolean isModified;

    private @Nullable ProducerEpoch epoch;

    /** The streams whose entries an older log refuses. */
    private long[] fencedStreamIds;

    ProducerState(StoredProducer stored) {
        name = stored.name();
        firstTimestamps = LongArrayList.wrap(stored.firstTimestamps());
        lastTimestamps = LongArrayList.wrap(stored.lastTimestamps());
        lastSequences = LongArrayList.wrap(stored.lastSequences());
        lastSequence = stored.lastSequence();
        streamId = stored.streamId();
        epoch = stored.epoch();
        streamFirstSequence = stored.streamFirstSequence();
        fencedStreamIds = stored.fencedStreamIds().length == 0 ? LongArrays.EMPTY_ARRAY : stored.fencedStreamIds();
        isModified = true;
    }

    String getName() {
        return name;
    }

    long getLastSequence() {
        return lastSequence;
    }

    long getStreamId() {
        return streamId;
    }

    long getEpochId() {
        return epoch == null ? ProducerEpoch.NO_ID : epoch.id();
    }

    @Nullable
    ProducerEpoch findOpenEpoch(long epochId) {
        return epoch != null && epoch.isOpenAs(epochId) ? epoch : null;
    }

    void setEpoch(ProducerEpoch newEpoch) {
        epoch = newEpoch;
        fencedStreamIds = LongArrays.EMPTY_ARRAY;
        isModified = true;
    }

    /** Returns whether an entry with epochId may apply the next sequence number. */
    boolean isAdmittingEpoch(long epochId) {
        return epoch == null
                ? epochId == ProducerEpoch.NO_ID
                : epoch.isOpenAs(epochId) && epoch.unmatchedRanges().isEmpty();
    }

    int getSpanCount() {
        return lastSequences.size();
    }

    /** Returns whether the producer has changed since the last {@link #takeSnapshot}. */
    boolean isModified() {
        return isModified;
    }

    ProducerHistory describeHistory(List<SequencedEntry> entries) {
        return new ProducerHistory(lastSequence, streamId, streamFirstSequence, entries, epoch);
    }

    boolean isFenced(long otherStreamId) {
        return Longs.contains(fencedStreamIds, otherStreamId);
    }

    /** Returns false if the producer has its limit of fences. */
    boolean addFence(long otherStreamId) {
        if (!isFenced(otherStreamId) && fencedStreamIds.length < MAX_FENCE_COUNT) {
            fencedStreamIds = Longs.concat(fencedStreamIds, new long[] {otherStreamId});
            isModified = true;
        }
        return isFenced(otherStreamId);
    }

    /** Records an admitted entry, and returns whether it starts a span. */
    boolean addEntry(InputEntry entry, long timestamp, long maxSpanMillis) {
        if (entry.streamId() != streamId) {
            streamId = entry.streamId();
            streamFirstSequence = entry.getFirstAppliedSequence();
        }
        lastSequence = entry.getLastSequence();
        isModified = true;
        int lastIndex = getSpanCount() - 1;
        if (lastIndex >= 0 && timestamp - firstTimestamps.getLong(lastIndex) < maxSpanMillis) {
            lastTimestamps.set(lastIndex, timestamp);
            lastSequences.set(lastIndex, lastSequence);
            return false;
        }
        firstTimestamps.add(timestamp);
        lastTimestamps.add(timestamp);
        lastSequences.add(lastSequence);
        return true;
    }

    /** Returns the spans in which the inclusive range of sequence numbers may have been applied. */
    Stream<Span> findSpans(long fromSequence, long toSequence) {
        int endIndex = Math.min(findCeilingIndex(lastSequences, toSequence) + 1, getSpanCount());
        return IntStream.range(findCeilingIndex(lastSequences, fromSequence), endIndex)
                .mapToObj(index -> new Span(firstTimestamps.getLong(index), lastTimestamps.getLong(index)));
    }

    /** Drops the spans that end at or before {@code truncatedTimestamp}, and returns their number. */
    int truncateIndex(long truncatedTimestamp) {
        int count = findCeilingIndex(lastTimestamps, truncatedTimestamp + 1);
        if (count > 0) {
            isModified = true;
            for (LongArrayList column : List.of(firstTimestamps, lastTimestamps, lastSequences)) {
                column.removeElements(0, count);
                column.trim();
            }
        }
        return count;
    }

    StoredProducer takeSnapshot() {
        isModified = false;
        return new StoredProducer(
                name,
                lastSequence,
                firstTimestamps.toLongArray(),
                lastTimestamps.toLongArray(),
                lastSequences.toLongArray(),
                streamId,
                streamFirstSequence,
                fencedStreamIds,
                epoch);
    }

    private static int findCeilingIndex(LongArrayList ascending, long value) {
        int index = Arrays.binarySearch(ascending.elements(), 0, ascending.size(), value);
        return index >= 0 ? index : -index - 1;
    }
}
