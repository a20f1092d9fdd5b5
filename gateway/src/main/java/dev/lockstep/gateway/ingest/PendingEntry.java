package dev.lockstep.gateway.ingest;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.ErrorCode;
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
    /** Segments are cut at about 1 MiB, so this is in effect the limit on one change. */
    private static final int MAX_SEGMENT_BYTES = 30 << 20;

    private static final int MAX_CHUNK_COUNT = 1 << 15;

    /** An entry starts as STORED, leaves it for STORING or SUBMITTED and returns, or goes from SUBMITTED to ACCEPTED. */
    enum State {
        /** All chunks so far are in the log, hashed, or have failed. */
        STORED,
        STORING,
        /** The sequencers' answer is awaited. */
        SUBMITTED,
        /** The entry has its {@link PendingEntry#outcome}. */
        ACCEPTED
    }

    /** The stored form of a segment or chunk. */
    sealed interface Chunk {}

    record SavedChunk(BlobSlice slice) implements Chunk {}

    /** A chunk of a refused entry. It is not in the log, and only serves to recognize the entry as a retry. */
    record HashedChunk(TransactionHashes hashes) implements Chunk {}

    final long firstSequence;
    final List<CompletableFuture<Chunk>> chunks = new ArrayList<>(1);
    final Set<TableDefinition> tables = Collections.newSetFromMap(new IdentityHashMap<>(4));

    /** The user who must still be allowed to write the tables when the entry is committed, if any. */
    @Nullable
    String userName;

    /** The oldest catalog version under which the tables and grants of a chunk were checked. */
    long checkedVersion = Long.MAX_VALUE;

    /** Zero for an unfinished entry, and for the one without content that ends a stream with its refusal. */
    int transactionCount;

    long sizeBytes;

    /** The bytes that count against the stream's window until the acknowledgment. */
    long windowBytes;

    private int unstoredChunkCount;

    /** The leading transactions that an earlier attempt applied, and that have been acknowledged. */
    int skipCount;

    private State state = State.STORED;
    EntryOutcome.@Nullable Accepted outcome;

    /** Why the entry cannot be submitted. It is reported unless an earlier attempt has applied the transactions. */
    @Nullable
    LockstepException refusal;

    PendingEntry(long firstSequence) {
        this.firstSequence = firstSequence;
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
        return state != State.STORING;
    }

    State getState() {
        return state;
    }

    void addChunk(CompletableFuture<Chunk> chunk) {
        chunks.add(chunk);
        unstoredChunkCount++;
        state = State.STORING;
    }

    void finishChunk() {
        if (--unstoredChunkCount == 0) {
            changeState(State.STORING, State.STORED);
        }
    }

    void beginSubmission() {
        changeState(State.STORED, State.SUBMITTED);
    }

    void finishSubmission(EntryOutcome answer) {
        outcome = answer instanceof EntryOutcome.Accepted accepted ? accepted : null;
        changeState(State.SUBMITTED, outcome == null ? State.STORED : State.ACCEPTED);
    }

    private void changeState(State expected, State next) {
        checkState(state == expected, "state=%s cannot change to %s", state, next);
        state = next;
    }

    /** Returns why segment, whose size is already counted, cannot be added, or null. */
    @Nullable
    LockstepException findViolation(ValidSegment segment, boolean isLast) {
        if (segment.transactionCount() != 1 && (!isLast || !chunks.isEmpty() || segment.transactionCount() == 0)) {
            return LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "transactionCount=%d must be positive, and 1 in a chunk",
                    segment.transactionCount());
        }
        if (segment.bytes().length > MAX_SEGMENT_BYTES) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "one change exceeds the limit of %d encoded bytes", MAX_SEGMENT_BYTES);
        }
        if (sizeBytes > IngestStream.MAX_TRANSACTION_BYTES || chunks.size() >= MAX_CHUNK_COUNT) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the transaction exceeds the limit of %d encoded bytes in %d chunks",
                    IngestStream.MAX_TRANSACTION_BYTES,
                    MAX_CHUNK_COUNT);
        }
        return null;
    }

    /** Records cause unless the entry is already refused. */
    void refuse(LockstepException cause) {
        refusal = refusal == null ? cause : refusal;
    }

    InputEntry toInputEntry(@Nullable String producerId, long streamId, boolean isChained) {
        List<BlobSlice> slices = chunks.stream()
                .map(chunk -> ((SavedChunk) chunk.join()).slice())
                .toList();
        return new InputEntry(producerId, firstSequence, transactionCount, skipCount, slices)
                .withStream(streamId, isChained);
    }
}
