package dev.lockstep.gateway.ingest;

import static dev.lockstep.change.ChangeSegmentBuilder.MAX_SEGMENT_BYTES;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection's ordered transactions. Public methods are thread-safe; the state is confined to the event loop.
 *
 * <p>Segments are written to the log in parallel and submitted in order. Invariant: the applied transactions are a prefix
 * of the stream, because an entry whose predecessor is unacknowledged is {@linkplain InputEntry#isChained chained} to it.
 * Without a producer, the sequencers check that chain only within a submission, so one is in flight at a time.
 *
 * <p>A producer's transaction may be a retry, so its refusal is reported only after {@link RetryResolver} has found that
 * no earlier attempt applied it, and has ended its epoch.
 */
public final class IngestStream {
    public static final long MAX_TRANSACTION_BYTES = 1L << 30;

    private static final int MAX_CHUNK_COUNT = 1 << 15;
    private static final long MAX_UPLOAD_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long WINDOW_BYTES = 2 << 20;
    private static final int MAX_LAZY_SEGMENT_BYTES = 32 << 10;

    /** Bounds the number of tiny entries in the window too. */
    private static final long ENTRY_OVERHEAD_BYTES = 512;

    /** Legal transitions are in declaration order, from RESOLVING to SUBMITTING, and from any state to CLOSED. */
    private enum State {
        /** Entries are submitted as soon as they are in the log. */
        SUBMITTING,
        /** An entry was not admitted, and the outcomes of the submissions in flight are awaited. */
        DRAINING,
        /** Nothing is in flight. The newest catalog is loaded, and the outcome of the first entry is determined. */
        RESOLVING,
        CLOSED
    }

    private final IngestService service;
    private final @Nullable String producerId;
    private final long epochId;
    private final long streamId;
    private final boolean hasClientStream;
    private final @Nullable RetryResolver resolver;
    private final CommitListener listener;
    private final Deque<PendingEntry> entries = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> capacityWaiters = new ArrayList<>();
    private final CompletableFuture<Void> end = new CompletableFuture<>();

    /** The memory of the unacknowledged entries, without their segments. */
    private final MemoryAccount.Reservation entryMemory;

    private final FairQueue.Flow flow = new FairQueue.Flow(new EntrySource());

    private State state = State.SUBMITTING;
    private @Nullable PendingEntry openEntry;
    private @Nullable Function<InputEntry, CompletableFuture<EntryOutcome>> externalCommitter;
    private long nextSequence;
    private long windowBytes;
    private int inFlightCount;
    private long requiredCatalogVersion;

    /** A user who was created after this catalog version is not the one who opened the stream. */
    private volatile long loginVersion;

    IngestStream(
            IngestService service,
            @Nullable String producerId,
            long epochId,
            long firstSequence,
            @Nullable ClientStream client,
            CommitListener listener) {
        this.service = service;
        this.producerId = producerId;
        this.epochId = epochId;
        this.streamId = client == null ? service.createStreamId() : epochId;
        this.resolver = producerId == null ? null : new RetryResolver(service, producerId, epochId, streamId, client);
        this.hasClientStream = client != null;
        this.nextSequence = firstSequence;
        this.listener = listener;
        this.loginVersion = service.catalogs.getCatalog().getVersion();
        this.entryMemory = service.memory.openReservation();
    }

    /**
     * Appends whole transactions, or the last chunk of one. The future completes when the stream has capacity for
     * more; the outcome goes to the listener.
     */
    public CompletableFuture<Void> appendSegment(ValidSegment segment) {
        return append(segment, true, null);
    }

    /** Appends a chunk of a transaction, which takes no timestamp before {@link #appendSegment} completes it. */
    public CompletableFuture<Void> appendChunk(ValidSegment chunk) {
        return append(chunk, false, null);
    }

    /**
     * Appends a well-formed segment, or a chunk unless isLast, that failed validation. It is acknowledged if it repeats
     * applied transactions, and otherwise ends the stream with refusal.
     */
    public CompletableFuture<Void> appendRefused(ChangeSegment segment, boolean isLast, LockstepException refusal) {
        return append(new ValidSegment(segment.getBytes(), segment.getTransactionCount(), List.of()), isLast, refusal);
    }

    /**
     * Appends the last chunk of the stream's only transaction, whose saved entry is committed by committer instead of a
     * submission. The caller checks its tables and grants.
     */
    public void commitSegment(ValidSegment segment, Function<InputEntry, CompletableFuture<EntryOutcome>> committer) {
        service.environment.getScheduler().execute(() -> externalCommitter = committer);
        appendSegment(segment);
    }

    public void setLoginVersion(long version) {
        loginVersion = version;
    }

    /** Abandons the chunks of the unfinished transaction. */
    public void discardChunks() {
        service.environment.getScheduler().execute(() -> openEntry = null);
    }

    /** Ends the stream with refusal, once the transactions before it are acknowledged. */
    public void refuseNext(LockstepException refusal) {
        service.environment.getScheduler().execute(() -> {
            if (isAcceptingInput()) {
                addRefusal(refusal);
                advance();
            }
        });
    }

    /** Stops submitting. Transactions that are not acknowledged yet may or may not be applied. */
    public void close() {
        service.environment.getScheduler().execute(() -> {
            transitionToClosed();
            advance();
        });
    }

    private CompletableFuture<Void> append(ValidSegment segment, boolean isLast, @Nullable LockstepException refusal) {
        MemoryAccount.Reservation segmentMemory = service.memory.openReservation();
        LockstepException overload =
                service.memory.tryResize(segmentMemory, segment.bytes().length + ENTRY_OVERHEAD_BYTES);
        if (overload != null) {
            refuseNext(overload);
            return end.copy();
        }
        CompletableFuture<Void> capacity = new CompletableFuture<>();
        // The Java client's session does not wait for the capacity of each segment.
        Executor executor = hasClientStream && segment.bytes().length <= MAX_LAZY_SEGMENT_BYTES
                ? service.blobWriter.getScheduler()::executeBeforeClose
                : service.environment.getScheduler();
        executor.execute(() -> {
            capacityWaiters.add(capacity);
            CompletableFuture<?> stored =
                    isAcceptingInput() ? addSegment(segment, isLast, refusal) : completedFuture(null);
            stored.whenComplete((_, _) -> segmentMemory.close());
            advance();
        });
        return capacity;
    }

    private boolean isAcceptingInput() {
        return state != State.CLOSED && (entries.isEmpty() || entries.getLast().hasContent());
    }

    /** Returns a future that completes once the segment's bytes are no longer needed. */
    private CompletableFuture<?> addSegment(
            ValidSegment segment, boolean isLast, @Nullable LockstepException validationFailure) {
        PendingEntry entry = openEntry != null ? openEntry : new PendingEntry(nextSequence);
        entry.lastChunkMillis = service.environment.getClock().getMonotonicMillis();
        entry.firstChunkMillis = entry == openEntry ? entry.firstChunkMillis : entry.lastChunkMillis;
        entry.sizeBytes += segment.bytes().length;
        entry.rowBytes += segment.rowBytes();
        LockstepException violation = findViolation(entry, segment, isLast);
        if (violation != null) {
            addRefusal(violation);
            return completedFuture(null);
        }
        if (entry.refusal == null) {
            entry.refusal = validationFailure != null
                    ? validationFailure
                    : service.findOverload(windowBytes + segment.bytes().length);
        }
        if (entry.refusal == null) {
            entry.refusal = service.admission.admitSegment(segment.bytes(), entry.sizeBytes + entry.rowBytes, isLast);
        }
        if (entry.refusal != null && resolver == null) {
            addRefusal(entry.refusal);
            return completedFuture(null);
        }
        entry.addRequirements(segment);
        long sizeBytes = segment.bytes().length + ENTRY_OVERHEAD_BYTES;
        openEntry = isLast ? null : entry;
        if (isLast) {
            entry.transactionCount = segment.transactionCount();
            entry.windowBytes = sizeBytes;
            nextSequence += producerId == null ? 0 : entry.transactionCount;
            entries.add(entry);
        }
        windowBytes += sizeBytes;
        storeChunk(entry, segment.bytes(), isLast ? 0 : sizeBytes);
        return entry.chunks.getLast();
    }

    private @Nullable LockstepException findViolation(PendingEntry entry, ValidSegment segment, boolean isLast) {
        if (segment.transactionCount() != 1 && (!isLast || openEntry != null || segment.transactionCount() == 0)) {
            return LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "transactionCount=%d must be positive, and 1 in a chunk",
                    segment.transactionCount());
        }
        if (segment.bytes().length > MAX_SEGMENT_BYTES) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "one change exceeds the limit of %d encoded bytes", MAX_SEGMENT_BYTES);
        }
        if (entry.sizeBytes > MAX_TRANSACTION_BYTES || entry.chunks.size() >= MAX_CHUNK_COUNT) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the transaction exceeds the limit of %d encoded bytes in %d chunks",
                    MAX_TRANSACTION_BYTES,
                    MAX_CHUNK_COUNT);
        }
        return null;
    }

    /** Writes a chunk to the log. If its entry is refused, a producer's chunk is hashed instead. */
    private void storeChunk(PendingEntry entry, byte[] bytes, long releasedWindowBytes) {
        boolean isChunk = !entry.hasContent() || !entry.chunks.isEmpty();
        boolean isSynchronous = producerId == null && entries.size() <= 1 && entry.transactionCount <= 1;
        CompletableFuture<PendingEntry.Chunk> saved = entry.refusal != null
                ? failedFuture(entry.refusal)
                : service.blobWriter
                        .writeSegment(this, bytes, isChunk, isSynchronous)
                        .thenApply(PendingEntry.SavedChunk::new);
        CompletableFuture<PendingEntry.Chunk> stored = saved.exceptionallyCompose(failure -> {
            entry.refuse(LockstepException.from(failure));
            return resolver == null || state == State.CLOSED
                    ? failedFuture(failure)
                    : service.retryHasher
                            .hashSegment(bytes, resolver.findGivenColumns())
                            .thenApply(PendingEntry.HashedChunk::new);
        });
        entry.chunks.add(stored);
        entry.unstoredChunkCount++;
        if (isChunk) {
            stageLastChunk(entry);
        }
        Consumer<Object> completion = _ -> {
            entry.unstoredChunkCount--;
            windowBytes -= releasedWindowBytes;
            advance();
        };
        service.environment.whenComplete(stored, completion, completion::accept);
    }

    private void stageLastChunk(PendingEntry entry) {
        int chunkIndex = entry.chunks.size() - 1;
        entry.chunks.getFirst().thenAcceptBoth(entry.chunks.getLast(), (first, last) -> {
            if (first instanceof PendingEntry.SavedChunk(BlobSlice firstChunk)
                    && last instanceof PendingEntry.SavedChunk(BlobSlice chunk)) {
                service.workers.stageChunk(firstChunk, chunkIndex, chunk);
            }
        });
    }

    private void addRefusal(LockstepException refusal) {
        PendingEntry entry = new PendingEntry(nextSequence);
        entry.refusal = refusal;
        entries.add(entry);
        openEntry = null;
    }

    /** Reports the outcomes at the head of the queue, and starts whatever has become possible. */
    private void advance() {
        PendingEntry head;
        while ((head = entries.peek()) != null && head.outcome != null) {
            listener.handleCommit(
                    removeTransactions(head.transactionCount), head.outcome.timestamp(), head.outcome.firstIndex());
        }
        if (head != null && state != State.RESOLVING) {
            processHead(head);
        }
        entryMemory.setSizeBytes(ENTRY_OVERHEAD_BYTES * entries.size());
        if (state == State.CLOSED) {
            end.complete(null);
        }
        if (state == State.CLOSED || windowBytes < (service.memory.isUnderPressure() ? 1 : WINDOW_BYTES)) {
            List<CompletableFuture<Void>> waiters = List.copyOf(capacityWaiters);
            capacityWaiters.clear();
            waiters.forEach(waiter -> waiter.complete(null));
        }
    }

    private void processHead(PendingEntry head) {
        if (head.refusal != null && (resolver == null || head.refusal.getCode() == ErrorCode.OUTCOME_UNKNOWN)) {
            failStream(head.refusal);
            return;
        }
        if (head.refusal != null || (resolver != null && resolver.isKnownApplied(head.getNextSequence()))) {
            state = State.DRAINING;
        }
        if (state == State.SUBMITTING && externalCommitter != null) {
            if (findNextEntry() != null) {
                submitEntry(head, externalCommitter);
            }
        } else if (state == State.SUBMITTING) {
            service.scheduleSubmission(flow);
        } else if (inFlightCount == 0 && head.isStored()) {
            transitionToResolving();
        }
    }

    /** Removes up to maxCount transactions of the first entry, and returns their number. */
    private int removeTransactions(long maxCount) {
        PendingEntry head = entries.getFirst();
        int count = (int) Math.min(maxCount, (long) head.transactionCount - head.skipCount);
        head.skipCount += count;
        if (head.skipCount == head.transactionCount) {
            windowBytes -= entries.remove().windowBytes;
        }
        return count;
    }

    private void failStream(LockstepException failure) {
        transitionToClosed();
        listener.handleFailure(failure);
    }

    private void transitionToClosed() {
        state = State.CLOSED;
        entries.clear();
        openEntry = null;
    }

    /** Called while the service collects a submission. */
    private final class EntrySource implements FairQueue.Source {
        private long lastSubmissionNumber;

        @Override
        public long getNextEntryBytes() {
            boolean isBlocked =
                    producerId == null && inFlightCount > 0 && lastSubmissionNumber != service.getSubmissionNumber();
            PendingEntry entry = state != State.SUBMITTING || isBlocked ? null : findNextEntry();
            return entry == null ? NO_ENTRY : entry.sizeBytes;
        }

        @Override
        public long getUnacknowledgedBytes() {
            return windowBytes;
        }

        @Override
        public void submitNextEntry(FairQueue.Permit permit) {
            PendingEntry entry = requireNonNull(findNextEntry());
            if (checkTables(entry, service.catalogs.getCatalog())) {
                lastSubmissionNumber = service.getSubmissionNumber();
                submitEntry(
                        entry,
                        input -> service.submitEntry(input).whenComplete((_, _) -> service.releasePermit(permit)));
            } else {
                service.releasePermit(permit);
            }
        }
    }

    /** Returns the first entry that is not submitted, if it is ready. */
    private @Nullable PendingEntry findNextEntry() {
        for (PendingEntry entry : entries) {
            if (!entry.isSubmitted && entry.outcome == null) {
                return entry.isStored() && entry.refusal == null ? entry : null;
            }
        }
        return null;
    }

    private boolean checkTables(PendingEntry entry, Catalog catalog) {
        try {
            ValidSegment.checkWritable(catalog, loginVersion, entry);
            return true;
        } catch (LockstepException refusal) {
            entry.refusal = refusal;
            service.environment.getScheduler().execute(this::advance);
            return false;
        }
    }

    private void submitEntry(PendingEntry entry, Function<InputEntry, CompletableFuture<EntryOutcome>> committer) {
        entry.isSubmitted = true;
        inFlightCount++;
        InputEntry input = entry.toInputEntry(producerId).withStream(epochId, streamId, entry != entries.getFirst());
        service.environment.whenComplete(
                committer.apply(input),
                outcome -> handleOutcome(entry, outcome),
                failure -> handleOutcome(entry, EntryOutcome.Refused.of(LockstepException.from(failure))));
    }

    private void handleOutcome(PendingEntry entry, EntryOutcome outcome) {
        entry.isSubmitted = false;
        inFlightCount--;
        switch (outcome) {
            case EntryOutcome.Accepted accepted -> entry.outcome = accepted;
            case EntryOutcome.Mismatch _ -> {}
            case EntryOutcome.StaleCatalog(long version) ->
                requiredCatalogVersion = Math.max(requiredCatalogVersion, version);
            case EntryOutcome.Refused refused -> entry.refusal = refused.toException();
            case EntryOutcome.Expired _ -> entry.refusal = describeExpiry(entry);
        }
        if (entry.outcome == null && state == State.SUBMITTING) {
            state = State.DRAINING;
        }
        advance();
    }

    /** A slow upload fails again if it is repeated, unless its sender has kept the chunks or can read them anew. */
    private LockstepException describeExpiry(PendingEntry entry) {
        long uploadMillis = entry.lastChunkMillis - entry.firstChunkMillis;
        return uploadMillis >= MAX_UPLOAD_MILLIS && !hasClientStream && entry.sourceId == null
                ? LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the transaction's upload took %d ms, above the limit of %d ms",
                        uploadMillis,
                        MAX_UPLOAD_MILLIS)
                : new LockstepException(ErrorCode.TIMEOUT, "the transaction's first chunks expired before its commit");
    }

    private void transitionToResolving() {
        state = State.RESOLVING;
        List<PendingEntry> storedEntries =
                entries.stream().takeWhile(PendingEntry::isStored).toList();
        CompletableFuture<List<RetryResolver.Verdict>> resolution;
        if (resolver == null || requiredCatalogVersion > 0) {
            resolution = service.catalogs.loadVersion(requiredCatalogVersion).thenApply(_ -> List.of());
            requiredCatalogVersion = 0;
        } else {
            resolution = completedFuture(storedEntries)
                    .thenComposeAsync(resolver::resolveEntries, service.environment.getScheduler());
        }
        service.environment.whenComplete(
                resolution,
                this::reportVerdicts,
                failure -> reportVerdicts(List.of(new RetryResolver.Failed(describeResolutionFailure(failure)))));
    }

    private LockstepException describeResolutionFailure(Throwable failure) {
        LockstepException cause = LockstepException.from(failure);
        return resolver == null || cause.getCode() == ErrorCode.PRODUCER_RETIRED ? cause : createUnknownOutcome(cause);
    }

    /** Returns the failure of a producer's transaction for which cause prevents the search for an earlier attempt. */
    public static LockstepException createUnknownOutcome(LockstepException cause) {
        return new LockstepException(
                ErrorCode.OUTCOME_UNKNOWN,
                "this attempt is not applied (%s), but an earlier one may be: %s"
                        .formatted(cause.getCode().getWireName(), cause.getMessage()),
                cause);
    }

    private void reportVerdicts(List<RetryResolver.Verdict> verdicts) {
        if (state == State.RESOLVING) {
            state = State.SUBMITTING;
            verdicts.forEach(this::reportVerdict);
            advance();
        }
    }

    private void reportVerdict(RetryResolver.Verdict verdict) {
        switch (verdict) {
            case RetryResolver.Applied(long transactionCount, long timestamp, int firstIndex) -> {
                for (int offset = 0, count; offset < transactionCount; offset += count) {
                    count = removeTransactions(transactionCount - offset);
                    listener.handleCommit(count, timestamp, firstIndex + offset);
                }
            }
            case RetryResolver.AppliedEarlier(long transactionCount) -> {
                for (long remainingCount = transactionCount; remainingCount > 0; ) {
                    int count = removeTransactions(remainingCount);
                    listener.handleEarlierCommit(count);
                    remainingCount -= count;
                }
            }
            case RetryResolver.Failed(LockstepException failure) -> failStream(failure);
        }
    }
}
