package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares retried transactions with the originals, both of which are in the log. Confined to the event loop. */
final class RetryVerifier {
    /** Consecutive transactions that equal their originals, with the originals' position. */
    record Match(int transactionCount, long timestamp, int firstIndex) {}

    /** The matching transactions from the start, and why the one after them is refused, if it is. */
    record Verdict(List<Match> matches, @Nullable LockstepException refusal) {}

    private final Environment environment;
    private final SequencerClient sequencer;
    private final Executor hasher;

    RetryVerifier(Environment environment, SequencerClient sequencer) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.hasher = environment.createComputeExecutor("retry-hash");
    }

    /** Verifies the transactions of retry that are not skipped, through lastSequence, which has been applied. */
    CompletableFuture<Verdict> verifyRetry(String producerId, InputEntry retry, long lastSequence) {
        long endSequence = Math.min(lastSequence, retry.getLastSequence());
        CompletableFuture<long[]> retryHashes = hashEntry(retry);
        return sequencer
                .getProducer(producerId, retry.getFirstAppliedSequence(), endSequence)
                .thenCompose(history -> {
                    List<CompletableFuture<long[]>> originalHashes = history.entries().stream()
                            .map(original -> hashEntry(original.entry()))
                            .toList();
                    return Futures.collectAll(originalHashes)
                            .thenCombine(
                                    retryHashes,
                                    (originals, hashes) ->
                                            compareHashes(retry, hashes, endSequence, history.entries(), originals));
                });
    }

    private static Verdict compareHashes(
            InputEntry retry,
            long[] retryHashes,
            long endSequence,
            List<SequencedEntry> originals,
            List<long[]> originalHashes) {
        List<Match> matches = new ArrayList<>();
        long sequence = retry.getFirstAppliedSequence();
        for (int index = 0;
                index < originals.size() && originals.get(index).entry().getFirstAppliedSequence() <= sequence;
                index++) {
            SequencedEntry original = originals.get(index);
            InputEntry entry = original.entry();
            long startSequence = sequence;
            long stopSequence = Math.min(endSequence, entry.getLastSequence());
            while (sequence <= stopSequence
                    && retryHashes[(int) (sequence - retry.firstSequence())]
                            == originalHashes.get(index)[(int) (sequence - entry.firstSequence())]) {
                sequence++;
            }
            if (sequence > startSequence) {
                int firstIndex = original.firstIndex() + (int) (startSequence - entry.getFirstAppliedSequence());
                matches.add(new Match((int) (sequence - startSequence), original.timestamp(), firstIndex));
            }
            if (sequence <= stopSequence) {
                return new Verdict(
                        matches,
                        LockstepException.format(
                                ErrorCode.SEQUENCE_CONFLICT,
                                "producer=%s has applied sequence=%d with different content",
                                retry.producer(),
                                sequence));
            }
        }
        return new Verdict(
                matches,
                sequence > endSequence
                        ? null
                        : LockstepException.format(
                                ErrorCode.ALREADY_APPLIED,
                                "producer=%s has applied sequence=%d, and its original reply is no longer kept",
                                retry.producer(),
                                sequence));
    }

    private CompletableFuture<long[]> hashEntry(InputEntry entry) {
        if (entry.chunks().size() == 1) {
            return hashChunk(entry.chunks().getFirst(), TransactionHashes::hashTransactions);
        }
        // Chunks are read one after another, so a transaction of any size takes the memory of one chunk.
        CompletableFuture<Long> hash = CompletableFuture.completedFuture(0L);
        for (BlobSlice chunk : entry.chunks()) {
            hash = hash.thenCompose(
                    prefix -> hashChunk(chunk, segment -> TransactionHashes.extendHash(prefix, segment)));
        }
        return hash.thenApply(value -> new long[] {value});
    }

    private <T> CompletableFuture<T> hashChunk(BlobSlice chunk, Function<ChangeSegment, T> hashFunction) {
        return sequencer
                .getLogClient()
                .read(chunk, Lane.BULK)
                .thenApplyAsync(bytes -> hashFunction.apply(ChangeSegment.wrap(bytes)), hasher)
                .thenApplyAsync(Function.identity(), environment.getScheduler());
    }
}
