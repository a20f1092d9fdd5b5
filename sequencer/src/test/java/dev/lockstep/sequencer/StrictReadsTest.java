package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StrictReadsTest {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(7);

    private final Simulation simulation = new Simulation(1);
    private final List<CompletableFuture<StrictTimestamp>> quorumReads = new ArrayList<>();
    private StrictReads reads;

    @BeforeEach
    void startClient() {
        simulation.addNode(
                new Address("client", 0),
                environment -> reads = new StrictReads(environment, this::startQuorumRead, () -> BATCH_INTERVAL));
    }

    @Test
    void neverDelaysASingleCaller() {
        for (int timestamp = 1; timestamp <= 3; timestamp++) {
            CompletableFuture<StrictTimestamp> read = reads.readTimestamp();
            completeQuorumRead(timestamp);

            assertThat(read).isCompletedWithValue(new StrictTimestamp(timestamp, 0));
        }
    }

    @Test
    void servesConcurrentCallersFromOneLaterQuorumReadAfterTheBatchInterval() {
        reads.readTimestamp();
        CompletableFuture<StrictTimestamp> duringQuorumRead = reads.readTimestamp();
        completeQuorumRead(1);
        CompletableFuture<StrictTimestamp> duringInterval = reads.readTimestamp();
        assertThat(quorumReads).hasSize(1);

        simulation.runFor(BATCH_INTERVAL.plusMillis(1));
        completeQuorumRead(2);

        assertThat(quorumReads).hasSize(2);
        assertThat(duringQuorumRead).isCompletedWithValue(new StrictTimestamp(2, 0));
        assertThat(duringInterval).isCompletedWithValue(new StrictTimestamp(2, 0));
    }

    private CompletableFuture<StrictTimestamp> startQuorumRead() {
        quorumReads.add(new CompletableFuture<>());
        return quorumReads.getLast();
    }

    private void completeQuorumRead(long timestamp) {
        quorumReads.getLast().complete(new StrictTimestamp(timestamp, 0));
    }
}
