package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchEnd;
import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchRequest;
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
    private Duration writeDuration = Duration.ofMillis(1);
    private int writeCount;

    @BeforeEach
    void startScheduler() {
        simulation.addNode(
                new Address("gateway", 0),
                environment -> scheduler =
                        new BatchScheduler(environment, () -> Duration.ofMillis(7), this::writeBatch, ends::add));
        runForMillis(1);
    }

    @Test
    void holdsAStreamsInputUntilItIsRequestedOrTheRequestIsOverdue() {
        streamForMillis(3);
        assertThat(ends).containsExactly(new BatchEnd(false, true));

        scheduler.handleRequest(new BatchRequest(40));
        streamForMillis(38);
        assertThat(writeCount).isEqualTo(2);
        assertThat(ends.getLast()).isEqualTo(new BatchEnd(true, true));

        streamForMillis(12);
        assertThat(writeCount).isEqualTo(4);
    }

    @Test
    void expectsNoRequestAfterAnEmptyBatch() {
        scheduler.handleRequest(new BatchRequest(40));
        runForMillis(1);
        assertThat(ends).containsExactly(new BatchEnd(true, false));

        streamForMillis(1);
        assertThat(writeCount).isEqualTo(1);
    }

    @Test
    void expectsNoRequestWhileWritesAreSlow() {
        writeDuration = Duration.ofMillis(9);
        streamForMillis(300);
        ends.clear();
        writeCount = 0;

        streamForMillis(100);

        assertThat(ends).isEmpty();
        assertThat(writeCount).isGreaterThan(12);
    }

    @Test
    void closesAGroupCommitOnceAllClientsHaveSentOrAfterTwoCommitDurations() {
        scheduler.recordAcknowledgment(2, Duration.ofMillis(3).toNanos());
        scheduler.recordAcknowledgment(2, Duration.ofMillis(3).toNanos());
        scheduler.addSegment(true);
        runForMillis(2);
        assertThat(writeCount).isZero();
        scheduler.addSegment(true);
        runForMillis(1);
        assertThat(writeCount).isEqualTo(1);

        scheduler.addSegment(true);
        runForMillis(8);
        assertThat(writeCount).isEqualTo(2);
    }

    private CompletableFuture<?> writeBatch() {
        writeCount++;
        CompletableFuture<Void> written = new CompletableFuture<>();
        simulation.schedule(writeDuration, () -> written.complete(null));
        return written;
    }

    private void streamForMillis(int millis) {
        for (int index = 0; index < millis; index++) {
            scheduler.addSegment(false);
            runForMillis(1);
        }
    }

    private void runForMillis(int millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }
}
