package dev.lockstep.state.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.RunPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Finds the first keys of a range in a {@link ChunkIndex}. Their rows may have been deleted. */
public final class KeySample {
    private static final int SLICE_BLOCK_COUNT = 128;
    private static final int MAX_BLOCK_COUNT = 1 << 13;

    private final SegmentReads reads;
    private final Range<Long> keys;
    private final Map<ResolvedSegment, Long> nextKeys = new LinkedHashMap<>();
    private final boolean isDescending;
    private final int count;

    /** The best keys so far, complemented unless the order is descending, so that the worst is the least. */
    private final LongHeapPriorityQueue ranks = new LongHeapPriorityQueue();

    /** {@code keys} must be closed below and open above. */
    public KeySample(ChunkLog log, int column, Range<Long> keys, boolean isDescending, int count, long timestamp) {
        this.reads = new SegmentReads(log.getBlockIndexes());
        this.isDescending = isDescending;
        this.count = count;
        this.keys = keys;
        long fromKey = keys.lowerEndpoint();
        long toKey = keys.upperEndpoint();
        ChunkIndex index = requireNonNull(log.getIndexes().getIndexesByColumn().get(column));
        List<MemorySegment> memorySegments = List.copyOf(index.getMemorySegments());
        (isDescending ? memorySegments.reversed() : memorySegments)
                .forEach(segment -> segment.visitExtremeKeys(
                        fromKey, toKey, isDescending, log.getSequenceLimitAt(timestamp), this::offerKey));
        index.getStoredSegments().forEach(stored -> nextKeys.put(stored, isDescending ? toKey - 1 : fromKey));
    }

    /** Does a bounded part of the work without blocking, and returns whether it is complete. */
    public boolean advanceSample() {
        int blockLimit = reads.estimateBlockCount() + SLICE_BLOCK_COUNT;
        while (reads.estimateBlockCount() < blockLimit && reads.advanceReads(false)) {
            if (nextKeys.isEmpty() || reads.estimateBlockCount() > MAX_BLOCK_COUNT) {
                return true;
            }
            nextKeys.forEach(this::addBlock);
            nextKeys.clear();
        }
        return false;
    }

    /** Returns the last of the best {@code count} sampled keys, unless there is none. */
    public OptionalLong findLastKey() {
        return ranks.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(isDescending ? ranks.firstLong() : ~ranks.firstLong());
    }

    /** Starts reading the segment's next block from {@code nextKey} on, unless its keys are not needed. */
    private void addBlock(ResolvedSegment stored, long nextKey) {
        List<RunPart> parts = stored.getSegment().parts();
        RunPart part = isDescending
                ? Iterables.find(parts.reversed(), other -> other.firstPosition() <= nextKey, null)
                : Iterables.find(parts, other -> other.lastPosition() >= nextKey, null);
        long firstKey = part == null ? nextKey : Math.clamp(nextKey, part.firstPosition(), part.lastPosition());
        if (part != null && keys.contains(firstKey) && isAmongBest(firstKey)) {
            reads.addPart(part, key -> key <= firstKey ? firstKey : Long.MAX_VALUE, block -> offerKeys(stored, block));
        }
    }

    private void offerKeys(ResolvedSegment stored, BlockIndexCache.Block block) {
        LongArrayList sequences = new LongArrayList();
        IndexSegment.readEntries(block, (key, number) -> {
            if (isAmongBest(key) && keys.contains(key)) {
                sequences.clear();
                stored.addSequences(number, sequences);
                sequences.forEach((long _) -> offerKey(key));
            }
        });
        if (!isDescending || block.fromPosition() > keys.lowerEndpoint()) {
            nextKeys.put(stored, isDescending ? block.fromPosition() - 1 : block.toPosition());
        }
    }

    private boolean isAmongBest(long key) {
        return ranks.size() < count || (isDescending ? key : ~key) > ranks.firstLong();
    }

    private boolean offerKey(long key) {
        if (!isAmongBest(key)) {
            return false;
        }
        ranks.enqueue(isDescending ? key : ~key);
        if (ranks.size() > count) {
            ranks.dequeueLong();
        }
        return true;
    }
}
