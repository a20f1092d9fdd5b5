package dev.lockstep.worker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
    private static final int STEP_COUNT = 80;

    private final Simulation simulation = new Simulation(1);
    private final List<Long> readyTimestamps = new ArrayList<>();
    private final ProgressReporter reporter = createReporter();
    private long leadMillis;
    private long inputMillis;

    @Test
    void requestsTheNextInputToArriveAsTheStepEnds() {
        long earlinessMillis = runSteps(100, 30);

        assertThat(earlinessMillis).isBetween(-2L, 2L);
        assertThat(readyTimestamps)
                .isEqualTo(LongStream.rangeClosed(1, STEP_COUNT).boxed().toList());
    }

    @Test
    void reportsNoEarlierThanTheFirstExchange() {
        assertThat(runSteps(10, 30)).isEqualTo(-20);
    }

    /** Returns by how much the input preceded the end of the last step; {@code remainingMillis} follow an exchange. */
    private long runSteps(long remainingMillis, long inputLeadMillis) {
        leadMillis = inputLeadMillis;
        long endMillis = 0;
        for (long timestamp = 1; timestamp <= STEP_COUNT; timestamp++) {
            inputMillis = 0;
            reporter.handleFirstExchange(timestamp);
            simulation.runFor(Duration.ofMillis(remainingMillis));
            reporter.handleStepEnd(timestamp);
            endMillis = simulation.getWallMillis();
            simulation.runUntil(() -> inputMillis > 0, Duration.ofSeconds(1));
        }
        return endMillis - inputMillis;
    }

    private ProgressReporter createReporter() {
        CompletableFuture<ProgressReporter> created = new CompletableFuture<>();
        simulation.addNode(
                new Address("worker", 1),
                environment -> created.complete(new ProgressReporter(environment, this::deliverInput)));
        return simulation.runUntilComplete(created, Duration.ofSeconds(1));
    }

    private void deliverInput(long completedTimestamp, long readyTimestamp) {
        assertThat(completedTimestamp).isBetween(readyTimestamp - 1, readyTimestamp);
        readyTimestamps.add(readyTimestamp);
        simulation.schedule(Duration.ofMillis(leadMillis), () -> {
            inputMillis = simulation.getWallMillis();
            reporter.handleInput(readyTimestamp + 1, readyTimestamp);
        });
    }
}
