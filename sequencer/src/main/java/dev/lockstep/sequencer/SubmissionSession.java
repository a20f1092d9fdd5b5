package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.LeaderChannel.Policy;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.transport.Environment;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Numbers one process's submissions, so that the sequencers apply them in order and at most once despite resends. */
final class SubmissionSession {
    private static final int MAX_PENDING_COUNT = 4_096;
    private static final long MAX_WAIT_MILLIS = 10_000;

    private final Environment environment;
    private final LeaderChannel channel;
    private final long sessionId;
    private final NavigableMap<Long, Long> startMillisByNumber = new TreeMap<>();
    private long lastNumber;

    SubmissionSession(Environment environment, LeaderChannel channel) {
        this.environment = environment;
        this.channel = channel;
        this.sessionId = environment.getRandom().nextLong();
    }

    boolean isAccepting() {
        return startMillisByNumber.size() < MAX_PENDING_COUNT && getLongestWaitMillis() < MAX_WAIT_MILLIS;
    }

    CompletableFuture<SequencerProtocol.SubmissionResponse> submit(List<InputEntry> entries, long catalogVersion) {
        if (!isAccepting()) {
            return failedFuture(new LockstepException(
                    ErrorCode.OVERLOADED,
                    "pendingSubmissionCount=%d have waited up to waitMillis=%d for a timestamp; retry later"
                            .formatted(startMillisByNumber.size(), getLongestWaitMillis())));
        }
        long number = ++lastNumber;
        startMillisByNumber.put(number, environment.getClock().getMonotonicMillis());
        Supplier<Submission> request =
                () -> new Submission(sessionId, number, getFirstPendingNumber(), catalogVersion, entries);
        return channel.call(SequencerProtocol.SUBMIT, request, Policy.WRITE)
                .whenComplete((_, _) -> startMillisByNumber.remove(number))
                .thenApply(response -> {
                    if (response.outcomes().isEmpty() && !entries.isEmpty()) {
                        throw new LockstepException(
                                ErrorCode.OVERLOADED,
                                "the transaction was not applied, because the timestamps must first catch up with the clock after an outage; retry later");
                    }
                    return response;
                });
    }

    private long getFirstPendingNumber() {
        return startMillisByNumber.isEmpty() ? lastNumber + 1 : startMillisByNumber.firstKey();
    }

    private long getLongestWaitMillis() {
        return startMillisByNumber.isEmpty()
                ? 0
                : environment.getClock().getMonotonicMillis()
                        - startMillisByNumber.firstEntry().getValue();
    }
}
