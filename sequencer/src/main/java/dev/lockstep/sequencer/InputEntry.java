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
 * @param sentAfterTimestamp a timestamp that precedes the entry's HTTP request, if any; the admitted entry does not keep it
 * @param checkedAfterTimestamp exceeds only the timestamps of gap fences that were set before the gateway found the client of the
 *     entry's HTTP request, if any, connected; the admitted entry does not keep it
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
        @Tag(9) @Nullable Long checkedAfterTimestamp) {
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
        this(producer, firstSequence, transactionCount, skipCount, chunks, 0, false, null, null);
    }

    /** Returns this entry in another stream, without a request. */
    public InputEntry withStream(long newStreamId, boolean isChainedToStream) {
        return new InputEntry(
                producer,
                firstSequence,
                transactionCount,
                skipCount,
                chunks,
                newStreamId,
                isChainedToStream,
                null,
                null);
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
