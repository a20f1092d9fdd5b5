package dev.lockstep.worker.client;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputQueue;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the output of a new generation, or of a replica that has restored, until the history has reproduced both the {@link OutputSeal} and the last
 * timestamp that this gateway published. After a mismatch it holds it until the cluster has discarded the old output.
 */
final class ReplayVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplayVerifier.class);
    private static final int MAX_HELD_COUNT = 64;

    private enum State {
        UNVERIFIED,
        VERIFYING,
        CONTRADICTED,
        VERIFIED
    }

    private final Environment environment;
    private final CoordinatorClient coordinator;
    private final LongFunction<CompletableFuture<OutputChecksum>> historyReader;
    private final UnsealedOutputQueue unsealed;
    private final OutputQueue held = new OutputQueue(MAX_HELD_COUNT);
    private State state = State.UNVERIFIED;
    private long generation;
    private long restoreVersion;
    private OutputSeal sealed = OutputSeal.NONE;
    private OutputSeal published = OutputSeal.NONE;

    /** {@code historyReader} returns the serving generation's checksum at a timestamp. */
    ReplayVerifier(
            Environment environment,
            CoordinatorClient coordinator,
            LongFunction<CompletableFuture<OutputChecksum>> historyReader,
            Consumer<CompletedTimestamp> receiver) {
        this.environment = environment;
        this.coordinator = coordinator;
        this.historyReader = historyReader;
        this.unsealed = new UnsealedOutputQueue(environment, coordinator::sealOutput, receiver);
    }

    /** Returns this gateway's frontier, for the coordinator to seal. */
    OutputSeal getPublishedSeal() {
        return published;
    }

    void updateTopology(long servingGeneration, OutputSeal seal) {
        boolean isDiscarded = seal.discardedTimestamp() != sealed.discardedTimestamp();
        if (isDiscarded) {
            published = OutputSeal.NONE;
        }
        if (isDiscarded || servingGeneration != generation) {
            state = State.UNVERIFIED;
            held.clear();
            unsealed.discardOutput();
        }
        generation = servingGeneration;
        sealed = seal;
    }

    /** Accepts the serving generation's next output. Output that precedes an unverified seal is skipped. */
    void acceptOutput(CompletedTimestamp output) {
        if (state == State.VERIFIED && output.restoreVersion() > restoreVersion) {
            restoreVersion = output.restoreVersion();
            state = continuesPublished(output) ? State.VERIFIED : State.UNVERIFIED;
        }
        if (state == State.VERIFIED) {
            publishOutput(output);
        } else if (state == State.CONTRADICTED) {
            held.clear();
        } else if (output.timestamp() >= sealed.timestamp()) {
            held.addOutput(output);
            if (state == State.UNVERIFIED) {
                restoreVersion = output.restoreVersion();
                verifyGeneration();
            }
        }
    }

    private boolean continuesPublished(CompletedTimestamp output) {
        return output.previousTimestamp() == published.timestamp()
                && output.previousChecksum().equals(published.checksum());
    }

    private void verifyGeneration() {
        state = State.VERIFYING;
        long verifiedGeneration = generation;
        long discardedTimestamp = sealed.discardedTimestamp();
        CompletableFuture<List<Boolean>> mismatches = coordinator.getSeal().thenCompose(this::compareWithHistory);
        Consumer<State> transition = next -> {
            if (generation == verifiedGeneration && sealed.discardedTimestamp() == discardedTimestamp) {
                enterState(next);
            }
        };
        environment.whenComplete(
                mismatches,
                results -> transition.accept(results.contains(true) ? State.CONTRADICTED : State.VERIFIED),
                _ -> transition.accept(State.UNVERIFIED));
    }

    private CompletableFuture<List<Boolean>> compareWithHistory(OutputSeal durable) {
        return Futures.collectAll(Stream.of(sealed, durable, published)
                .distinct()
                .filter(seal -> seal.checksum().isKnown())
                .map(seal -> historyReader.apply(seal.timestamp()).thenApply(seal.checksum()::contradicts))
                .toList());
    }

    private void enterState(State next) {
        state = next;
        if (state == State.CONTRADICTED) {
            LOGGER.error(
                    "The output of generation={} contradicts {} or {}; all feeds must take a new snapshot",
                    generation,
                    sealed,
                    published);
            environment
                    .getMetrics()
                    .counter("lockstep.worker.replay.mismatches")
                    .increment();
            reportMismatch();
        }
        while (state == State.VERIFIED && !held.isEmpty()) {
            publishOutput(held.removeFirst());
        }
    }

    private void reportMismatch() {
        if (state == State.CONTRADICTED) {
            environment.whenComplete(
                    coordinator.discardOutput(sealed.discardedTimestamp()), _ -> {}, _ -> reportMismatch());
        }
    }

    private void publishOutput(CompletedTimestamp output) {
        if (output.checksum().isKnown()) {
            published = new OutputSeal(generation, output.timestamp(), output.checksum(), sealed.discardedTimestamp());
        }
        // An unknown checksum must not replace a known one, so timestamp 0 only confirms the generation.
        unsealed.addOutput(
                output,
                output.checksum().isKnown()
                        ? published
                        : new OutputSeal(generation, 0, OutputChecksum.UNKNOWN, sealed.discardedTimestamp()));
    }
}
