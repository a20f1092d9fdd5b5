package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One segment of a stream, or one transaction of several chunks, from its upload until its acknowledgment. */
final class PendingEntry {
    final long firstSequence;
    final List<CompletableFuture<BlobSlice>> chunks = new ArrayList<>(1);
    final Set<TableDefinition> tables = Collections.newSetFromMap(new IdentityHashMap<>(4));
    int transactionCount;
    long sizeBytes;
    /** The bytes that count against the stream's window until the acknowledgment. */
    long windowBytes;

    int unwrittenChunkCount;
    /** The leading transactions that an earlier attempt applied, and that have been acknowledged. */
    int skipCount;

    boolean isSubmitted;
    EntryOutcome.@Nullable Accepted outcome;

    @Nullable
    LockstepException failure;

    PendingEntry(long firstSequence) {
        this.firstSequence = firstSequence;
    }

    long getNextSequence() {
        return firstSequence + skipCount;
    }

    boolean isWritten() {
        return unwrittenChunkCount == 0 && failure == null;
    }

    InputEntry toInputEntry(@Nullable String producerId) {
        return new InputEntry(
                producerId,
                firstSequence,
                transactionCount,
                skipCount,
                chunks.stream().map(CompletableFuture::join).toList());
    }
}
