package dev.lockstep.simulation.inputlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.cluster.NodeProcess;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stands in for a worker: it reads every record in order, with its input, and reports its progress. */
final class LogConsumer {
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(150);

    private final Environment environment;
    private final SequencerClient client;
    private final InputLogOracle oracle;
    private long timestamp;
    private boolean isBusy;

    LogConsumer(NodeProcess process, InputLogOracle oracle) {
        this.environment = process.messenger().getEnvironment();
        this.client = process.createSequencerClient();
        this.oracle = oracle;
        client.followRecords(this::handlePushedRecord);
        environment
                .getScheduler()
                .scheduleRepeating(
                        FETCH_INTERVAL,
                        () -> runExclusively(
                                () -> client.fetchRecords(timestamp, 100).thenCompose(this::consumeRecords)));
    }

    private void handlePushedRecord(TimestampRecord record) {
        oracle.observeRecord(record);
        if (record.previousTimestamp() == timestamp) {
            runExclusively(() -> consumeRecords(List.of(record)));
        }
    }

    private void runExclusively(Supplier<CompletableFuture<Void>> operation) {
        if (isBusy) {
            return;
        }
        isBusy = true;
        environment.whenComplete(operation.get(), _ -> isBusy = false, failure -> {
            isBusy = false;
            ErrorCode code = LockstepException.from(failure).getCode();
            // What another consumer has verified may be garbage; a worker would restore a checkpoint.
            timestamp = Math.max(timestamp, oracle.getConsumedTimestamp());
            if (!code.isRetryable() && code != ErrorCode.TIMESTAMP_COMPACTED) {
                environment.halt(failure);
            }
        });
    }

    private CompletableFuture<Void> consumeRecords(List<TimestampRecord> records) {
        records.forEach(oracle::observeRecord);
        if (records.isEmpty()) {
            return completedFuture(null);
        }
        Invariant.RECORD_AGREEMENT.check(
                records.getFirst().previousTimestamp() == timestamp,
                "record=%s does not follow timestamp=%d",
                records.getFirst(),
                timestamp);
        CompletableFuture<?>[] reads = records.stream()
                .flatMap(record -> record.entries().stream())
                .flatMap(entry -> entry.chunks().stream())
                .map(slice -> client.getLogClient()
                        .read(slice, Lane.LIVE)
                        .thenAccept(data -> oracle.observeRead(slice, data)))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(reads).thenRun(() -> {
            timestamp = records.getLast().timestamp();
            oracle.observeConsumption(timestamp);
            client.reportProgress(timestamp);
        });
    }
}
