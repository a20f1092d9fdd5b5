package dev.lockstep.backup.archive;

import dev.lockstep.log.BlobId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The blobs of a pack, and the size of each. */
public record PackIndex(String name, List<BlobId> blobs, long[] blobBytes) {
    /** Returns whether at least half of the pack's bytes belong to {@code liveBlobs}. */
    public boolean isMostlyLive(Set<BlobId> liveBlobs) {
        long liveBytes = IntStream.range(0, blobs.size())
                .filter(index -> liveBlobs.contains(blobs.get(index)))
                .mapToLong(index -> blobBytes[index])
                .sum();
        return 2 * liveBytes >= LongStream.of(blobBytes).sum();
    }
}
