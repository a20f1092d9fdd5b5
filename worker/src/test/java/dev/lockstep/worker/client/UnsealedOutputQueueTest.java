package dev.lockstep.worker.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.topology.OutputSeal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnsealedOutputQueueTest {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final int OUTPUT_COUNT = 90;

    private final Simulation simulation = new Simulation(1);
    private final List<CompletedTimestamp> received = new ArrayList<>();
    private final ViewDelta mebibyteDelta = new ViewDelta(7, 1, 0, new byte[1 << 20]);
    private final ViewDelta writeOutcomes = new ViewDelta(WriteOutcome.VIEW_ID, 1, 0, new byte[1]);
    private CompletableFuture<Boolean> seal = new CompletableFuture<>();
    private UnsealedOutputQueue queue;
    private long timestamp;

    @BeforeEach
    void createQueue() {
        simulation.addNode(
                new Address("gateway", 1),
                environment -> queue = new UnsealedOutputQueue(environment, _ -> seal, received::add));
    }

    @Test
    void keepsEveryTimestampButOnlyAShareOfTheHeapWhileSealsAreDelayed() {
        addOutputs(OUTPUT_COUNT);
        completeSeals(true);

        assertThat(received.stream().mapToLong(CompletedTimestamp::getSizeBytes).sum())
                .isLessThan(HEAP_BYTES / 8);
        assertThat(received).hasSize(OUTPUT_COUNT).allSatisfy(output -> {
            assertThat(output.deltas()).contains(writeOutcomes);
            assertThat(output.selectionVersion()).isEqualTo(output.deltas().size() > 1 ? 1 : 0);
        });
    }

    @Test
    void releasesTheBudgetOfSealedRefusedSkippedAndDiscardedOutput() {
        for (Runnable removal :
                List.<Runnable>of(() -> completeSeals(true), () -> completeSeals(false), queue::discardOutput)) {
            addOutputs(2 * OUTPUT_COUNT);
            removal.run();

            addOutputs(1);
            completeSeals(true);

            assertThat(received.getLast().timestamp()).isEqualTo(timestamp);
            assertThat(received.getLast().selectionVersion()).isEqualTo(1);
        }
    }

    /** Each output reports 1/32 of the heap, but all share one array. */
    private void addOutputs(int outputCount) {
        List<ViewDelta> deltas = new ArrayList<>(Collections.nCopies((int) (HEAP_BYTES >> 25), mebibyteDelta));
        deltas.add(writeOutcomes);
        for (int index = 0; index < outputCount; index++) {
            timestamp++;
            queue.addOutput(
                    new CompletedTimestamp(
                            timestamp, timestamp - 1, 1, 1, OutputChecksum.UNKNOWN, 1, deltas, List.of()),
                    OutputSeal.NONE);
        }
    }

    private void completeSeals(boolean isSealed) {
        seal.complete(isSealed);
        simulation.runFor(Duration.ofSeconds(1));
        seal = new CompletableFuture<>();
    }
}
