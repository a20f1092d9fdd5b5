package dev.lockstep.worker.input;

import dev.lockstep.core.Hashing;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Assigns each change segment of a timestamp to the shard that decodes it, as a function of the record alone.
 *
 * <p>The segments are cut into runs of nearly equal bytes, one for each shard. Runs are contiguous, so that neighbors
 * in a blob are fetched together, and rotate with the timestamp, so that small timestamps load all shards evenly.
 * The input of a large timestamp is first cut into parts, which are read and routed one after the other.
 *
 * <p>The large chunks of one transaction instead go to the groups in turn, so that their shards are known before the commit.
 */
final class InputAssignment {
    static final int MIN_STAGED_CHUNK_BYTES = 8 << 10;

    private static final long PART_BYTES_PER_GROUP = 16 << 20;

    /** Bounds what one worker receives if all keys of a part are its own. */
    private static final long MAX_PART_BYTES = 64 << 20;

    /** A segment, with its position in the timestamp and the number of its leading transactions to skip. */
    record AssignedSegment(int shardIndex, int order, BlobSlice slice, int skipCount, boolean isStaged) {}

    private InputAssignment() {}

    /** Returns, for each part, the segments of the {@code ownedCount} shards from {@code firstShard}, in order. */
    static List<List<AssignedSegment>> assignSegments(
            long timestamp, List<InputEntry> entries, int shardCount, int firstShard, int ownedCount) {
        long totalBytes =
                1 + entries.stream().mapToLong(InputEntry::getSizeBytes).sum();
        long partCount =
                Math.ceilDiv(totalBytes, Math.min(MAX_PART_BYTES, PART_BYTES_PER_GROUP * (shardCount / ownedCount)));
        int rotation = Hashing.getRangeIndex(Hashing.combine(Hashing.SEED, timestamp), shardCount);
        List<List<AssignedSegment>> parts = Stream.<List<AssignedSegment>>generate(ArrayList::new)
                .limit(partCount)
                .toList();
        long offsetBytes = 0;
        long unstagedOffsetBytes = 0;
        long unstagedBytes = totalBytes
                - entries.stream().mapToLong(InputAssignment::countStagedBytes).sum();
        int order = 0;
        for (InputEntry entry : entries) {
            List<BlobSlice> chunks = entry.chunks();
            for (int index = 0; index < chunks.size(); index++) {
                BlobSlice slice = chunks.get(index);
                boolean isStaged = isStaged(entry, slice);
                long run = (unstagedOffsetBytes + slice.length() / 2) * shardCount * partCount / unstagedBytes;
                int shard = isStaged
                        ? assignStagedChunk(chunks.getFirst(), index, shardCount / ownedCount, ownedCount)
                        : (int) ((run + rotation) % shardCount);
                if (shard >= firstShard && shard < firstShard + ownedCount) {
                    parts.get((int) ((offsetBytes + slice.length() / 2) * partCount / totalBytes))
                            .add(new AssignedSegment(shard, order, slice, entry.skipCount(), isStaged));
                }
                offsetBytes += slice.length();
                unstagedOffsetBytes += isStaged ? 0 : slice.length();
                order++;
            }
        }
        return parts;
    }

    private static long countStagedBytes(InputEntry entry) {
        long sizeBytes = 0;
        for (BlobSlice chunk : entry.chunks()) {
            sizeBytes += isStaged(entry, chunk) ? chunk.length() : 0;
        }
        return sizeBytes;
    }

    private static boolean isStaged(InputEntry entry, BlobSlice chunk) {
        return entry.chunks().size() > 1 && chunk.length() >= MIN_STAGED_CHUNK_BYTES;
    }

    /** Returns the shard of the chunk at {@code chunkIndex} of the transaction that begins with {@code firstChunk}. */
    static int assignStagedChunk(BlobSlice firstChunk, int chunkIndex, int groupCount, int shardsPerGroup) {
        long hash = Hashing.combine(Hashing.SEED, firstChunk.blob().uniqueId() + firstChunk.offset());
        int position = Hashing.getRangeIndex(hash, groupCount * shardsPerGroup) + chunkIndex;
        return position % groupCount * shardsPerGroup + position / groupCount % shardsPerGroup;
    }
}
