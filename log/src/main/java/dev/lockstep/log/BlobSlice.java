package dev.lockstep.log;

import static com.google.common.base.Preconditions.checkArgument;

/** A byte range of a blob. */
public record BlobSlice(BlobId blob, int offset, int length) {
    public BlobSlice {
        checkArgument(offset >= 0 && length >= 0, "offset=%s and length=%s must not be negative", offset, length);
    }
}
