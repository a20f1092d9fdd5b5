package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.protocol.BatchEnd;
import dev.lockstep.sequencer.protocol.BatchEnd.Kind;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchSchedulerTest {
    private final Simulation simulation = new Simulation(1);
    private final List<BatchEnd> ends = new ArrayList<>();
    private BatchScheduler scheduler;

    @BeforeEach
    void startGateway() {
        simulation.addNode(
                new Address("gateway", 0),
                environment -> scheduler = new BatchScheduler(
                        environment,
                        () -> Duration.ofMillis(20),
                        () -> CompletableFuture.completedFuture(null),
                        ends::add));
        runForMillis(1);
    }

    @Test
    void holdsAStreamsInputUntilTheLeaderRequestsIt() {
        addSegments(1, false);
        addSegments(2, false);
        addSegments(1, true);
        runForMillis(30);
        assertThat(ends).containsExactly(new BatchEnd(0, Kind.STREAM));

        scheduler.handleRequest(7);
        scheduler.handleRequest(8);
        runForMillis(1);
        addSegments(1, false);

        assertThat(ends)
                .hasSize(4)
                .endsWith(new BatchEnd(7, Kind.STREAM), new BatchEnd(8, Kind.EMPTY), new BatchEnd(8, Kind.STREAM));
    }

    @Test
    void closesABatchWhoseRequestIsLost() {
        addSegments(1, false);
        addSegments(1, false);
        runForMillis(40);

        assertThat(ends).hasSize(2);
    }

    @Test
    void neverDelaysOneClientAfterASingleCommitOfAnother() {
        scheduler.recordAcknowledgment(1, 5_000_000);
        scheduler.recordAcknowledgment(2, 5_000_000);
        addSegments(1, true);

        assertThat(ends).containsExactly(new BatchEnd(0, Kind.SYNCHRONOUS));
    }

    @Test
    void closesAGroupCommitOnceAllClientsWaitOrAfterTwoCommitDurations() {
        scheduler.recordAcknowledgment(8, 5_000_000);
        scheduler.recordAcknowledgment(8, 5_000_000);
        addSegments(7, true);
        assertThat(ends).isEmpty();
        addSegments(1, true);
        assertThat(ends).hasSize(1);

        addSegments(7, true);
        runForMillis(8);
        assertThat(ends).hasSize(1);
        runForMillis(2);
        assertThat(ends).hasSize(2);
    }

    private void addSegments(int count, boolean isSynchronous) {
        for (int index = 0; index < count; index++) {
            scheduler.addSegment(isSynchronous);
        }
        runForMillis(1);
    }

    private void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }
}
