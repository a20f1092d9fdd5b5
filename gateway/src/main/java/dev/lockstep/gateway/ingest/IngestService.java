package dev.lockstep.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.ProducerList;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Saves transactions: first their bytes in the log, then their order at the sequencers. */
public final class IngestService {
    private static final long MAX_SEQUENCE = 1L << 62;
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(1);

    final Environment environment;
    final CatalogCache catalogs;
    final IngestMemory memory = new IngestMemory();
    final BlobWriter blobWriter;
    final WriteAdmission admission;
    final RetryHasher retryHasher;
    final SequencerClient sequencer;
    final WorkerClient workers;

    private record Submission(InputEntry entry, CompletableFuture<EntryOutcome> outcome) {}

    private final ProducerEpochs epochs;
    private final AtomicLong lastStreamId;
    private final FairQueue fairQueue = new FairQueue();
    private final Set<FairQueue.Flow> readyFlows = new LinkedHashSet<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final Counter transactionCounter;
    private final Counter byteCounter;
    private final Timer submissionTimer;
    private int submittedEntryCount;
    private volatile DroppedTables droppedTables = DroppedTables.EMPTY;
    private CompletableFuture<?> droppedTableLoad = completedFuture(null);
    private boolean isSubmissionScheduled;
    private long submissionNumber;

    public IngestService(
            Environment environment, SequencerClient sequencer, WorkerClient workers, CatalogCache catalogs) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.workers = workers;
        this.catalogs = catalogs;
        this.epochs = new ProducerEpochs(environment, sequencer);
        this.admission = new WriteAdmission(environment);
        this.blobWriter = new BlobWriter(environment, sequencer);
        this.retryHasher = new RetryHasher(this, sequencer.getLogClient());
        this.lastStreamId = new AtomicLong(environment.getRandom().nextLong(Long.MAX_VALUE / 2));
        environment.getMetrics().gauge("lockstep.gateway.ingest.memory.bytes", memory, IngestMemory::getUsedBytes);
        environment.getMetrics().gauge("lockstep.gateway.ingest.queued.bytes", fairQueue, FairQueue::getQueuedBytes);
        environment.getMetrics().gauge("lockstep.gateway.ingest.window.bytes", fairQueue, FairQueue::getWindowBytes);
        environment.getScheduler().scheduleRepeating(STALL_CHECK_INTERVAL, () -> {
            if (!fairQueue.isEmpty()) {
                scheduleSubmission();
            }
        });
        this.transactionCounter = environment.getMetrics().counter("lockstep.gateway.transactions");
        this.byteCounter = environment.getMetrics().counter("lockstep.gateway.ingest.bytes");
        this.submissionTimer = environment.getMetrics().timer("lockstep.gateway.submission");
    }

    public IngestMemory getMemory() {
        return memory;
    }

    public ProducerEpochs getEpochs() {
        return epochs;
    }

    /**
     * Opens an exactly-once stream of a producer inside the cluster, which has no epochs: it must not continue one stream's
     * unacknowledged transactions in another, nor take a refusal as final for other streams. Thread-safe.
     */
    public IngestStream openProducer(String producerId, long firstSequence, CommitListener listener) {
        return openProducer(producerId, ProducerEpoch.NO_ID, firstSequence, null, listener);
    }

    /** Opens an exactly-once stream in an epoch, which continues client at firstSequence if that is not null. Thread-safe. */
    public IngestStream openProducer(
            String producerId,
            long epochId,
            long firstSequence,
            @Nullable ClientStream client,
            CommitListener listener) {
        checkSequence("sequence", firstSequence);
        return new IngestStream(this, producerId, epochId, firstSequence, client, listener);
    }

    static void checkSequence(String parameterName, long sequence) {
        if (sequence < 1 || sequence > MAX_SEQUENCE) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s=%d is not in [1, %d]",
                    parameterName,
                    sequence,
                    MAX_SEQUENCE);
        }
    }

    /** Opens a stream whose transactions apply in order, but are not deduplicated. Thread-safe. */
    public IngestStream openStream(CommitListener listener) {
        return new IngestStream(this, null, ProducerEpoch.NO_ID, 0, null, listener);
    }

    /** Returns a producer's last applied sequence number, or 0, linearizably. Thread-safe. */
    public CompletableFuture<Long> getLastSequence(String producerId) {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> sequencer
                        .getProducer(producerId, 0, 0)
                        .thenCompose(history -> sequencer.confirmPrimary().thenApply(_ -> history.lastSequence())));
    }

    /** Returns the retained entry with which a producer applied sequence, if any. Thread-safe. */
    public CompletableFuture<Optional<SequencedEntry>> findOriginal(String producerId, long sequence) {
        return EventLoopCalls.callOnEventLoop(environment, () -> sequencer.getProducer(producerId, sequence, sequence))
                .thenApply(history -> history.entries().stream().findFirst());
    }

    /** Returns the number of producers whose ids start with prefix, and the first of them. Thread-safe. */
    public CompletableFuture<ProducerList> listProducers(String prefix) {
        return EventLoopCalls.callOnEventLoop(environment, () -> sequencer.listProducers(prefix));
    }

    /** Deletes the producers whose ids start with prefix, and refuses all such ids from then on. Thread-safe. */
    public CompletableFuture<Void> retireProducers(String prefix) {
        return EventLoopCalls.callOnEventLoop(environment, () -> sequencer.retireProducers(prefix));
    }

    /** Returns the recently dropped tables that catalog lacks. Thread-safe. */
    public CompletableFuture<DroppedTables> loadDroppedTables(Catalog catalog) {
        DroppedTables known = droppedTables;
        if (known.catalogVersion() >= catalog.getVersion()) {
            return completedFuture(known);
        }
        return EventLoopCalls.callOnEventLoop(environment, () -> {
            if (droppedTableLoad.isDone()) {
                long version = catalogs.getCatalog().getVersion();
                droppedTableLoad = sequencer
                        .getRemovedTables(droppedTables.lastTimestamp())
                        .thenAccept(removed -> droppedTables = droppedTables.withRemovedTables(version, removed));
            }
            return droppedTableLoad.thenCompose(_ -> loadDroppedTables(catalog));
        });
    }

    public WriteAdmission getAdmission() {
        return admission;
    }

    /** Returns the number of transactions that this gateway has saved since it started. */
    public long getTransactionCount() {
        return (long) transactionCounter.count();
    }

    long createStreamId() {
        return lastStreamId.incrementAndGet();
    }

    /** Returns why a stream may not have unacknowledgedBytes of input at present, or null. */
    @Nullable
    LockstepException findOverload(long unacknowledgedBytes) {
        return sequencer.isAcceptingSubmissions() && fairQueue.hasCapacity(unacknowledgedBytes)
                ? null
                : new LockstepException(
                        ErrorCode.OVERLOADED, "earlier transactions are still waiting for a timestamp; retry later");
    }

    /** Lets flow submit entries, together with every other flow that becomes ready in this turn of the loop. */
    void scheduleSubmission(FairQueue.Flow flow) {
        readyFlows.add(flow);
        scheduleSubmission();
    }

    private void scheduleSubmission() {
        if (!isSubmissionScheduled) {
            isSubmissionScheduled = true;
            environment.getScheduler().execute(this::submitReadyEntries);
        }
    }

    void releasePermit(FairQueue.Permit permit) {
        fairQueue.releasePermit(permit, environment.getClock().getMonotonicMillis());
        scheduleSubmission();
    }

    /** Identifies the submission that is being collected. */
    long getSubmissionNumber() {
        return submissionNumber;
    }

    /** Adds an entry to the submission that is being collected. */
    CompletableFuture<EntryOutcome> submitEntry(InputEntry entry) {
        submissions.add(new Submission(entry, new CompletableFuture<>()));
        return submissions.getLast().outcome();
    }

    private void submitReadyEntries() {
        Catalog catalog = catalogs.getCatalog();
        List<FairQueue.Flow> flows = List.copyOf(readyFlows);
        readyFlows.clear();
        isSubmissionScheduled = false;
        submissionNumber++;
        fairQueue.submitEntries(flows, environment.getClock().getMonotonicMillis());
        // The fair queue interleaves the streams, but workers read only adjacent segments of a blob together.
        List<Submission> batch = List.copyOf(
                Multimaps.index(submissions, submission -> submission.entry().streamId())
                        .values());
        submissions.clear();
        if (!batch.isEmpty()) {
            long startNanos = environment.getClock().getNanos();
            submittedEntryCount += batch.size();
            environment.whenComplete(
                    sequencer
                            .submit(batch.stream().map(Submission::entry).toList(), catalog.getVersion())
                            .whenComplete((_, _) -> finishSubmission(batch.size(), startNanos)),
                    outcomes -> completeSubmissions(batch, outcomes),
                    failure -> batch.forEach(submission -> submission.outcome().completeExceptionally(failure)));
        }
    }

    private void finishSubmission(int entryCount, long startNanos) {
        long durationNanos = environment.getClock().getNanos() - startNanos;
        submissionTimer.record(durationNanos, TimeUnit.NANOSECONDS);
        blobWriter.getScheduler().recordAcknowledgment(submittedEntryCount, durationNanos);
        submittedEntryCount -= entryCount;
    }

    private void completeSubmissions(List<Submission> batch, List<EntryOutcome> outcomes) {
        for (int index = 0; index < batch.size(); index++) {
            if (outcomes.get(index) instanceof EntryOutcome.Accepted) {
                transactionCounter.increment(batch.get(index).entry().getAppliedCount());
                byteCounter.increment((double) batch.get(index).entry().getSizeBytes());
            }
            batch.get(index).outcome().complete(outcomes.get(index));
        }
    }
}
