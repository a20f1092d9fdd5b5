package dev.lockstep.storage;

import dev.lockstep.transport.rpc.Tag;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Access to the replicated {@link LeaseTable}. Each call is idempotent, and its outcome is unknown if it fails. */
public interface LeaseService {
    /**
     * Asks for a write lease, which replaces any earlier one of that name.
     *
     * @param epoch a delayed request does not replace a lease with a higher epoch
     * @param requestId a random number that identifies retries
     * @param expiryTimestamp see {@link Lease#expiryTimestamp}
     */
    record WriterRequest(
            String name,
            long epoch,
            long requestId,
            @Tag(540) @Nullable Long expiryTimestamp) {
        public WriterRequest(String name, long epoch, long requestId) {
            this(name, epoch, requestId, null);
        }
    }

    /**
     * The answer to a {@link WriterRequest}.
     *
     * @param writerNumber 0 if the request is refused
     * @param uptimeMillis every table from a later uptime knows this grant, so the writer's ids must not be older
     */
    record WriterGrant(int writerNumber, long uptimeMillis) {}

    /** Ends the retention of {@code blobs} by the write lease of {@code writer}. */
    record WriterRelease(WriterRequest writer, BlobRanges blobs) {}

    /** Returns the latest cluster uptime that this process knows. */
    long getUptimeMillis();

    CompletableFuture<WriterGrant> openWriter(WriterRequest request);

    /** Returns whether the writer still holds its lease. */
    CompletableFuture<Boolean> releaseBlobs(WriterRelease release);

    /** Returns whether {@code update} was applied. */
    CompletableFuture<Boolean> updateLeases(LeaseUpdate update);
}
