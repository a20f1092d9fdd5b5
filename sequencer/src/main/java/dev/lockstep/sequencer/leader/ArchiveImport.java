package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits a standby's imported timestamps during one term, and its promotion. */
public final class ArchiveImport {
    private final Leadership leader;
    private final Clock clock;
    private final RaftReplica replica;
    private final SequencerState state;
    private final RecordFollowers followers;
    private final long retentionMillis;
    private final Set<String> poolsAwaitingCheckpoint = new TreeSet<>();
    private @Nullable Long importMillis;

    ArchiveImport(
            Leadership leader,
            Clock clock,
            RaftReplica replica,
            SequencerState state,
            RecordFollowers followers,
            Duration retention) {
        this.leader = leader;
        this.clock = clock;
        this.replica = replica;
        this.state = state;
        this.followers = followers;
        this.retentionMillis = retention.toMillis();
    }

    /** See {@link dev.lockstep.sequencer.protocol.SequencerProtocol.StrictResponse#importAgeMillis}. */
    public @Nullable Long findImportAgeMillis() {
        if (!state.getHistory().isStandby()) {
            return 0L;
        }
        return importMillis == null ? null : clock.getMonotonicMillis() - importMillis;
    }

    /** Sets the checkpoint flag on the next imported step of {@code pool}. */
    public void requestCheckpoint(String pool) {
        poolsAwaitingCheckpoint.add(pool);
    }

    /** Returns whether {@code request} continued the log. */
    public CompletableFuture<Boolean> importRecords(Command.ImportRecords request) {
        if (!state.getHistory().isStandby() || request.previousTimestamp() != state.getLatestTimestamp()) {
            return completedFuture(false);
        }
        List<LogExcerpt.LoggedRecord> records = request.records().stream()
                .map(logged -> new LogExcerpt.LoggedRecord(
                        logged.record().withCheckpoints(poolsAwaitingCheckpoint::remove), logged.uptimeMillis()))
                .toList();
        long startMillis = clock.getMonotonicMillis();
        return leader.commitCommand(new Command.ImportRecords(
                        request.previousTimestamp(),
                        records,
                        request.retirements(),
                        request.history(),
                        retentionMillis))
                .thenApply(response -> {
                    if (response.isApplied() && !records.isEmpty()) {
                        importMillis = startMillis;
                        records.forEach(logged -> followers.publishRecord(logged.record()));
                    }
                    return response.isApplied();
                });
    }

    /** Returns whether the cluster is the primary of the requested incarnation. */
    public CompletableFuture<Boolean> promoteCluster(ArchiveProtocol.Promotion request) {
        long latestTimestamp = request.latestTimestamp();
        long wallMillis = replica.getMedianWallMillis();
        if (wallMillis == 0) {
            // The client repeats an unanswered request, and a majority's clocks are known by then.
            return new CompletableFuture<>();
        }
        long timestamp = state.getHistory()
                .withEpoch(request.incarnationId(), latestTimestamp)
                .chooseTimestamp(latestTimestamp, latestTimestamp + 1, wallMillis);
        Command.CommitTimestamp first = new Command.CommitTimestamp(
                timestamp,
                List.of(),
                request.change(),
                false,
                retentionMillis,
                new byte[0],
                1L,
                Pacer.isCatchingUp(timestamp, wallMillis) ? wallMillis : 0);
        return leader.commitCommand(new Command.Promote(request.incarnationId(), latestTimestamp, first))
                .thenApply(response -> {
                    if (response.isApplied()) {
                        followers.publishRecord(
                                state.readRecords(latestTimestamp, 1).getFirst());
                        leader.getIssuer().issueWhenDue();
                    }
                    return !state.getHistory().isStandby()
                            && state.getHistory().incarnationId() == request.incarnationId();
                });
    }
}
