package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A store outside the cluster that holds blobs in place of the log nodes. Call it on the event loop. */
public interface ColdTier {
    ColdTier NONE = new ColdTier() {
        @Override
        public boolean isOffloaded(BlobId blob) {
            return false;
        }

        @Override
        public CompletableFuture<Optional<ByteBuffer>> readSlice(BlobSlice slice) {
            return completedFuture(Optional.empty());
        }
    };

    /** Returns whether the store is known to hold {@code blob}, and the log nodes need no copy. */
    boolean isOffloaded(BlobId blob);

    /** Returns verified bytes, cut off at the end of the blob, or nothing if this node does not serve the blob from the store. */
    CompletableFuture<Optional<ByteBuffer>> readSlice(BlobSlice slice);
}
