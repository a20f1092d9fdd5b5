package dev.lockstep.gateway.ingest;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's ordered transactions. Public methods are thread-safe; the state is confined to the event loop.
 *
 * <p>Segments are written to the log in parallel and submitted in order. Invariant: no transaction is applied after an
 * earlier one of the stream was refused. A producer pipelines submissions only after the sequencers have accepted
 * one, because until then a conflicting retry could be followed by an entry that fits the sequence. A stream without
 * a producer has no sequence to protect it, so it has one submission in flight.
 */
public final class IngestStream {
    public static final long MAX_TRANSACTION_BYTES = 1L << 30;

    private static final int MAX_CHUNK_COUNT = 1 << 15;
    private static final long WINDOW_BYTES = 2 << 20;
    /** Bounds the number of tiny entries in the window too. */
    private static final long ENTRY_OVERHEAD_BYTES = 512;

    private static final int MAX_VERIFIED_ENTRY_COUNT = 64;

    private final IngestService service;
    private final @Nullable String producerId;
    private final CommitListener listener;
    private final Deque<PendingEntry> entries = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> capacityWaiters = new ArrayList<>();
    /** The applied entries with which retries have yet to be compared. */
    private final Deque<SequencedEntry> originals = new ArrayDeque<>();

    private @Nullable PendingEntry openEntry;
    private long nextSequence;
    private long windowBytes;
    /** Submissions, verifications and catalog loads that are in progress. */
    private int operationCount;
    /** The producer's last applied sequence number, as of the latest mismatch. */
    private long appliedSequence;

    private boolean isPipelined;
    private boolean isClosed;

    IngestStream(IngestService service, @Nullable String producerId, long firstSequence, CommitListener listener) {
        this.service = service;
        this.producerId = producerId;
        this.nextSequence = firstSequence;
        this.listener = listener;
    }

    /**
     * Appends whole transactions, or the last chunk of one. The future completes when the stream has capacity for
     * more; the outcome goes to the listener.
     */
    public CompletableFuture<Void> appendSegment(ValidSegment segment) {
        return append(segment, true);
    }

    /** Appends a chunk of a transaction, which takes no timestamp before {@link #appendSegment} completes it. */
    public CompletableFuture<Void> appendChunk(ValidSegment chunk) {
        return append(chunk, false);
    }

    /** Abandons the chunks of the unfinished transaction. */
    public void discardChunks() {
        service.environment.getScheduler().execute(() -> openEntry = null);
    }

    /** Ends the stream with refusal, once the transactions before it are acknowledged. */
    public void refuseNext(LockstepException refusal) {
        service.environment.getScheduler().execute(() -> addRefusal(refusal));
    }

    /** Stops submitting. Transactions that are not acknowledged yet may or may not be applied. */
    public void close() {
        service.environment.getScheduler().execute(this::closeNow);
    }

    private CompletableFuture<Void> append(ValidSegment segment, boolean isLast) {
        CompletableFuture<Void> capacity = new CompletableFuture<>();
        service.environment.getScheduler().execute(() -> {
            capacityWaiters.add(capacity);
            if (!isClosed && (entries.isEmpty() || entries.getLast().failure == null)) {
                addSegment(segment, isLast);
            }
            advance();
        });
        return capacity;
    }

    private void addSegment(ValidSegment segment, boolean isLast) {
        PendingEntry entry = openEntry != null ? openEntry : new PendingEntry(nextSequence);
        entry.sizeBytes += segment.bytes().length;
        LockstepException refusal = findRefusal(entry, segment, isLast);
        if (refusal != null) {
            addRefusal(refusal);
            return;
        }
        entry.tables.addAll(segment.tables());
        openEntry = isLast ? null : entry;
        if (isLast) {
            entry.transactionCount = segment.transactionCount();
            entry.windowBytes = segment.bytes().length + ENTRY_OVERHEAD_BYTES;
            nextSequence += producerId == null ? 0 : entry.transactionCount;
            entries.add(entry);
        }
        windowBytes += segment.bytes().length + ENTRY_OVERHEAD_BYTES;
        writeChunk(entry, segment.bytes(), isLast ? 0 : segment.bytes().length + ENTRY_OVERHEAD_BYTES);
    }

    private @Nullable LockstepException findRefusal(PendingEntry entry, ValidSegment segment, boolean isLast) {
        if (segment.transactionCount() != 1 && (!isLast || openEntry != null)) {
            return LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "a chunk has transactionCount=%d instead of 1",
                    segment.transactionCount());
        }
        if (entry.sizeBytes > MAX_TRANSACTION_BYTES || entry.chunks.size() >= MAX_CHUNK_COUNT) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the transaction exceeds the limit of %d encoded bytes in %d chunks",
                    MAX_TRANSACTION_BYTES,
                    MAX_CHUNK_COUNT);
        }
        if (!service.isAccepting()) {
            return new LockstepException(
                    ErrorCode.OVERLOADED, "earlier transactions are still waiting for a timestamp; retry later");
        }
        return entry.failure;
    }

    private void writeChunk(PendingEntry entry, byte[] bytes, long releasedWindowBytes) {
        CompletableFuture<BlobSlice> slice = service.blobWriter.writeSegment(this, bytes);
        entry.chunks.add(slice);
        entry.unwrittenChunkCount++;
        service.environment.whenComplete(
                slice.handle((_, failure) -> Optional.ofNullable(failure)),
                failure -> {
                    entry.unwrittenChunkCount--;
                    windowBytes -= releasedWindowBytes;
                    failure.ifPresent(cause -> entry.failure = LockstepException.from(cause));
                    advance();
                },
                service.environment::halt);
    }

    private void addRefusal(LockstepException refusal) {
        PendingEntry entry = new PendingEntry(nextSequence);
        entry.failure = refusal;
        entries.add(entry);
        openEntry = null;
        advance();
    }

    /** Reports the outcomes at the head of the queue, and starts whatever has become possible. */
    private void advance() {
        for (PendingEntry head; !isClosed && (head = entries.peek()) != null; ) {
            if (head.outcome != null) {
                acknowledgeHead(
                        head.transactionCount - head.skipCount, head.outcome.timestamp(), head.outcome.firstIndex());
            } else if (head.failure != null) {
                closeNow();
                listener.handleFailure(head.failure);
            } else {
                service.scheduleSubmission(this);
                break;
            }
        }
        if (isClosed || windowBytes < WINDOW_BYTES) {
            List<CompletableFuture<Void>> waiters = List.copyOf(capacityWaiters);
            capacityWaiters.clear();
            waiters.forEach(waiter -> waiter.complete(null));
        }
    }

    private void acknowledgeHead(int transactionCount, long timestamp, int firstIndex) {
        PendingEntry head = entries.getFirst();
        head.skipCount += transactionCount;
        if (head.skipCount == head.transactionCount) {
            windowBytes -= entries.remove().windowBytes;
        }
        listener.handleCommit(transactionCount, timestamp, firstIndex);
    }

    private void closeNow() {
        isClosed = true;
        entries.clear();
        advance();
    }

    /** Called by the service while it collects a submission that is valid under catalog. */
    void submitEntries(Catalog catalog) {
        if (entries.isEmpty() || (operationCount > 0 && !isPipelined)) {
            return;
        }
        if (producerId != null && entries.getFirst().getNextSequence() <= appliedSequence) {
            verifyRetries(producerId);
            return;
        }
        for (PendingEntry entry : entries) {
            if (entry.isSubmitted || entry.outcome != null) {
                continue;
            }
            if (!entry.isWritten() || !checkTables(entry, catalog)) {
                break;
            }
            submitEntry(entry);
            // Only the chunks of a long upload can have expired, so no later entry shares its submission.
            if (producerId == null ? entry.chunks.size() > 1 : !isPipelined) {
                break;
            }
        }
    }

    private boolean checkTables(PendingEntry entry, Catalog catalog) {
        entry.tables.stream()
                .filter(table -> !CatalogCache.hasTable(catalog, table))
                .map(TableDefinition::name)
                .sorted()
                .findFirst()
                .ifPresent(name -> {
                    entry.failure =
                            LockstepException.format(ErrorCode.UNDEFINED_TABLE, "table \"%s\" was dropped", name);
                    service.environment.getScheduler().execute(this::advance);
                });
        return entry.failure == null;
    }

    private void submitEntry(PendingEntry entry) {
        boolean isFirst = entry == entries.getFirst();
        entry.isSubmitted = true;
        runOperation(entry, service.submitEntry(entry.toInputEntry(producerId)), outcome -> {
            entry.isSubmitted = false;
            handleOutcome(entry, isFirst, outcome);
        });
    }

    private void handleOutcome(PendingEntry entry, boolean isFirst, EntryOutcome outcome) {
        isPipelined = producerId != null
                && outcome instanceof EntryOutcome.Accepted
                && (isPipelined || (isFirst && operationCount == 0));
        switch (outcome) {
            case EntryOutcome.Accepted accepted -> entry.outcome = accepted;
            case EntryOutcome.Mismatch(long lastSequence) -> {
                appliedSequence = Math.max(appliedSequence, lastSequence);
                if (isFirst && lastSequence < entry.getNextSequence()) {
                    entry.failure = LockstepException.format(
                            ErrorCode.SEQUENCE_GAP,
                            "producer=%s sent sequence=%d, but its next sequence is %d",
                            producerId,
                            entry.getNextSequence(),
                            lastSequence + 1);
                }
            }
            case EntryOutcome.StaleCatalog(long version) ->
                runOperation(entry, service.catalogs.loadVersion(version), _ -> {});
            case EntryOutcome.Expired _ ->
                entry.failure = new LockstepException(
                        ErrorCode.TIMEOUT, "the transaction's first chunks expired before its commit");
        }
    }

    /** Verifies the leading entries that an earlier attempt has applied, and reports them in order. */
    private void verifyRetries(String producer) {
        PendingEntry head = entries.getFirst();
        while (!originals.isEmpty() && originals.getFirst().entry().getLastSequence() < head.getNextSequence()) {
            originals.remove();
        }
        if (originals.isEmpty()) {
            fetchOriginals(producer, head);
            return;
        }
        List<SequencedEntry> window =
                originals.stream().limit(MAX_VERIFIED_ENTRY_COUNT).toList();
        List<PendingEntry> retries = entries.stream()
                .takeWhile(entry -> entry.isWritten()
                        && entry.outcome == null
                        && entry.getNextSequence() <= window.getLast().entry().getLastSequence())
                .limit(MAX_VERIFIED_ENTRY_COUNT)
                .toList();
        if (!retries.isEmpty()) {
            List<InputEntry> inputs =
                    retries.stream().map(entry -> entry.toInputEntry(producer)).toList();
            List<SequencedEntry> overlapping = window.stream()
                    .takeWhile(original -> original.entry().getFirstAppliedSequence()
                            <= inputs.getLast().getLastSequence())
                    .toList();
            runOperation(
                    head,
                    service.retryVerifier.verifyRetries(inputs, overlapping),
                    verdicts -> reportVerdicts(retries, verdicts));
        }
    }

    /** One request covers all that the stream holds, so that a wave of failovers cannot overload the sequencers. */
    private void fetchOriginals(String producer, PendingEntry head) {
        long sequence = head.getNextSequence();
        runOperation(
                head,
                service.fetchHistory(producer, sequence, Math.min(appliedSequence, nextSequence - 1)),
                history -> {
                    if (history.entries().isEmpty()
                            || history.entries().getFirst().entry().getFirstAppliedSequence() > sequence) {
                        head.failure = LockstepException.format(
                                ErrorCode.ALREADY_APPLIED,
                                "producer=%s has applied sequence=%d, and its original reply is no longer kept",
                                producer,
                                sequence);
                    } else {
                        originals.addAll(history.entries());
                    }
                });
    }

    private void reportVerdicts(List<PendingEntry> retries, List<RetryVerifier.Verdict> verdicts) {
        for (int index = 0; index < retries.size() && entries.peek() == retries.get(index); index++) {
            verdicts.get(index)
                    .matches()
                    .forEach(match -> acknowledgeHead(match.transactionCount(), match.timestamp(), match.firstIndex()));
            retries.get(index).failure = verdicts.get(index).refusal();
        }
    }

    private <T> void runOperation(PendingEntry entry, CompletableFuture<T> operation, Consumer<T> handler) {
        operationCount++;
        service.environment.whenComplete(
                operation,
                result -> {
                    operationCount--;
                    handler.accept(result);
                    advance();
                },
                failure -> {
                    operationCount--;
                    entry.isSubmitted = false;
                    entry.failure = LockstepException.from(failure);
                    advance();
                });
    }
}
