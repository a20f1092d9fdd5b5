package dev.lockstep.gateway.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Determines the outcome of a producer's leading transactions after they were refused or not admitted, by asking the
 * sequencers whether an earlier attempt has applied them. Confined to the event loop.
 */
final class RetryResolver {
    private static final int MAX_COMPARED_ENTRY_COUNT = 64;
    private static final long MAX_COMPARED_BYTES = 2 << 20;

    /** The outcome of the next transactions of the stream. */
    sealed interface Verdict {}

    /** Transactions that are applied, at consecutive indexes of one timestamp. */
    record Applied(long transactionCount, long timestamp, int firstIndex) implements Verdict {}

    /** Transactions that are applied, at positions that are no longer kept. */
    record AppliedEarlier(long transactionCount) implements Verdict {}

    /** The end of the stream. */
    record Failed(LockstepException failure) implements Verdict {}

    /** Which stream has applied a sequence number. The sequencers only record the stream that wrote last. */
    private enum Writer {
        THIS_STREAM,
        OTHER_STREAM,
        UNKNOWN
    }

    private final IngestService service;
    private final String producerId;
    private final long streamId;
    private final @Nullable ClientStream client;
    private ProducerHistory history = ProducerHistory.EMPTY;

    /** The last applied sequence number that history was requested for. */
    private long coveredSequence;

    /** The sequence number for which the sequencers have declined a fence, or 0. */
    private long unfencedSequence;

    RetryResolver(IngestService service, String producerId, long streamId, @Nullable ClientStream client) {
        this.service = service;
        this.producerId = producerId;
        this.streamId = streamId;
        this.client = client;
    }

    boolean isKnownApplied(long sequence) {
        return sequence <= history.lastSequence();
    }

    /** See {@link ProducerHistory#gapTimestamp}. */
    long getGapTimestamp() {
        return history.gapTimestamp();
    }

    /**
     * Returns the verdicts on some leading transactions of entries, which are stored and consecutive. The result is empty
     * if the first entry may be submitted again.
     */
    CompletableFuture<List<Verdict>> resolveEntries(List<PendingEntry> entries, @Nullable RequestAttempt attempt) {
        long sequence = entries.getFirst().getNextSequence();
        if (sequence <= coveredSequence) {
            return resolveApplied(entries);
        }
        // One request covers all that the stream holds, so that a wave of failovers cannot overload the sequencers.
        long toSequence = Math.max(sequence, entries.getLast().getLastSequence());
        return service.sequencer.getProducer(producerId, sequence, toSequence).thenCompose(fetched -> {
            history = fetched;
            coveredSequence = Math.min(toSequence, fetched.lastSequence());
            return sequence <= coveredSequence
                    ? resolveApplied(entries)
                    : resolveUnapplied(entries.getFirst(), attempt);
        });
    }

    private CompletableFuture<List<Verdict>> resolveUnapplied(PendingEntry head, @Nullable RequestAttempt attempt) {
        long sequence = head.getNextSequence();
        if (sequence > history.lastSequence() + 1) {
            LockstepException cause = Objects.requireNonNullElse(
                    head.refusal, IngestService.createGapError(producerId, sequence, history.lastSequence()));
            if (attempt != null && !cause.getCode().isRetryable()) {
                // Without a fence the gap has just been closed, so the entry is submitted or resolved again.
                return service.sequencer
                        .fenceGap(producerId, sequence)
                        .thenApply(isFenced -> isFenced ? List.of(new Failed(cause)) : List.of());
            }
            head.refuse(cause);
        }
        LockstepException refusal = head.refusal;
        if (refusal == null) {
            return completedFuture(List.of());
        }
        if (attempt != null && !refusal.getCode().isRetryable()) {
            // Without a fence the number has just been applied, so the history is read again.
            return service.sequencer
                    .fenceRequests(producerId, sequence, attempt.catalogVersion())
                    .thenCompose(fenceTimestamp -> fenceTimestamp.isEmpty()
                            ? completedFuture(List.of())
                            : attempt.fenceListener()
                                    .apply(fenceTimestamp.getAsLong())
                                    .thenCompose(_ -> failStream(refusal)));
        }
        // No table id is used twice, so no copy can apply after its table was dropped.
        if (client == null || refusal.getCode().isRetryable() || refusal.getCode() == ErrorCode.UNDEFINED_TABLE) {
            return failStream(refusal);
        }
        if (unfencedSequence == sequence) {
            return failStream(new UnfencedRefusalException(refusal));
        }
        // A paused gateway may hold a copy from an earlier connection, which must not apply after a later GRANT.
        return service.sequencer.fenceSequence(producerId, streamId, sequence).thenApply(isFenced -> {
            // Without a fence, the history is read again, since the number may just have been applied.
            unfencedSequence = sequence;
            return isFenced ? List.of(new Failed(refusal)) : List.of();
        });
    }

    private CompletableFuture<List<Verdict>> resolveApplied(List<PendingEntry> entries) {
        PendingEntry head = entries.getFirst();
        long sequence = head.getNextSequence();
        Writer writer = getWriter(sequence);
        long endSequence = writer == Writer.UNKNOWN
                ? Math.min(coveredSequence, history.streamFirstSequence() - 1)
                : coveredSequence;
        List<SequencedEntry> originals = history.entries().stream()
                .dropWhile(original -> original.entry().getLastSequence() < sequence)
                .takeWhile(original -> original.entry().getFirstAppliedSequence() <= endSequence)
                .toList();
        long retainedSequence = originals.isEmpty()
                ? endSequence + 1
                : originals.getFirst().entry().getFirstAppliedSequence();
        boolean isExclusive = client != null && client.replayEndSequence() == null;
        if (writer == Writer.OTHER_STREAM && isExclusive) {
            return failStream(createCompetitorError(sequence));
        }
        if (sequence < retainedSequence) {
            return completedFuture(List.of(resolveExpired(head, writer, retainedSequence - 1)));
        }
        if (!head.hasContent()) {
            LockstepException refusal = requireNonNull(head.refusal);
            return refusal.getCode().getCategory() == ErrorCode.Category.INPUT
                    ? failStream(createContentError(sequence))
                    : failedFuture(refusal);
        }
        if (writer == Writer.THIS_STREAM) {
            return completedFuture(listPositions(originals, sequence, endSequence));
        }
        // Equal content identifies a transaction only if its client may repeat those of other streams.
        return compareContent(entries, originals, endSequence)
                .thenApply(verdicts -> isExclusive && verdicts.getFirst() instanceof Applied
                        ? List.of(new Failed(createUnknownWriterError(sequence)))
                        : verdicts);
    }

    private Writer getWriter(long sequence) {
        if (sequence < history.streamFirstSequence()) {
            return Writer.UNKNOWN;
        }
        return history.streamId() == streamId ? Writer.THIS_STREAM : Writer.OTHER_STREAM;
    }

    /** Resolves the transactions up to endSequence, whose originals are no longer retained. */
    private Verdict resolveExpired(PendingEntry head, Writer writer, long endSequence) {
        long sequence = head.getNextSequence();
        if (client != null && head.hasContent()) {
            long lastSequence = writer == Writer.THIS_STREAM
                    ? endSequence
                    : Math.min(endSequence, Objects.requireNonNullElse(client.replayEndSequence(), 0L));
            if (sequence <= lastSequence) {
                return new AppliedEarlier(lastSequence - sequence + 1);
            }
            if (writer == Writer.OTHER_STREAM) {
                return new Failed(createCompetitorError(sequence));
            }
            if (client.replayEndSequence() == null) {
                return new Failed(createUnknownWriterError(sequence));
            }
        }
        return new Failed(LockstepException.format(
                ErrorCode.ALREADY_APPLIED,
                "producer=%s has applied sequence=%d, and its original reply is no longer kept; its last sequence is %d",
                producerId,
                sequence,
                history.lastSequence()));
    }

    /** Compares a bounded number of entries with the originals, the first of which holds the first transaction. */
    private CompletableFuture<List<Verdict>> compareContent(
            List<PendingEntry> entries, List<SequencedEntry> candidates, long maxSequence) {
        List<PendingEntry> leadingEntries = limitComparison(entries, entry -> entry.sizeBytes);
        List<SequencedEntry> leadingOriginals =
                limitComparison(candidates, original -> original.entry().getSizeBytes());
        long firstSequence = entries.getFirst().getNextSequence();
        long endSequence = Longs.min(
                maxSequence,
                leadingEntries.getLast().getLastSequence(),
                leadingOriginals.getLast().entry().getLastSequence());
        CompletableFuture<long[]> retryHashes = concatenateHashes(leadingEntries.stream()
                .takeWhile(entry -> entry.getNextSequence() <= endSequence)
                .map(entry -> hashFromIndex(
                        entry.chunks.stream().map(CompletableFuture::join).toList(), entry.skipCount)));
        CompletableFuture<long[]> originalHashes = concatenateHashes(leadingOriginals.stream()
                .map(SequencedEntry::entry)
                .takeWhile(entry -> entry.getFirstAppliedSequence() <= endSequence)
                .map(entry -> hashFromIndex(Lists.transform(entry.chunks(), PendingEntry.SavedChunk::new), (int)
                        Math.max(entry.skipCount(), firstSequence - entry.firstSequence()))));
        return retryHashes.thenCombine(originalHashes, (retried, original) -> {
            int count = (int) (endSequence - firstSequence + 1);
            int mismatchIndex = Arrays.mismatch(retried, 0, count, original, 0, count);
            if (mismatchIndex == 0) {
                return List.of(new Failed(createContentError(firstSequence)));
            }
            return listPositions(
                    leadingOriginals,
                    firstSequence,
                    mismatchIndex < 0 ? endSequence : firstSequence + mismatchIndex - 1);
        });
    }

    private static <T> List<T> limitComparison(List<T> entries, ToLongFunction<T> sizeFunction) {
        int count = 0;
        long sizeBytes = 0;
        while (count < Math.min(entries.size(), MAX_COMPARED_ENTRY_COUNT) && sizeBytes < MAX_COMPARED_BYTES) {
            sizeBytes += sizeFunction.applyAsLong(entries.get(count++));
        }
        return entries.subList(0, count);
    }

    private CompletableFuture<long[]> hashFromIndex(List<? extends PendingEntry.Chunk> chunks, int firstIndex) {
        return service.retryHasher
                .hashChunks(chunks)
                .thenApply(hashes -> Arrays.copyOfRange(hashes, firstIndex, hashes.length));
    }

    private static CompletableFuture<long[]> concatenateHashes(Stream<CompletableFuture<long[]>> parts) {
        return Futures.collectAll(parts.toList()).thenApply(arrays -> Longs.concat(arrays.toArray(long[][]::new)));
    }

    private static List<Verdict> listPositions(List<SequencedEntry> originals, long firstSequence, long lastSequence) {
        List<Verdict> verdicts = new ArrayList<>();
        for (SequencedEntry original : originals) {
            InputEntry entry = original.entry();
            long sequence = Math.max(firstSequence, entry.getFirstAppliedSequence());
            long count = Math.min(lastSequence, entry.getLastSequence()) - sequence + 1;
            if (count > 0) {
                int firstIndex = original.firstIndex() + (int) (sequence - entry.getFirstAppliedSequence());
                verdicts.add(new Applied(count, original.timestamp(), firstIndex));
            }
        }
        return verdicts;
    }

    private static CompletableFuture<List<Verdict>> failStream(LockstepException failure) {
        return completedFuture(List.of(new Failed(failure)));
    }

    private LockstepException createContentError(long sequence) {
        return LockstepException.format(
                ErrorCode.SEQUENCE_CONFLICT,
                "producer=%s has applied sequence=%d with different content",
                producerId,
                sequence);
    }

    private LockstepException createUnknownWriterError(long sequence) {
        return new UnfencedRefusalException(LockstepException.format(
                ErrorCode.SEQUENCE_CONFLICT,
                "another instance of producer=%s has applied sequence=%d or a later one since this one was created",
                producerId,
                sequence));
    }

    private LockstepException createCompetitorError(long sequence) {
        return LockstepException.format(
                ErrorCode.SEQUENCE_CONFLICT,
                "another instance of producer=%s has applied sequence=%d since this one was created",
                producerId,
                sequence);
    }
}
