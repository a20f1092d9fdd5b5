package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Groups the waiting submissions and catalog changes into timestamps during one term, and commits one at a time. They wait
 * for the end of a catch-up, so that no transaction gets a timestamp from the past.
 */
public final class TimestampIssuer {
    private static final byte[] NO_CONTROL = new byte[0];
    private static final int MAX_INSPECTED_RECORD_COUNT = 128;

    /** Bounds the delay after one very large catalog change, so that the next does not time out. */
    private static final int MAX_CATALOG_CHARGE_BYTES = 512 << 10;

    /** A catch-up within this distance of the clock has few steps left, so overdue submissions keep waiting. */
    private static final long CATCH_UP_END_MILLIS = 600_000;

    /** {@code pools} compute the change's timestamp, and with {@code isBarrier} also the one before it. */
    private record PendingChange(
            CatalogChange change,
            List<String> pools,
            boolean isBarrier,
            long receivedMillis,
            CompletableFuture<CatalogChangeResponse> result) {}

    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftReplica replica;
    private final SequencerState state;
    private final RecordFollowers followers;
    private final SubmissionQueue submissions;
    private final StageTimer commitTimer;
    private final BatchCollector batches;
    private final Pacer pacer;
    private final PoolSchedule pools;
    private final RecordBudget budget;
    private final RecordBudget catalogBudget;
    private final InputPauses pauses = new InputPauses();
    private final Map<Long, PendingChange> catalogChanges = new LinkedHashMap<>();
    private final int term;

    /** The last timestamp of earlier terms. */
    private final long inheritedTimestamp;

    private byte[] initialControl = NO_CONTROL;
    private byte[] nextControl = NO_CONTROL;
    private boolean isCheckpointRequested;
    private boolean isCommitting;
    private CompletableFuture<Boolean> demotion = completedFuture(true);
    private boolean hasDeferredChange;

    private long issueNanos;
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
        this.batches = new BatchCollector(messenger);
        this.configuration = configuration;
        this.replica = replica;
        this.state = state;
        this.followers = followers;
        this.submissions = new SubmissionQueue(state, environment);
        this.commitTimer = LatencyStage.COMMIT.createTimer(environment);
        this.pacer = pacer;
        this.pools = new PoolSchedule(environment.getClock());
        this.budget = new RecordBudget(configuration.retention(), RecordBudget.MAX_RETAINED_BYTES);
        this.catalogBudget = new RecordBudget(configuration.retention(), RecordBudget.MAX_CATALOG_BYTES);
        this.term = replica.getLeaderTerm();
        this.inheritedTimestamp = state.getLatestTimestamp();
    }

    public CompletableFuture<SubmissionResponse> submitInput(Submission submission) {
        if (state.getHistory().isStandby() && state.getSessions().getOutcomes(submission) == null) {
            return refuseWrite();
        }
        CompletableFuture<SubmissionResponse> result = submissions.addSubmission(submission);
        issueWhenDue();
        return result;
    }

    public void handleBatchEnd(Address gateway, SequencerProtocol.BatchEnd end) {
        batches.recordBatchEnd(gateway, end, getNowMillis());
        issueWhenDue();
    }

    /** Catalog changes bypass the backlog limit, so that a view that stalls the workers can be dropped. */
    public CompletableFuture<CatalogChangeResponse> changeCatalog(CatalogChange change) {
        if (state.getHistory().isStandby() && state.getCatalogs().findTimestamp(change) == null) {
            return refuseWrite();
        }
        // A malformed difference must fail this request, not every member that applies it.
        CatalogDifference difference = CatalogDifference.decode(change.bytes());
        PendingChange pending = catalogChanges.computeIfAbsent(
                change.requestId(),
                _ -> new PendingChange(
                        change,
                        difference.listPools(),
                        difference.entries().containsKey(CatalogDifference.POOL_BARRIER_KEY),
                        getNowMillis(),
                        new CompletableFuture<>()));
        completeCatalogChanges();
        issueWhenDue();
        return pending.result();
    }

    /** Commits {@code command}, which no timestamp may follow in the log. */
    public CompletableFuture<Boolean> demoteCluster(Command.BeginStandby command) {
        if (demotion.isDone()) {
            demotion = replica.replicateCommand(Command.CODEC.encode(command));
            environment.whenComplete(demotion, _ -> issueWhenDue(), _ -> issueWhenDue());
        }
        return demotion;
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

    public PoolSchedule getPoolSchedule() {
        return pools;
    }

    public void requestCheckpoint(String pool) {
        if (Pools.isDefault(pool)) {
            isCheckpointRequested = true;
        } else {
            pools.requestCheckpoint(pool);
        }
        issueWhenDue();
    }

    public void setInitialControl(byte[] control) {
        initialControl = control;
    }

    public void appendControl(String pool, byte[] control) {
        if (Pools.isDefault(pool)) {
            nextControl = control;
        } else {
            pools.appendControl(pool, control);
        }
        issueWhenDue();
    }

    public void setReplayStepMillis(int millis) {
        pacer.setReplayStepMillis(millis);
    }

    public void reportWorkerOutage(long logFreeBytes) {
        pacer.recordOutage(logFreeBytes);
        issueWhenDue();
    }

    /** Returns whether an earlier leader has buffered the input after {@code completedTimestamp}, and this one does not yet. */
    public boolean hasInheritedBacklog(long completedTimestamp) {
        return completedTimestamp < inheritedTimestamp
                && completedTimestamp >= state.getInputFloorTimestamp()
                && !pacer.isBufferingInput()
                && pacer.exceedsOrdinaryBacklog(state.readRecords(completedTimestamp, MAX_INSPECTED_RECORD_COUNT));
    }

    public boolean hasLongReplay() {
        return pacer.hasLongReplay();
    }

    public boolean isBufferingInput() {
        return pacer.isBufferingInput();
    }

    /** Commits the next timestamp if it is due, and otherwise sets the timer. */
    public void issueWhenDue() {
        pacer.recordProgress(followers.getReadyTimestamp());
        pacer.setMeanStepMicros(followers.getMeanStepMicros());
        if (isCommitting || !demotion.isDone() || state.getHistory().isStandby() || replica.getLeaderTerm() != term) {
            return;
        }
        long nowMillis = getNowMillis();
        if (nowMillis < batches.getDeadlineMillis()) {
            setTimer(batches.getDeadlineMillis());
            return;
        }
        Long collectionStartMillis = batches.finishCollection(nowMillis);
        // A change must not commit long after its client has timed out.
        catalogChanges
                .values()
                .removeIf(pending -> nowMillis - pending.receivedMillis() > SubmissionQueue.EXPIRY_MILLIS);
        boolean isWithinBudget = budget.getAdmissionMillis() <= nowMillis;
        boolean hasCatalogChange = !catalogChanges.isEmpty() && catalogBudget.getAdmissionMillis() <= nowMillis;
        boolean awaitsPools = !pools.isLatestComputedBy(listPoolsBeforePause());
        boolean isPaused = !awaitsPools && pauses.updatePause(nowMillis);
        boolean isAdmitting = !isPaused
                && isWithinBudget
                && !pacer.isBacklogFull()
                && state.getRetainedRecordBytes() < RecordBudget.MAX_RETAINED_BYTES;
        boolean isCollectionNeeded = isAdmitting && collectionStartMillis == null && batches.hasRegisteredGateway();
        boolean hasControl = nextControl.length > 0
                || (pools.hasControl() && followers.getReadyTimestamp() >= state.getLatestTimestamp());
        // The change of a paused transaction may have to follow the timestamp that it has read directly.
        boolean hasWork = isCollectionNeeded
                || awaitsPools
                || hasCatalogChange
                || (hasControl && !isPaused)
                || (isAdmitting && submissions.hasReadySubmission());
        long wallMillis = replica.getMedianWallMillis();
        if (wallMillis == 0 && state.getHistory().isCatchingUp()) {
            // Without a majority's clocks, the end of the interval to skip is unknown.
            setTimer(nowMillis + configuration.timestampInterval().toMillis());
            return;
        }
        long timestamp = chooseTimestamp(wallMillis, nowMillis);
        boolean isCatchUpStep = Pacer.isCatchUpStep(timestamp, wallMillis);
        long dueMillis;
        if (isPaused && !hasWork) {
            dueMillis = Pacer.NEVER;
        } else if (isCatchUpStep) {
            dueMillis = pacer.getCatchUpDueMillis(hasWork, hasCatalogChange);
        } else {
            boolean isCatchingUp = Pacer.isCatchingUp(state.getLatestTimestamp(), wallMillis);
            dueMillis = pacer.getDueMillis(
                    hasWork, isAdmitting && !isCollectionNeeded && submissions.hasOnlySynchronousInput(), isCatchingUp);
            if (dueMillis == Pacer.NEVER && pools.hasWaitingPool()) {
                // Idle timestamps stop while the default pool is down, so this pool would never get the last input.
                dueMillis = pacer.getDueMillis(true, false, isCatchingUp);
            }
        }
        long wakeMillis = Longs.min(
                dueMillis,
                awaitsPools ? Pacer.NEVER : pauses.getWakeMillis(),
                isWithinBudget ? Pacer.NEVER : budget.getAdmissionMillis(),
                catalogBudget.getAdmissionMillis() <= nowMillis ? Pacer.NEVER : catalogBudget.getAdmissionMillis());

        if (dueMillis <= nowMillis && isCatchUpStep) {
            boolean isNearEnd = wallMillis - timestamp <= CATCH_UP_END_MILLIS;
            issueTimestamp(
                    timestamp,
                    wallMillis,
                    isNearEnd ? List.of() : submissions.selectOverdueRefusals(),
                    null,
                    List.of());
        } else if (dueMillis <= nowMillis && isCollectionNeeded) {
            batches.requestBatches(nowMillis, pacer.getIntervalMillis());
            setTimer(batches.getDeadlineMillis());
        } else if (dueMillis <= nowMillis) {
            selectWork(
                    timestamp,
                    wallMillis,
                    isAdmitting && submissions.hasReadySubmission(),
                    hasCatalogChange ? catalogChanges.values().iterator().next() : null);
            pacer.setIntervalStartMillis(Objects.requireNonNullElse(collectionStartMillis, nowMillis));
        } else if (wakeMillis < timerDueMillis) {
            setTimer(wakeMillis);
        }
    }

    /**
     * Returns the pools that must compute the last timestamp before a pause that is due. The paused transaction may require its change
     * to follow that timestamp directly, so no barrier for the pools can come between.
     */
    private List<String> listPoolsBeforePause() {
        return pauses.isPauseDue(getNowMillis())
                ? state.getPools().stream()
                        .filter(pool -> state.getCatalogs().hasEntry(CatalogDifference.POOL_PREFIX + pool))
                        .toList()
                : List.of();
    }

    /** A deposed leader must not refuse a write that the cluster has accepted after its promotion. */
    private <R> CompletableFuture<R> refuseWrite() {
        return replica.confirmLeadership().thenCompose(_ -> failedFuture(Standby.createWriteRefusal()));
    }

    private long chooseTimestamp(long wallMillis, long nowMillis) {
        long latestTimestamp = state.getLatestTimestamp();
        long pacedTimestamp =
                pacer.chooseTimestamp(latestTimestamp, wallMillis, nowMillis - pacer.getLastIssueMillis());
        return state.getHistory().chooseTimestamp(latestTimestamp, pacedTimestamp, wallMillis);
    }

    /** A change that excludes input yields one timestamp to the input that waits, so that neither starves the other. */
    private void selectWork(long timestamp, long wallMillis, boolean hasInput, @Nullable PendingChange pending) {
        boolean awaitsBarrier = pending != null && pending.isBarrier && !pools.isLatestComputedBy(pending.pools);
        CatalogChange change = pending == null || awaitsBarrier ? null : pending.change;
        boolean isExclusive = change != null && change.excludesInput();
        hasDeferredChange = isExclusive && hasInput && !hasDeferredChange;
        boolean selectsInput = hasInput && (!isExclusive || hasDeferredChange);
        issueTimestamp(
                timestamp,
                wallMillis,
                selectsInput ? submissions.selectSubmissions(pacer.getMaxTimestampBytes()) : List.of(),
                hasDeferredChange ? null : change,
                pending == null ? List.of() : pending.pools);
    }

    private void setTimer(long dueMillis) {
        if (dueMillis == timerDueMillis) {
            return;
        }
        timer.cancel();
        timerDueMillis = dueMillis;
        timer = environment.getScheduler().schedule(Duration.ofMillis(dueMillis - getNowMillis()), () -> {
            timerDueMillis = Pacer.NEVER;
            issueWhenDue();
        });
    }

    private void issueTimestamp(
            long timestamp,
            long wallMillis,
            List<Submission> selected,
            @Nullable CatalogChange change,
            List<String> requiredPools) {
        long previousTimestamp = state.getLatestTimestamp();
        long elapsedMillis = getNowMillis() - pacer.getLastIssueMillis();
        CommitTimestamp command = new CommitTimestamp(
                timestamp,
                selected,
                change,
                isCheckpointRequested,
                configuration.retention().toMillis(),
                previousTimestamp == 0 ? initialControl : nextControl,
                elapsedMillis,
                Pacer.isCatchingUp(timestamp, wallMillis) ? wallMillis : 0,
                pools.selectSteps(ImmutableList.copyOf(Iterables.concat(requiredPools, listPoolsBeforePause()))));
        nextControl = NO_CONTROL;
        isCheckpointRequested = false;
        isCommitting = true;
        pacer.recordIssue();
        followers.publishProposal(timestamp, previousTimestamp, selected);
        issueNanos = environment.getClock().getNanos();
        environment.whenComplete(
                replica.replicateCommand(Command.CODEC.encode(command)),
                _ -> finishTimestamp(previousTimestamp, change, Pacer.isCatchUpStep(timestamp, wallMillis)),
                _ -> {
                    isCommitting = false;
                    isCheckpointRequested |= command.checkpoint();
                    setTimer(getNowMillis() + configuration.timestampInterval().toMillis());
                });
    }

    private void finishTimestamp(long previousTimestamp, @Nullable CatalogChange change, boolean isCatchUpStep) {
        isCommitting = false;
        commitTimer.recordSince(issueNanos);
        TimestampRecord record = state.readRecords(previousTimestamp, 1).getFirst();
        followers.publishRecord(record);
        long inputBytes =
                record.entries().stream().mapToLong(InputEntry::getSizeBytes).sum();
        pacer.recordCommit(record.timestamp(), inputBytes, isCatchUpStep);
        isCheckpointRequested |= pacer.advanceCheckpointInterval(inputBytes, record.checkpoint());
        pools.recordCommit(record.timestamp(), inputBytes, record.poolSteps());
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
                    .complete(new CatalogChangeResponse(
                            state.getCatalogs().findTimestamp(change),
                            state.getHistory().getEpochId()));
        }
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
