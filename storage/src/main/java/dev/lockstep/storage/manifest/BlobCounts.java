package dev.lockstep.storage.manifest;

import dev.lockstep.log.BlobId;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/** A multiset of blob fingerprints, in partitions so that no rehashing pauses the event loop. */
final class BlobCounts {
    private static final int PARTITION_COUNT = 64;

    private final List<Long2IntOpenHashMap> partitions = Stream.generate(() -> new Long2IntOpenHashMap(0))
            .limit(PARTITION_COUNT)
            .toList();

    boolean containsBlob(BlobId blob) {
        return getPartition(blob.getFingerprint()).containsKey(blob.getFingerprint());
    }

    void addCounts(long[] fingerprints, int increment) {
        for (long fingerprint : fingerprints) {
            if (getPartition(fingerprint).addTo(fingerprint, increment) == -increment) {
                getPartition(fingerprint).remove(fingerprint);
            }
        }
    }

    private Long2IntOpenHashMap getPartition(long fingerprint) {
        return partitions.get(Math.floorMod(fingerprint, PARTITION_COUNT));
    }
}
