package dev.lockstep.sequencer.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.protocol.SequencerProtocol.SubmissionResponse;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The submissions that wait for a timestamp, ordered within each session. Resent ones share the first one's result. */
final class SubmissionQueue {
    /** A client has given up on a submission after this long. */
    static final long EXPIRY_MILLIS = 30_000;

    /** Leaves 10 s of the client's timeout for a refusal to reach it. */
    private static final long OVERDUE_NANOS = Duration.ofSeconds(20).toNanos();

    private static final int MAX_ENTRIES_PER_TIMESTAMP = 16_384;

    private record Pending(
            Submission submission,
            long firstReceivedNanos,
            long receivedMillis,
            CompletableFuture<SubmissionResponse> result) {}

    private final SequencerState state;
    private final Clock clock;
    private final StageTimer queueTimer;
    private final Map<Long, NavigableMap<Long, Pending>> sessions = new LinkedHashMap<>();

    SubmissionQueue(SequencerState state, Environment environment) {
        this.state = state;
        this.clock = environment.getClock();
        this.queueTimer = LatencyStage.SEQUENCER_QUEUE.createTimer(environment);
    }

    CompletableFuture<SubmissionResponse> addSubmission(Submission submission) {
        List<EntryOutcome> outcomes = state.getSessions().getOutcomes(submission);
        if (outcomes != null) {
            return completedFuture(
                    new SubmissionResponse(outcomes, state.getHistory().getEpochId()));
        }
        if (submission.number() < state.getSessions().getNextNumber(submission)) {
            return failedFuture(LockstepException.format(
                    ErrorCode.OUTCOME_UNKNOWN, "the outcome of submission number=%d has expired", submission.number()));
        }
        NavigableMap<Long, Pending> session = sessions.computeIfAbsent(submission.sessionId(), _ -> new TreeMap<>());
        session.headMap(submission.firstPendingNumber()).clear();
        Pending earlier = session.get(submission.number());
        CompletableFuture<SubmissionResponse> result = earlier == null ? new CompletableFuture<>() : earlier.result();
        long nowMillis = clock.getMonotonicMillis();
        session.put(
                submission.number(),
                new Pending(
                        submission,
                        earlier == null ? clock.getNanos() : earlier.firstReceivedNanos(),
                        nowMillis,
                        result));
        return result;
    }

    /** Returns whether some submission is next in its session's order. */
    boolean hasReadySubmission() {
        return sessions.values().stream().anyMatch(this::isReady);
    }

    /** Returns whether input waits, and all of it is single transactions without a producer, such as SQL commits. */
    boolean hasOnlySynchronousInput() {
        return !sessions.isEmpty()
                && sessions.values().stream()
                        .flatMap(session -> session.values().stream())
                        .flatMap(pending -> pending.submission().entries().stream())
                        .allMatch(entry -> entry.producer() == null && entry.transactionCount() == 1);
    }

    /** Selects ready submissions from the sessions in turn, until they reach {@code maxBytes} of input. */
    List<Submission> selectSubmissions(long maxBytes) {
        Deque<Submission> heads = sessions.values().stream()
                .filter(this::isReady)
                .map(session -> session.firstEntry().getValue().submission())
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<Submission> selected = new ArrayList<>();
        long sizeBytes = 0;
        int entryCount = 0;
        while (!heads.isEmpty() && sizeBytes < maxBytes && entryCount < MAX_ENTRIES_PER_TIMESTAMP) {
            Submission submission = heads.removeFirst();
            selected.add(submission);
            sizeBytes += submission.getSizeBytes();
            entryCount += submission.entries().size();
            // Reinserting the session lets the sessions that were cut off go first next time.
            NavigableMap<Long, Pending> session = requireNonNull(sessions.remove(submission.sessionId()));
            sessions.put(submission.sessionId(), session);
            queueTimer.recordSince(
                    requireNonNull(session.get(submission.number())).firstReceivedNanos());
            Pending next = session.get(submission.number() + 1);
            if (next != null) {
                heads.addLast(next.submission());
            }
        }
        return selected;
    }

    /** Returns the {@linkplain Submission#withoutEntries refusals} of the overdue submissions that are next in their sessions. */
    List<Submission> selectOverdueRefusals() {
        long nowNanos = clock.getNanos();
        return sessions.values().stream()
                .filter(this::isReady)
                .map(session -> session.firstEntry().getValue())
                .filter(pending -> nowNanos - pending.firstReceivedNanos() > OVERDUE_NANOS)
                .map(pending -> pending.submission().withoutEntries())
                .toList();
    }

    /** Answers the submissions that are now applied, and forgets the abandoned ones. */
    void completeSubmissions() {
        long expiredMillis = clock.getMonotonicMillis() - EXPIRY_MILLIS;
        for (NavigableMap<Long, Pending> session : sessions.values()) {
            session.values().removeIf(pending -> {
                Submission submission = pending.submission();
                List<EntryOutcome> outcomes = state.getSessions().getOutcomes(submission);
                if (outcomes != null) {
                    pending.result()
                            .complete(new SubmissionResponse(
                                    outcomes, state.getHistory().getEpochId()));
                }
                return submission.number() < state.getSessions().getNextNumber(submission)
                        || pending.receivedMillis() < expiredMillis;
            });
        }
        sessions.values().removeIf(Map::isEmpty);
    }

    private boolean isReady(NavigableMap<Long, Pending> session) {
        Submission first = session.firstEntry().getValue().submission();
        return first.number() == state.getSessions().getNextNumber(first);
    }
}
