package dev.lockstep.storage;

import dev.lockstep.log.BlobId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Retains stored data until it is removed from the {@link LeaseTable}.
 *
 * @param roots manifests that are retained with everything that they reach
 * @param blobs blobs that are retained directly, so that releasing some of them needs no write
 * @param inputTimestamp the records and the input after this timestamp are retained; null retains none
 */
public record Lease(
        List<BlobId> roots, BlobRanges blobs, @Nullable Long inputTimestamp) {
    public Lease(List<BlobId> roots, BlobRanges blobs) {
        this(roots, blobs, null);
    }

    Lease withoutBlobs(BlobRanges released) {
        return new Lease(roots, blobs.withoutBlobs(released), inputTimestamp);
    }
}
