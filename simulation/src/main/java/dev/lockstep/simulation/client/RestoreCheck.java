package dev.lockstep.simulation.client;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Restores all disks from a copy, and checks that exactly the positions of the discarded history are refused. */
record RestoreCheck(EngineCluster engine, LedgerSubscriber subscriber) {
    private static final int MAX_LONG_OUTAGE_MILLIS = 200_000;

    /** Runs the check, on a healthy cluster whose producers are running. */
    void checkRestore(Supplier<BooleanSupplier> progress, Supplier<List<ProducerInstance>> producers) {
        Simulation simulation = engine.getCluster().getSimulation();
        List<SimulatedNode> nodes = engine.getCluster().getNodes();
        Cursor keptCursor = subscriber.cursors.getLast();
        List<SimulatedDisk.Snapshot> copies =
                nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
        // A timestamp that is being committed may be part of the copy.
        long maxKeptTimestamp = 2 + Math.max(simulation.getWallMillis(), keptCursor.timestamp());
        if (simulation.getRandom().nextBoolean()) {
            nodes.forEach(SimulatedNode::kill);
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(5_000)));
            nodes.forEach(SimulatedNode::start);
        }
        simulation.runFor(Duration.ofSeconds(1));
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "progress after the copy", progress.get());
        nodes.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofMillis(simulation
                .getRandom()
                .nextInt(100, simulation.getRandom().nextBoolean() ? 2_000 : MAX_LONG_OUTAGE_MILLIS)));
        List<Cursor> lostCursors = subscriber.cursors.stream()
                .filter(cursor -> cursor.timestamp() > maxKeptTimestamp)
                .toList();
        List<ProducerInstance> lostProducers = producers.get().stream()
                .filter(producer -> producer.history.getHighestTimestamp() > maxKeptTimestamp)
                .toList();
        long restoreMillis = simulation.getWallMillis();
        IntStream.range(0, nodes.size())
                .forEach(index -> nodes.get(index).getDisk().rollBack(copies.get(index)));
        nodes.forEach(SimulatedNode::start);

        Gateway gateway = engine.pickGateway();
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the restored cluster",
                () -> gateway.getPublishedTimestamp() > restoreMillis);
        checkOutcome("cursor", keptCursor, null, () -> resumeFeed(gateway, keptCursor));
        checkReads(gateway, keptCursor, null);
        for (Cursor cursor : lostCursors) {
            checkOutcome("cursor", cursor, ErrorCode.CURSOR_EXPIRED, () -> resumeFeed(gateway, cursor));
            checkReads(gateway, cursor, ErrorCode.HISTORY_MISMATCH);
        }
        Scenario.waitUntil(
                simulation,
                Invariant.SINGLE_HISTORY,
                "the refusal of the feed",
                () -> subscriber.getEnd() != null && subscriber.getEnd().getCode() == ErrorCode.CURSOR_EXPIRED);
        lostProducers.forEach(producer -> Invariant.SINGLE_HISTORY.check(
                producer.history.getHighestTimestamp() < restoreMillis, "%s continued after the restore", producer));
    }

    /** Repeats request until it has a final outcome, which must be expectedCode, or success if that is null. */
    private void checkOutcome(
            String parameterName,
            Cursor cursor,
            @Nullable ErrorCode expectedCode,
            Supplier<CompletableFuture<?>> request) {
        Simulation simulation = engine.getCluster().getSimulation();
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "an answer for " + parameterName, () -> {
            Optional<LockstepException> failure = simulation.runUntilComplete(
                    request.get()
                            .handle((_, cause) -> Optional.ofNullable(cause).map(LockstepException::from)),
                    Duration.ofMinutes(1));
            ErrorCode code = failure.map(LockstepException::getCode).orElse(null);
            boolean isFinal = code == null || !code.isRetryable();
            Invariant.SINGLE_HISTORY.check(
                    !isFinal || code == expectedCode,
                    "%s=%s got %s instead of %s",
                    parameterName,
                    cursor,
                    failure,
                    expectedCode);
            return isFinal;
        });
    }

    /** Passes cursor as min_timestamp, both whole and as a bare timestamp. */
    private void checkReads(Gateway gateway, Cursor cursor, @Nullable ErrorCode expectedCode) {
        for (String text : List.of(cursor.toString(), Long.toString(cursor.timestamp()))) {
            checkOutcome(
                    "min_timestamp",
                    cursor,
                    expectedCode,
                    () -> gateway.acquireSnapshot(ReadOptions.STRICT.withRequestedMinTimestamp(text)));
        }
    }

    private static CompletableFuture<?> resumeFeed(Gateway gateway, Cursor cursor) {
        CompletableFuture<Message> firstMessage = new CompletableFuture<>();
        firstMessage.thenRun(LedgerSubscriber.openFeed(gateway, cursor, firstMessage::complete)::close);
        return firstMessage.thenAccept(message -> {
            if (message instanceof Message.Failure failure) {
                throw failure.toException();
            }
        });
    }
}
