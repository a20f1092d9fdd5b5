package dev.lockstep.worker.input;

import dev.lockstep.core.Hashing;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.TimestampRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns each change segment of a timestamp to the shard that decodes it, as a function of the record alone.
 *
 * <p>The segments are cut into runs of nearly equal bytes, one for each shard. Runs are contiguous, so that neighbors
 * in a blob are fetched together, and rotate with the timestamp, so that small timestamps load all shards evenly.
 */
final class InputAssignment {
    /** A segment, with its position in the timestamp and the number of its leading transactions to skip. */
    record AssignedSegment(int shardIndex, int order, BlobSlice slice, int skipCount) {}

    private InputAssignment() {}

    /** Returns the segments of the {@code ownedCount} shards from {@code firstShard}, in order. */
    static List<AssignedSegment> assignSegments(
            TimestampRecord record, int shardCount, int firstShard, int ownedCount) {
        long totalBytes = 1
                + record.entries().stream().mapToLong(InputEntry::getSizeBytes).sum();
        int rotation = Hashing.getRangeIndex(Hashing.combine(Hashing.SEED, record.timestamp()), shardCount);
        List<AssignedSegment> segments = new ArrayList<>();
        long offsetBytes = 0;
        int order = 0;
        for (InputEntry entry : record.entries()) {
            for (BlobSlice slice : entry.chunks()) {
                int shard =
                        (int) (((offsetBytes + slice.length() / 2) * shardCount / totalBytes + rotation) % shardCount);
                if (shard >= firstShard && shard < firstShard + ownedCount) {
                    segments.add(new AssignedSegment(shard, order, slice, entry.skipCount()));
                }
                offsetBytes += slice.length();
                order++;
            }
        }
        return segments;
    }
}
