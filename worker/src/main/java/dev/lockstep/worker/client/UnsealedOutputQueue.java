package dev.lockstep.worker.client;

import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputBudget;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes on output, in order, once the sequencers have committed its seal. Output whose seal is refused or times out, or that
 * overflows the queue, is skipped; the receiver reads it from the history, as it does the deltas beyond the {@link OutputBudget}.
 */
final class UnsealedOutputQueue {
    private static final int MAX_REQUEST_COUNT = 32;
    private static final int MAX_WAITING_COUNT = 64;

    /** Compared by identity, so that a late response cannot release the same timestamp of another generation. */
    private static final class Entry {
        final CompletedTimestamp output;
        final OutputSeal seal;
        final long receivedNanos;

        Entry(CompletedTimestamp output, OutputSeal seal, long receivedNanos) {
            this.output = output;
            this.seal = seal;
            this.receivedNanos = receivedNanos;
        }
    }

    private final Environment environment;
    private final StageTimer sealTimer;
    private final Function<OutputSeal, CompletableFuture<Boolean>> sealer;
    private final Consumer<CompletedTimestamp> receiver;

    /** These are never evicted, so output advances however slow the seals are. */
    private final Queue<Entry> requested = new ArrayDeque<>();

    private final Queue<Entry> waiting = new ArrayDeque<>();
    private OutputBudget budget = new OutputBudget();

    UnsealedOutputQueue(
            Environment environment,
            Function<OutputSeal, CompletableFuture<Boolean>> sealer,
            Consumer<CompletedTimestamp> receiver) {
        this.environment = environment;
        this.sealTimer = LatencyStage.SEAL.createTimer(environment);
        this.sealer = sealer;
        this.receiver = receiver;
    }

    void addOutput(CompletedTimestamp output, OutputSeal seal) {
        if (waiting.size() == MAX_WAITING_COUNT) {
            budget.releaseOutput(waiting.remove().output);
        }
        waiting.add(new Entry(
                budget.reserveOutput(output), seal, environment.getClock().getNanos()));
        requestSeals();
    }

    void discardOutput() {
        requested.clear();
        waiting.clear();
        budget = new OutputBudget();
    }

    private void requestSeals() {
        while (!waiting.isEmpty() && requested.size() < MAX_REQUEST_COUNT) {
            Entry entry = waiting.remove();
            requested.add(entry);
            environment.whenComplete(
                    sealer.apply(entry.seal),
                    isSealed -> completeEntries(entry, isSealed),
                    _ -> completeEntries(entry, false));
        }
    }

    /** A seal covers all earlier output too, so a lost message delays it only until the next timestamp. */
    private void completeEntries(Entry last, boolean isSealed) {
        while (isSealed && requested.contains(last)) {
            Entry entry = requested.remove();
            sealTimer.recordSince(entry.receivedNanos);
            budget.releaseOutput(entry.output);
            receiver.accept(entry.output);
        }
        if (requested.remove(last)) {
            budget.releaseOutput(last.output);
        }
        requestSeals();
    }
}
