package dev.lockstep.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive transactions of one producer, saved in the log.
 *
 * @param producer null for transactions that are not deduplicated
 * @param firstSequence the sequence number of the first transaction, skipped or not
 * @param transactionCount the number of transactions, including the skipped ones
 * @param skipCount how many leading transactions were applied earlier and must be ignored
 * @param chunks the change segments: one, or several for a single large transaction
 * @param streamId identifies the sender's ordered stream, or is 0; the admitted entry does not keep it
 * @param isChained whether the entry may only follow an entry of its own stream, whose outcome the sender does not know
 * @param sentAfterTimestamp null, except in the logs of build 2bbc5462 and earlier, whose request fences check it
 * @param checkedAfterTimestamp the same for their gap fences
 * @param epochId the {@link ProducerEpoch} that must be open, or 0 for a producer that has none, such as a source; the
 *     admitted entry does not keep it
 */
public record InputEntry(
        @Nullable String producer,
        long firstSequence,
        int transactionCount,
        int skipCount,
        List<BlobSlice> chunks,
        @Tag(6) long streamId,
        @Tag(7) boolean isChained,
        @Tag(8) @Nullable Long sentAfterTimestamp,
        @Tag(9) @Nullable Long checkedAfterTimestamp,
        @Tag(100) long epochId) {
    public InputEntry {
        checkArgument(
                skipCount >= 0 && skipCount < transactionCount,
                "skipCount=%s must be in [0, transactionCount=%s)",
                skipCount,
                transactionCount);
    }

    public InputEntry(
            @Nullable String producer,
            long firstSequence,
            int transactionCount,
            int skipCount,
            List<BlobSlice> chunks) {
        this(producer, firstSequence, transactionCount, skipCount, chunks, 0, false, null, null, ProducerEpoch.NO_ID);
    }

    /** Returns this entry in another epoch and stream. */
    public InputEntry withStream(long newEpochId, long newStreamId, boolean isChainedToStream) {
        return new InputEntry(
                producer,
                firstSequence,
                transactionCount,
                skipCount,
                chunks,
                newStreamId,
                isChainedToStream,
                null,
                null,
                newEpochId);
    }

    public long getFirstAppliedSequence() {
        return firstSequence + skipCount;
    }

    public long getLastSequence() {
        return firstSequence + transactionCount - 1;
    }

    public int getAppliedCount() {
        return transactionCount - skipCount;
    }

    public long getSizeBytes() {
        return chunks.stream().mapToLong(BlobSlice::length).sum();
    }
}
