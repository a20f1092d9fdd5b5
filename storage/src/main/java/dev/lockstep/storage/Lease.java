package dev.lockstep.storage;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Retains stored data until it is removed from the {@link LeaseTable}.
 *
 * @param roots manifests that are retained with everything that they reach
 * @param blobs blobs that are retained directly, so that releasing some of them needs no write
 * @param inputTimestamp the records and the input after this timestamp are retained; null retains none
 * @param expiryTimestamp the leader removes the lease once the log has passed this timestamp; null if it never expires
 * @param isMirrored whether this named snapshot is in the archive that a standby follows, and so ends when it leaves that archive
 */
public record Lease(
        List<BlobId> roots,
        BlobRanges blobs,
        @Nullable Long inputTimestamp,
        @Tag(540) @Nullable Long expiryTimestamp,
        @Tag(660) boolean isMirrored) {
    public Lease(List<BlobId> roots, BlobRanges blobs, @Nullable Long inputTimestamp, @Nullable Long expiryTimestamp) {
        this(roots, blobs, inputTimestamp, expiryTimestamp, false);
    }

    public Lease(List<BlobId> roots, BlobRanges blobs, @Nullable Long inputTimestamp) {
        this(roots, blobs, inputTimestamp, null);
    }

    public Lease(List<BlobId> roots, BlobRanges blobs) {
        this(roots, blobs, null);
    }

    public Lease toMirrored() {
        return new Lease(roots, blobs, inputTimestamp, expiryTimestamp, true);
    }

    Lease withoutBlobs(BlobRanges released) {
        return new Lease(roots, blobs.withoutBlobs(released), inputTimestamp, expiryTimestamp, isMirrored);
    }
}
