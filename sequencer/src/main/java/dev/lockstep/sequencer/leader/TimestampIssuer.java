package dev.lockstep.sequencer.leader;

import com.google.common.primitives.Longs;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.BatchEnd;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.SequencerProtocol.CatalogChangeResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.SubmissionResponse;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.Command.CommitTimestamp;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Groups the waiting submissions and catalog changes into timestamps during one term, and commits one at a time. */
public final class TimestampIssuer {
    private static final byte[] NO_CONTROL = new byte[0];

    /** Bounds the delay after one very large catalog change, so that the next does not time out. */
    private static final int MAX_CATALOG_CHARGE_BYTES = 512 << 10;

    /** Legal transitions are in declaration order, from WAITING to COMMITTING, and from either other state to WAITING. */
    private enum Phase {
        /** No timestamp is due. */
        WAITING,
        /** The gateways' batches are requested. */
        COLLECTING,
        COMMITTING
    }

    /** What a timestamp could hold at present. */
    private record ReadyWork(boolean isPaused, boolean admitsInput, boolean hasCatalogChange, boolean hasAnyWork) {}

    private record PendingChange(CatalogChange change, CompletableFuture<CatalogChangeResponse> result) {}

    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftReplica replica;
    private final SequencerState state;
    private final RecordFollowers followers;
    private final SubmissionQueue submissions;
    private final BatchCollector batches;
    private final Pacer pacer;
    private final RecordBudget budget;
    private final RecordBudget catalogBudget;
    private final InputPauses pauses = new InputPauses();
    private final Map<Long, PendingChange> catalogChanges = new LinkedHashMap<>();
    private final StageTimer commitTimer;
    private final int term;
    private byte[] initialControl = NO_CONTROL;
    private byte[] nextControl = NO_CONTROL;
    private boolean isCheckpointRequested;
    private Phase phase = Phase.WAITING;

    private long timerDueMillis = Pacer.NEVER;
    private Cancellable timer = () -> {};

    TimestampIssuer(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftReplica replica,
            SequencerState state,
            RecordFollowers followers,
            Pacer pacer) {
        this.environment = messenger.getEnvironment();
        this.batches = new BatchCollector(messenger, configuration.timestampInterval());
        this.configuration = configuration;
        this.replica = replica;
        this.state = state;
        this.followers = followers;
        this.submissions = new SubmissionQueue(state, environment);
        this.commitTimer = LatencyStage.COMMIT.createTimer(environment);
        this.pacer = pacer;
        this.budget = new RecordBudget(configuration.retention(), RecordBudget.MAX_RETAINED_BYTES);
        this.catalogBudget = new RecordBudget(configuration.retention(), RecordBudget.MAX_CATALOG_BYTES);
        this.term = replica.getLeaderTerm();
    }

    public CompletableFuture<SubmissionResponse> submitInput(Submission submission) {
        CompletableFuture<SubmissionResponse> result = submissions.addSubmission(submission);
        issueWhenDue();
        return result;
    }

    public void handleBatchEnd(Address gateway, BatchEnd end) {
        batches.recordBatchEnd(gateway, end, getNowMillis());
        issueWhenDue();
    }

    /** Catalog changes bypass the backlog limit, so that a view that stalls the workers can be dropped. */
    public CompletableFuture<CatalogChangeResponse> changeCatalog(CatalogChange change) {
        // A malformed difference must fail this request, not every member that applies it.
        CatalogDifference.decode(change.bytes());
        PendingChange pending = catalogChanges.computeIfAbsent(
                change.requestId(), _ -> new PendingChange(change, new CompletableFuture<>()));
        completeCatalogChanges();
        issueWhenDue();
        return pending.result();
    }

    /** Completes once no input is admitted; see {@link InputPauses}. */
    public CompletableFuture<Void> pauseInput(long pauseId) {
        CompletableFuture<Void> result = pauses.requestPause(pauseId);
        issueWhenDue();
        return result;
    }

    public void resumeInput(long pauseId) {
        pauses.endPause(pauseId, getNowMillis());
        issueWhenDue();
    }

    public void requestCheckpoint() {
        isCheckpointRequested = true;
        issueWhenDue();
    }

    public void setInitialControl(byte[] control) {
        initialControl = control;
    }

    public void appendControl(byte[] control) {
        nextControl = control;
        issueWhenDue();
    }

    public void recordWorkerOutage() {
        pacer.recordOutage();
        issueWhenDue();
    }

    public void setReplayStepMillis(int millis) {
        pacer.setReplayStepMillis(millis);
    }

    /** Collects the input of the next timestamp and commits it if that is due, and otherwise sets the timer. */
    public void issueWhenDue() {
        pacer.recordProgress(followers.getProgress());
        if (phase == Phase.COMMITTING || replica.getLeaderTerm() != term) {
            return;
        }
        long nowMillis = getNowMillis();
        if (phase == Phase.COLLECTING && batches.updateAwaitedBatches(nowMillis)) {
            advanceTimer(batches.getDeadlineMillis());
            return;
        }
        boolean isCollected = phase == Phase.COLLECTING;
        phase = Phase.WAITING;
        long wallMillis = replica.getMedianWallMillis();
        ReadyWork work = updateReadyWork(nowMillis);
        if (wallMillis == 0 && state.getHistory().isCatchingUp()) {
            // Without a majority's clocks, the end of the interval to skip is unknown.
            setTimer(nowMillis + configuration.timestampInterval().toMillis());
        } else if (isCollected && (work.hasAnyWork() || (!work.isPaused() && pacer.isIdleTimestampDue()))) {
            issueTimestamp(work, wallMillis);
        } else {
            startWhenDue(work, wallMillis, nowMillis);
        }
    }

    private ReadyWork updateReadyWork(long nowMillis) {
        boolean isPaused = pauses.updatePause(nowMillis);
        boolean admitsInput = !isPaused
                && budget.getAdmissionMillis() <= nowMillis
                && !pacer.isBacklogFull()
                && state.getRetainedRecordBytes() < RecordBudget.MAX_RETAINED_BYTES;
        boolean hasCatalogChange = !catalogChanges.isEmpty() && catalogBudget.getAdmissionMillis() <= nowMillis;
        return new ReadyWork(
                isPaused,
                admitsInput,
                hasCatalogChange,
                hasCatalogChange || nextControl.length > 0 || (admitsInput && submissions.hasReadySubmission()));
    }

    private void startWhenDue(ReadyWork work, long wallMillis, long nowMillis) {
        boolean hasHeldInput = work.admitsInput() && batches.hasActiveGateway();
        boolean isSynchronous = hasHeldInput && work.hasAnyWork() && batches.hasOnlySynchronousInput();
        long dueMillis = work.isPaused() && !work.hasAnyWork()
                ? Pacer.NEVER
                : pacer.getDueMillis(
                        work.hasAnyWork() || hasHeldInput,
                        isSynchronous,
                        Pacer.isCatchingUp(state.getLatestTimestamp(), wallMillis));
        if (dueMillis > nowMillis) {
            advanceTimer(Longs.min(
                    dueMillis,
                    pauses.getWakeMillis(),
                    getWakeMillis(budget, nowMillis),
                    getWakeMillis(catalogBudget, nowMillis)));
            return;
        }
        pacer.recordStart();
        if (hasHeldInput && !isSynchronous) {
            phase = Phase.COLLECTING;
            batches.requestBatches(state.getLatestTimestamp(), nowMillis);
            issueWhenDue();
        } else {
            issueTimestamp(work, wallMillis);
        }
    }

    private static long getWakeMillis(RecordBudget limit, long nowMillis) {
        return limit.getAdmissionMillis() <= nowMillis ? Pacer.NEVER : limit.getAdmissionMillis();
    }

    /** Sets the timer to dueMillis unless it fires earlier. */
    private void advanceTimer(long dueMillis) {
        if (dueMillis < timerDueMillis) {
            setTimer(dueMillis);
        }
    }

    private void setTimer(long dueMillis) {
        timer.cancel();
        timerDueMillis = dueMillis;
        timer = environment.getScheduler().schedule(Duration.ofMillis(dueMillis - getNowMillis()), () -> {
            timerDueMillis = Pacer.NEVER;
            issueWhenDue();
        });
    }

    private void issueTimestamp(ReadyWork work, long wallMillis) {
        List<Submission> selected =
                work.admitsInput() ? submissions.selectSubmissions(pacer.getMaxTimestampBytes()) : List.of();
        CatalogChange change = work.hasCatalogChange()
                ? catalogChanges.values().iterator().next().change()
                : null;
        long previousTimestamp = state.getLatestTimestamp();
        long pacedTimestamp =
                Pacer.chooseTimestamp(previousTimestamp, wallMillis, getNowMillis() - pacer.getLastIssueMillis());
        CommitTimestamp command = new CommitTimestamp(
                state.getHistory().chooseTimestamp(previousTimestamp, pacedTimestamp, wallMillis),
                selected,
                change,
                isCheckpointRequested,
                configuration.retention().toMillis(),
                previousTimestamp == 0 ? initialControl : nextControl);
        nextControl = NO_CONTROL;
        isCheckpointRequested = false;
        phase = Phase.COMMITTING;
        pacer.recordIssue(work.hasAnyWork());
        long startNanos = environment.getClock().getNanos();
        environment.whenComplete(
                replica.replicateCommand(Command.CODEC.encode(command)),
                _ -> {
                    commitTimer.recordSince(startNanos);
                    finishTimestamp(previousTimestamp, change);
                },
                _ -> {
                    phase = Phase.WAITING;
                    isCheckpointRequested |= command.checkpoint();
                    setTimer(getNowMillis() + configuration.timestampInterval().toMillis());
                });
        List<InputEntry> entries = new ArrayList<>();
        selected.forEach(submission -> entries.addAll(submission.entries()));
        followers.publishProposal(
                new TimestampRecord(command.timestamp(), previousTimestamp, entries, null, false, NO_CONTROL));
    }

    private void finishTimestamp(long previousTimestamp, @Nullable CatalogChange change) {
        phase = Phase.WAITING;
        TimestampRecord record = state.readRecords(previousTimestamp, 1).getFirst();
        followers.publishRecord(record);
        pacer.recordCommit(
                record.timestamp(),
                record.entries().stream().mapToLong(InputEntry::getSizeBytes).sum());
        budget.chargeRecord(state.getNewestRecordBytes(), getNowMillis());
        if (change != null) {
            catalogBudget.chargeRecord(Math.min(change.bytes().length, MAX_CATALOG_CHARGE_BYTES), getNowMillis());
            completeCatalogChange(change);
        }
        submissions.completeSubmissions();
        completeCatalogChanges();
        issueWhenDue();
    }

    /** Answers the changes whose expected version is superseded, by themselves or by another change. */
    private void completeCatalogChanges() {
        catalogChanges.values().stream()
                .map(PendingChange::change)
                .filter(change -> change.expectedVersion()
                        != state.getCatalogs().getNewest().version())
                .toList()
                .forEach(this::completeCatalogChange);
    }

    private void completeCatalogChange(CatalogChange change) {
        PendingChange pending = catalogChanges.remove(change.requestId());
        if (pending != null) {
            pending.result()
                    .complete(new CatalogChangeResponse(state.getCatalogs().findTimestamp(change)));
        }
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
