package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.SequencerProtocol.CatalogChangeResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.SubmissionResponse;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.CatalogHistory;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.Command.CommitTimestamp;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Groups the waiting submissions and catalog changes into timestamps during one term, and commits one at a time. */
public final class TimestampIssuer {
    private static final byte[] NO_CONTROL = new byte[0];

    private record PendingChange(CatalogChange change, CompletableFuture<CatalogChangeResponse> result) {}

    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftReplica replica;
    private final SequencerState state;
    private final RecordFollowers followers;
    private final SubmissionQueue submissions;
    private final Pacer pacer;
    private final RecordBudget budget;
    private final Map<Long, PendingChange> catalogChanges = new LinkedHashMap<>();
    private final int term;
    private byte[] initialControl = NO_CONTROL;
    private byte[] nextControl = NO_CONTROL;
    private boolean isCheckpointRequested;
    private boolean isCommitting;

    private long timerDueMillis = Pacer.NEVER;
    private Cancellable timer = () -> {};

    TimestampIssuer(
            Environment environment,
            SequencerConfiguration configuration,
            RaftReplica replica,
            SequencerState state,
            RecordFollowers followers,
            Pacer pacer) {
        this.environment = environment;
        this.configuration = configuration;
        this.replica = replica;
        this.state = state;
        this.followers = followers;
        this.submissions = new SubmissionQueue(state, environment.getClock());
        this.pacer = pacer;
        this.budget = new RecordBudget(configuration.retention());
        this.term = replica.getLeaderTerm();
    }

    public CompletableFuture<SubmissionResponse> submitInput(Submission submission) {
        CompletableFuture<SubmissionResponse> result = submissions.addSubmission(submission);
        issueWhenDue();
        return result;
    }

    /** Catalog changes bypass the backlog limit, so that a view that stalls the workers can be dropped. */
    public CompletableFuture<CatalogChangeResponse> changeCatalog(CatalogChange change) {
        PendingChange pending = catalogChanges.computeIfAbsent(
                change.requestId(), _ -> new PendingChange(change, new CompletableFuture<>()));
        completeCatalogChanges();
        issueWhenDue();
        return pending.result();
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

    public void setLeavingSlack(boolean isLeavingSlack) {
        pacer.setLeavingSlack(isLeavingSlack);
    }

    /** Commits the next timestamp if it is due, and otherwise sets the timer. */
    public void issueWhenDue() {
        pacer.recordProgress(followers.getReadyTimestamp());
        if (isCommitting || replica.getLeaderTerm() != term) {
            return;
        }
        long nowMillis = getNowMillis();
        boolean isWithinBudget = budget.getAdmissionMillis() <= nowMillis;
        boolean isAdmitting = isWithinBudget
                && !pacer.isBacklogFull()
                && state.getRetainedRecordBytes() < RecordBudget.MAX_RETAINED_BYTES;
        boolean hasWork = !catalogChanges.isEmpty()
                || nextControl.length > 0
                || (isAdmitting && submissions.hasReadySubmission());
        long wallMillis = replica.getMedianWallMillis();
        long dueMillis = pacer.getDueMillis(hasWork, Pacer.isCatchingUp(state.getLatestTimestamp(), wallMillis));
        long wakeMillis = isWithinBudget ? dueMillis : Math.min(dueMillis, budget.getAdmissionMillis());

        if (dueMillis <= nowMillis) {
            issueTimestamp(
                    wallMillis, isAdmitting ? submissions.selectSubmissions(pacer.getMaxTimestampBytes()) : List.of());
        } else if (wakeMillis < timerDueMillis) {
            setTimer(wakeMillis);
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

    private void issueTimestamp(long wallMillis, List<Submission> selected) {
        long previousTimestamp = state.getLatestTimestamp();
        CommitTimestamp command = new CommitTimestamp(
                Pacer.chooseTimestamp(previousTimestamp, wallMillis, getNowMillis() - pacer.getLastIssueMillis()),
                selected,
                catalogChanges.values().stream()
                        .map(PendingChange::change)
                        .findFirst()
                        .orElse(null),
                isCheckpointRequested,
                configuration.retention().toMillis(),
                previousTimestamp == 0 ? initialControl : nextControl);
        nextControl = NO_CONTROL;
        isCheckpointRequested = false;
        isCommitting = true;
        pacer.recordIssue();
        environment.whenComplete(
                replica.replicateCommand(Command.CODEC.encode(command)), _ -> finishTimestamp(previousTimestamp), _ -> {
                    isCommitting = false;
                    isCheckpointRequested |= command.checkpoint();
                    setTimer(getNowMillis() + configuration.timestampInterval().toMillis());
                });
    }

    private void finishTimestamp(long previousTimestamp) {
        isCommitting = false;
        TimestampRecord record = state.readRecords(previousTimestamp, 1).getFirst();
        followers.publishRecord(record);
        pacer.recordCommit(
                record.timestamp(),
                record.entries().stream().mapToLong(InputEntry::getSizeBytes).sum());
        budget.chargeRecord(state.getNewestRecordBytes(), getNowMillis());
        submissions.completeSubmissions();
        completeCatalogChanges();
        issueWhenDue();
    }

    /** Answers the changes whose expected version is superseded, by themselves or by another change. */
    private void completeCatalogChanges() {
        CatalogHistory catalogs = state.getCatalogs();
        catalogChanges
                .values()
                .removeIf(pending -> pending.change().expectedVersion()
                                != catalogs.getNewest().version()
                        && pending.result()
                                .complete(new CatalogChangeResponse(catalogs.findTimestamp(pending.change()))));
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
