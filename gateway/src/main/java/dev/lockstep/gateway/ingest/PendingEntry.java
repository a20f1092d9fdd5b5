package dev.lockstep.gateway.ingest;

import com.google.common.collect.Sets;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.query.write.TableUse;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One segment of a stream, or one transaction of several chunks, from its upload until its acknowledgment. */
final class PendingEntry {
    /** The stored form of a segment or chunk. */
    sealed interface Chunk {}

    record SavedChunk(BlobSlice slice) implements Chunk {}

    /** A chunk of a refused entry. It is not in the log, and only serves to recognize the entry as a retry. */
    record HashedChunk(TransactionHashes hashes) implements Chunk {}

    final long firstSequence;
    final List<CompletableFuture<Chunk>> chunks = new ArrayList<>(1);
    final Set<TableUse> tables = new LinkedHashSet<>(4);

    /** The user who must still be allowed to write the tables when the entry is committed, if any. */
    @Nullable
    String userName;

    /** The other grants that the user must still hold then. */
    Set<Grant> requiredGrants = Set.of();

    /** The source that must still exist then, if any. */
    @Nullable
    Integer sourceId;

    /** Those of all chunks. */
    final List<Consumer<Catalog>> catalogChecks = new ArrayList<>(1);

    /** The oldest catalog version under which the tables and grants of a chunk were checked. */
    long checkedVersion = Long.MAX_VALUE;

    /** Zero for an unfinished entry, and for the one without content that ends a stream with its refusal. */
    int transactionCount;

    long sizeBytes;

    /** See {@link ValidSegment#rowBytes}. */
    long rowBytes;

    /** The monotonic times at which the first and the latest chunk arrived. */
    long firstChunkMillis;

    long lastChunkMillis;

    /** The bytes that count against the stream's window until the acknowledgment. */
    long windowBytes;

    int unstoredChunkCount;

    /** The leading transactions that an earlier attempt applied, and that have been acknowledged. */
    int skipCount;

    boolean isSubmitted;
    EntryOutcome.@Nullable Accepted outcome;

    /** Why the entry cannot be submitted. It is reported unless an earlier attempt has applied the transactions. */
    @Nullable
    LockstepException refusal;

    PendingEntry(long firstSequence) {
        this.firstSequence = firstSequence;
    }

    /** Adds what the commit of a chunk depends on. */
    void addRequirements(ValidSegment segment) {
        tables.addAll(segment.tables());
        userName = segment.userName();
        sourceId = segment.sourceId() == null ? sourceId : segment.sourceId();
        if (segment.catalogCheck() != null) {
            catalogChecks.add(segment.catalogCheck());
        }
        checkedVersion = Math.min(checkedVersion, segment.checkedVersion());
        if (!requiredGrants.containsAll(segment.requiredGrants())) {
            requiredGrants =
                    Sets.union(requiredGrants, segment.requiredGrants()).immutableCopy();
        }
    }

    long getNextSequence() {
        return firstSequence + skipCount;
    }

    long getLastSequence() {
        return firstSequence + transactionCount - 1;
    }

    boolean hasContent() {
        return transactionCount > 0;
    }

    boolean isStored() {
        return unstoredChunkCount == 0;
    }

    /** Records cause unless the entry is already refused. */
    void refuse(LockstepException cause) {
        refusal = refusal == null ? cause : refusal;
    }

    InputEntry toInputEntry(@Nullable String producerId) {
        List<BlobSlice> slices = chunks.stream()
                .map(chunk -> ((SavedChunk) chunk.join()).slice())
                .toList();
        return new InputEntry(producerId, firstSequence, transactionCount, skipCount, slices);
    }
}
