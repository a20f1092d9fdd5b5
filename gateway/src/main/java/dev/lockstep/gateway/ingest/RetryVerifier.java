package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares retried transactions with the originals, both of which are in the log. Confined to the event loop. */
final class RetryVerifier {
    /** Consecutive transactions that equal their originals, with the originals' position. */
    record Match(int transactionCount, long timestamp, int firstIndex) {}

    /** The matching transactions from the start, and why the one after them is refused, if it is. */
    record Verdict(List<Match> matches, @Nullable LockstepException refusal) {}

    private final Environment environment;
    private final LogClient log;
    private final Executor hasher;

    RetryVerifier(Environment environment, LogClient log) {
        this.environment = environment;
        this.log = log;
        this.hasher = environment.createComputeExecutor("retry-hash");
    }

    /**
     * Returns a verdict on each retry, as far as the originals reach. Both lists are consecutive, and the originals
     * include the first retry's first transaction that is not skipped. Each entry is read once.
     */
    CompletableFuture<List<Verdict>> verifyRetries(List<InputEntry> retries, List<SequencedEntry> originals) {
        return Futures.collectAll(retries.stream().map(this::hashEntry).toList())
                .thenCombine(
                        Futures.collectAll(originals.stream()
                                .map(original -> hashEntry(original.entry()))
                                .toList()),
                        (retryHashes, originalHashes) -> IntStream.range(0, retries.size())
                                .mapToObj(index -> compareHashes(
                                        retries.get(index), retryHashes.get(index), originals, originalHashes))
                                .toList());
    }

    private static Verdict compareHashes(
            InputEntry retry, long[] retryHashes, List<SequencedEntry> originals, List<long[]> originalHashes) {
        List<Match> matches = new ArrayList<>();
        long sequence = retry.getFirstAppliedSequence();
        for (int index = 0; index < originals.size(); index++) {
            SequencedEntry original = originals.get(index);
            InputEntry entry = original.entry();
            long startSequence = sequence;
            long stopSequence = Math.min(retry.getLastSequence(), entry.getLastSequence());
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
        return new Verdict(matches, null);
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
        return log.read(chunk, Lane.BULK)
                .thenApplyAsync(bytes -> hashFunction.apply(ChangeSegment.wrap(bytes)), hasher)
                .thenApplyAsync(Function.identity(), environment.getScheduler());
    }
}
