package dev.lockstep.worker.coordinator;

import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Commits each timestamp's checksum before a gateway publishes it, so that a replay can be compared with it whichever nodes are
 * lost. The seal has a register of its own, because a change of the topology reaches all workers. Concurrent requests share a commit.
 */
final class OutputSealer {
    private final Environment environment;
    private final SequencerNode sequencer;
    private final BooleanSupplier topologyLoader;
    private final Supplier<Topology> topology;
    private final List<OutputSeal> offeredSeals = new ArrayList<>();
    private CompletableFuture<Void> nextCommit = new CompletableFuture<>();
    private CompletableFuture<Void> currentCommit = CompletableFuture.completedFuture(null);
    private OutputSeal committingSeal = OutputSeal.NONE;
    private boolean isCommitting;

    /** {@code topologyLoader} updates {@code topology}, and returns whether this sequencer leads. */
    OutputSealer(
            Environment environment,
            SequencerNode sequencer,
            BooleanSupplier topologyLoader,
            Supplier<Topology> topology) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.topologyLoader = topologyLoader;
        this.topology = topology;
    }

    CompletableFuture<CoordinatorClient.SealResult> handleSeal(OutputSeal seal) {
        // The seal of output with an unknown checksum has no timestamp.
        long timestamp = seal.timestamp() == 0 ? sequencer.getLatestTimestamp() : seal.timestamp();
        return sealOutput(seal)
                .thenCompose(isSealed -> sequencer.awaitArchive(timestamp).thenApply(_ -> isSealed))
                .thenApply(isSealed -> new CoordinatorClient.SealResult(isSealed, sequencer.getEpochId()));
    }

    /** The commit keeps a deposed leader from answering with an old seal. */
    CompletableFuture<OutputSeal> readSeal() {
        return offerSeal(OutputSeal.NONE).thenApply(_ -> getDurableSeal());
    }

    private CompletableFuture<Boolean> sealOutput(OutputSeal seal) {
        if (!isCurrent(seal) || isSealed(seal)) {
            return CompletableFuture.completedFuture(isSealed(seal));
        }
        boolean isInProgress = isCommitting && committingSeal.equals(seal);
        return (isInProgress ? currentCommit : offerSeal(seal)).thenApply(_ -> isSealed(seal));
    }

    private boolean isCurrent(OutputSeal seal) {
        return topology.get().isServing(seal.generation())
                && topology.get().getSeal().discardedTimestamp() == seal.discardedTimestamp();
    }

    /** A generation that has been replaced meanwhile must not publish, since its successor may have read an earlier seal. */
    private boolean isSealed(OutputSeal seal) {
        return isCurrent(seal) && seal.timestamp() <= getDurableSeal().timestamp();
    }

    private OutputSeal getDurableSeal() {
        byte[] stored = sequencer.getOutputSeal(topology.get().pool());
        return topology.get().getSeal().advanceTo(OutputSeal.decode(stored));
    }

    /** The result never completes if the commit fails, so that the caller turns to the next leader. */
    private CompletableFuture<Void> offerSeal(OutputSeal seal) {
        CompletableFuture<Void> commit = nextCommit;
        offeredSeals.add(seal);
        commitOfferedSeals();
        return commit;
    }

    private void commitOfferedSeals() {
        if (isCommitting || offeredSeals.isEmpty()) {
            return;
        }
        committingSeal = getDurableSeal();
        for (OutputSeal seal : offeredSeals) {
            committingSeal = isCurrent(seal) ? committingSeal.advanceTo(seal) : committingSeal;
        }
        offeredSeals.clear();
        currentCommit = nextCommit;
        nextCommit = new CompletableFuture<>();
        isCommitting = true;
        environment.whenComplete(
                sequencer.commitOutputSeal(topology.get().pool(), committingSeal.timestamp(), committingSeal.encode()),
                _ -> finishCommit(true),
                _ -> finishCommit(false));
    }

    private void finishCommit(boolean isCommitted) {
        if (topologyLoader.getAsBoolean() && isCommitted) {
            currentCommit.complete(null);
        }
        isCommitting = false;
        commitOfferedSeals();
    }
}
