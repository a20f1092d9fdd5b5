package dev.lockstep.gateway.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Determines the outcome of a producer's leading transactions after they were refused or not admitted, by asking the
 * sequencers whether an earlier attempt has applied them. Confined to the event loop.
 *
 * <p>Invariant: a verdict is reported only after the sequencers have committed its effect on the epoch. A final refusal ends the epoch, so
 * no copy on another connection applies afterward. A match lets the epoch's later transactions apply.
 */
final class RetryResolver {
    private static final int MAX_COMPARED_ENTRY_COUNT = 64;
    private static final long MAX_COMPARED_BYTES = 2 << 20;

    /** The outcome of the next transactions of the stream. */
    sealed interface Verdict {
        /** Returns the number of transactions that the verdict acknowledges. */
        default long transactionCount() {
            return 0;
        }
    }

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
    private final long epochId;
    private final long streamId;
    private final @Nullable ClientStream client;
    private ProducerHistory history = ProducerHistory.EMPTY;

    /** The last applied sequence number that history was requested for. */
    private long coveredSequence;

    RetryResolver(
            IngestService service, String producerId, long epochId, long streamId, @Nullable ClientStream client) {
        this.service = service;
        this.producerId = producerId;
        this.epochId = epochId;
        this.streamId = streamId;
        this.client = client;
    }

    /** Returns whether the client encodes an earlier instance's transactions again. Any other retry has the encoding of its original. */
    private boolean isReplaying() {
        return client != null && client.replayEndSequence() != null;
    }

    /** Returns the {@link ClientStream#givenColumns} of a replaying client, and otherwise null. */
    @Nullable
    PersistentMap<Integer, BitSet> findGivenColumns() {
        return isReplaying() ? requireNonNull(client).givenColumns().get() : null;
    }

    boolean isKnownApplied(long sequence) {
        return sequence <= history.lastSequence();
    }

    /**
     * Returns the verdicts on some leading transactions of entries, which are stored and consecutive. The result is empty
     * if the first entry may be submitted again.
     */
    CompletableFuture<List<Verdict>> resolveEntries(List<PendingEntry> entries) {
        long sequence = entries.getFirst().getNextSequence();
        if (sequence <= coveredSequence) {
            return resolveApplied(entries);
        }
        // One request covers all that the stream holds, so that a wave of failovers cannot overload the sequencers.
        long toSequence = Math.max(sequence, entries.getLast().getLastSequence());
        return service.sequencer.getProducer(producerId, sequence, toSequence).thenCompose(fetched -> {
            history = fetched;
            coveredSequence = Math.min(toSequence, fetched.lastSequence());
            return sequence <= coveredSequence ? resolveApplied(entries) : resolveUnapplied(entries.getFirst());
        });
    }

    private CompletableFuture<List<Verdict>> resolveUnapplied(PendingEntry head) {
        if (isFenced()) {
            // A producer without any history is not the one in which the epoch was opened.
            return history.epoch() == null && history.lastSequence() == 0
                    ? failStream(createFencedError())
                    : failAllCopies(createFencedError());
        }
        long sequence = head.getNextSequence();
        LockstepException refusal =
                head.refusal == null && sequence > history.getNextSequence() ? createGapError(sequence) : head.refusal;
        if (refusal == null) {
            return completedFuture(List.of());
        }
        return refusal.getCode().isRetryable()
                ? failStream(refusal)
                : endEpoch(sequence, new FinalRefusalException(refusal));
    }

    /** Returns whether history shows that the stream's epoch applies nothing more. */
    private boolean isFenced() {
        ProducerEpoch newest = history.epoch();
        return newest == null ? epochId != ProducerEpoch.NO_ID : !newest.isOpenAs(epochId);
    }

    /** The result is empty if sequence has been applied since history was read, which must then be read again. */
    private CompletableFuture<List<Verdict>> endEpoch(long sequence, LockstepException refusal) {
        if (epochId == ProducerEpoch.NO_ID || isFenced()) {
            return failStream(refusal);
        }
        ProducerEpoch.End end =
                new ProducerEpoch.End(sequence, refusal.getCode().getId());
        return service.sequencer
                .endProducerEpoch(new Command.EndProducerEpoch(producerId, epochId, end, !isKnownApplied(sequence)))
                .thenApply(isFinal -> isFinal ? List.of(new Failed(refusal)) : List.of());
    }

    private CompletableFuture<List<Verdict>> resolveApplied(List<PendingEntry> entries) {
        long sequence = entries.getFirst().getNextSequence();
        return findAppliedVerdicts(entries).thenCompose(verdicts -> {
            if (verdicts.getFirst() instanceof Failed(LockstepException failure)) {
                return failure.getCode() == ErrorCode.ALREADY_APPLIED
                        ? completedFuture(verdicts)
                        : endEpoch(sequence, failure);
            }
            long count = verdicts.stream().mapToLong(Verdict::transactionCount).sum();
            return commitMatch(new ProducerEpoch.SequenceRange(sequence, sequence + count - 1))
                    .thenApply(_ -> verdicts);
        });
    }

    private CompletableFuture<Void> commitMatch(ProducerEpoch.SequenceRange range) {
        if (isFenced() || range.lastSequence() < history.getNextSequence()) {
            return completedFuture(null);
        }
        return service.sequencer
                .matchSequences(new Command.MatchSequences(producerId, epochId, range))
                .thenAccept(isRecorded -> {
                    if (!isRecorded) {
                        throw LockstepException.format(
                                ErrorCode.UNAVAILABLE,
                                "producer=%s has repeated too many transactions out of order; send sequence=%d first",
                                producerId,
                                history.getNextSequence());
                    }
                });
    }

    /** Returns one failure, or the verdicts on leading transactions that repeat applied ones. */
    private CompletableFuture<List<Verdict>> findAppliedVerdicts(List<PendingEntry> entries) {
        PendingEntry head = entries.getFirst();
        long sequence = head.getNextSequence();
        Writer writer = getWriter(sequence);
        long endSequence = sequence < history.streamFirstSequence()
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
            return failAllCopies(createFencedError());
        }
        if (sequence < retainedSequence) {
            return completedFuture(List.of(resolveExpired(head, writer, retainedSequence - 1)));
        }
        if (!head.hasContent()) {
            LockstepException refusal = requireNonNull(head.refusal);
            return refusal.getCode().getCategory() == ErrorCode.Category.INPUT
                    ? failAllCopies(createContentError(sequence))
                    : failedFuture(refusal);
        }
        if (writer == Writer.THIS_STREAM) {
            return completedFuture(listPositions(originals, sequence, endSequence));
        }
        // Equal content identifies a transaction only if its client may repeat those of other streams.
        return compareContent(entries, originals, endSequence)
                .thenApply(verdicts -> isExclusive && verdicts.getFirst() instanceof Applied
                        ? List.of(new Failed(createFencedError()))
                        : verdicts);
    }

    private Writer getWriter(long sequence) {
        // A record that was imported from an archive does not name its stream.
        if (sequence < history.streamFirstSequence() || history.streamId() == 0) {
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
                return new Failed(new FinalRefusalException(createFencedError()));
            }
            if (client.replayEndSequence() == null) {
                return new Failed(createFencedError());
            }
        }
        return new Failed(LockstepException.format(
                ErrorCode.ALREADY_APPLIED,
                "producer=%s has applied sequence=%d, and its original reply is no longer kept; its last sequence is %d, so continue in an epoch with first_sequence=%d",
                producerId,
                sequence,
                history.lastSequence(),
                history.lastSequence() + 1));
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
        PersistentMap<Integer, BitSet> givenColumns = findGivenColumns();
        CompletableFuture<long[]> retryHashes = concatenateHashes(leadingEntries.stream()
                .takeWhile(entry -> entry.getNextSequence() <= endSequence)
                .map(entry -> hashFromIndex(
                        entry.chunks.stream().map(CompletableFuture::join).toList(), entry.skipCount, givenColumns)));
        CompletableFuture<long[]> originalHashes = concatenateHashes(leadingOriginals.stream()
                .map(SequencedEntry::entry)
                .takeWhile(entry -> entry.getFirstAppliedSequence() <= endSequence)
                .map(entry -> hashFromIndex(
                        Lists.transform(entry.chunks(), PendingEntry.SavedChunk::new),
                        (int) Math.max(entry.skipCount(), firstSequence - entry.firstSequence()),
                        givenColumns)));
        return retryHashes.thenCompose(retried -> originalHashes.thenCompose(original -> {
            int count = (int) (endSequence - firstSequence + 1);
            int mismatchIndex = Arrays.mismatch(retried, 0, count, original, 0, count);
            if (mismatchIndex == 0) {
                return resolveMismatch(entries.getFirst(), leadingOriginals.getFirst());
            }
            return completedFuture(listPositions(
                    leadingOriginals,
                    firstSequence,
                    mismatchIndex < 0 ? endSequence : firstSequence + mismatchIndex - 1));
        }));
    }

    /** Another encoding proves other content only if the client cannot have encoded the retry with another definition than {@code original}. */
    private CompletableFuture<List<Verdict>> resolveMismatch(PendingEntry head, SequencedEntry original) {
        long sequence = head.getNextSequence();
        // A chunk that was hashed on its arrival may have had another identity, so any retained change counts.
        long sinceTimestamp = head.chunks.stream().anyMatch(chunk -> chunk.join() instanceof PendingEntry.HashedChunk)
                ? 0
                : original.timestamp();
        PersistentMap<Integer, BitSet> givenColumns = findGivenColumns();
        if (givenColumns == null) {
            return failAllCopies(createContentError(sequence));
        }
        return service.retryHasher
                .hashChunks(Lists.transform(original.entry().chunks(), PendingEntry.SavedChunk::new), null)
                .thenCompose(hashes -> {
                    Catalog catalog = service.catalogs.getCatalog();
                    return service.loadDroppedTables(catalog)
                            .thenApply(dropped -> dropped.hasChangedTable(hashes.getTableIds(), sinceTimestamp, catalog)
                                    || dropped.hasAmbiguousTable(hashes.getTableIds(), catalog, givenColumns)
                                    || dropped.hasUnrecordedDefault(
                                            hashes.getTableIds(),
                                            original.timestamp(),
                                            catalog,
                                            service.sequencer.getHistory()));
                })
                .thenComposeAsync(
                        isChanged -> failAllCopies(
                                isChanged
                                        ? LockstepException.format(
                                                ErrorCode.OUTCOME_UNKNOWN,
                                                "producer=%s has applied sequence=%d, perhaps with an earlier definition of its tables, so the contents cannot be compared; continue after its last sequence=%d",
                                                producerId,
                                                sequence,
                                                history.lastSequence())
                                        : createContentError(sequence)),
                        service.environment.getScheduler());
    }

    private static <T> List<T> limitComparison(List<T> entries, ToLongFunction<T> sizeFunction) {
        int count = 0;
        long sizeBytes = 0;
        while (count < Math.min(entries.size(), MAX_COMPARED_ENTRY_COUNT) && sizeBytes < MAX_COMPARED_BYTES) {
            sizeBytes += sizeFunction.applyAsLong(entries.get(count++));
        }
        return entries.subList(0, count);
    }

    private CompletableFuture<long[]> hashFromIndex(
            List<? extends PendingEntry.Chunk> chunks,
            int firstIndex,
            @Nullable PersistentMap<Integer, BitSet> givenColumns) {
        return service.retryHasher
                .hashChunks(chunks, givenColumns)
                .thenApply(TransactionHashes::getHashes)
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

    private static CompletableFuture<List<Verdict>> failAllCopies(LockstepException refusal) {
        return failStream(new FinalRefusalException(refusal));
    }

    private LockstepException createContentError(long sequence) {
        return isFenced()
                ? createFencedError()
                : LockstepException.format(
                        ErrorCode.SEQUENCE_CONFLICT,
                        "producer=%s has applied sequence=%d with different content",
                        producerId,
                        sequence);
    }

    private LockstepException createGapError(long sequence) {
        return LockstepException.format(
                ErrorCode.SEQUENCE_GAP,
                "producer=%s sent sequence=%d, but its next sequence is %d",
                producerId,
                sequence,
                history.getNextSequence());
    }

    /** A {@link ClientStream} gets the code of the refusal that ended its epoch, whose report a failover may have lost. */
    private LockstepException createFencedError() {
        ProducerEpoch newest = history.epoch();
        ProducerEpoch.End end = newest != null && newest.id() == epochId ? newest.end() : null;
        ErrorCode endCode = end == null ? ErrorCode.PRODUCER_FENCED : ErrorCode.fromId(end.errorId());
        return LockstepException.format(
                client == null ? ErrorCode.PRODUCER_FENCED : endCode,
                "producer_epoch=%s of producer=%s %s; unless another instance has taken over, %s",
                ProducerEpochs.formatId(epochId),
                producerId,
                end == null
                        ? "is not its newest epoch"
                        : end.equals(ProducerEpoch.End.INCARNATION)
                                ? "precedes a restore or copy of the cluster"
                                : "was ended by %s at sequence=%d".formatted(endCode.getWireName(), end.sequence()),
                client == null
                        ? "open a new epoch at the first unacknowledged sequence number"
                        : "create a new producer");
    }
}
