package dev.lockstep.gateway.read;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers the workers' outcomes of conditional transactions: from the live output, or from the feed history if this
 * gateway has skipped their timestamp. Confined to the event loop.
 */
public final class WriteOutcomes {
    /** A timestamp can be published before the sequencers' acknowledgment of its transactions arrives. */
    private static final int MAX_RECENT_COUNT = 64;

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Environment environment;
    private final WorkerClient workers;
    private final NavigableMap<Long, CompletableFuture<Map<Long, WriteOutcome>>> awaited = new TreeMap<>();
    private final NavigableMap<Long, CompletableFuture<Map<Long, WriteOutcome>>> recent = new TreeMap<>();
    private long publishedTimestamp;

    public WriteOutcomes(Environment environment, WorkerClient workers) {
        this.environment = environment;
        this.workers = workers;
    }

    /** Completes once {@code timestamp} is published, however long that takes, or fails with OUTCOME_UNKNOWN. */
    public CompletableFuture<WriteOutcome> fetchOutcome(long timestamp, long transactionId) {
        CompletableFuture<Map<Long, WriteOutcome>> outcomes = timestamp > publishedTimestamp
                ? awaited.computeIfAbsent(timestamp, _ -> new CompletableFuture<>())
                : recent.computeIfAbsent(timestamp, _ -> readHistory(timestamp, new CompletableFuture<>()));
        return outcomes.thenApply(byId -> {
            WriteOutcome outcome = byId.get(transactionId);
            if (outcome == null) {
                throw LockstepException.format(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the transaction was saved at timestamp=%d, but the workers no longer have its outcome",
                        timestamp);
            }
            return outcome;
        });
    }

    public void publishTimestamp(CompletedTimestamp completed) {
        publishedTimestamp = completed.timestamp();
        Map<Long, WriteOutcome> outcomes = WriteOutcome.decodeOutcomes(completed.deltas());
        if (!outcomes.isEmpty()) {
            recent.put(publishedTimestamp, CompletableFuture.completedFuture(outcomes));
        }
        while (recent.size() > MAX_RECENT_COUNT) {
            recent.pollFirstEntry();
        }
        while (!awaited.isEmpty() && awaited.firstKey() <= publishedTimestamp) {
            var waiter = requireNonNull(awaited.pollFirstEntry());
            if (waiter.getKey() == publishedTimestamp) {
                waiter.getValue().complete(outcomes);
            } else {
                readHistory(waiter.getKey(), waiter.getValue());
            }
        }
    }

    /** Returns {@code result}, which gets the outcomes of {@code timestamp}, or none if they have expired. */
    private CompletableFuture<Map<Long, WriteOutcome>> readHistory(
            long timestamp, CompletableFuture<Map<Long, WriteOutcome>> result) {
        environment.whenComplete(
                workers.readStoredHistory(ViewSelection.WRITE_OUTCOMES, timestamp - 1, 1),
                history -> result.complete(
                        WriteOutcome.decodeOutcomes(history.getFirst().deltas())),
                failure -> {
                    if (LockstepException.from(failure).getCode().isRetryable()) {
                        environment.getScheduler().schedule(RETRY_DELAY, () -> readHistory(timestamp, result));
                    } else {
                        result.complete(Map.of());
                    }
                });
        return result;
    }
}
