package dev.lockstep.worker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.StepTiming;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
    private final Simulation simulation = new Simulation(1);
    private final List<Progress> reports = new ArrayList<>();
    private final Environment environment = createEnvironment();
    private final ProgressReporter reporter = new ProgressReporter(environment, reports::add);

    @Test
    void excludesTheWaitForInputFromTheServiceTime() {
        startStep(1);
        simulation.runFor(Duration.ofMillis(10));
        reporter.handleStepEnd(1);
        simulation.runFor(Duration.ofMillis(30));
        startStep(2);

        assertThat(reports).hasSize(2).last().isEqualTo(new Progress(1, 2, new StepTiming(12_000, 0)));
    }

    @Test
    void reportsHowLongCompleteInputHasWaited() {
        startStep(1);
        simulation.runFor(Duration.ofMillis(3));
        reporter.handleInput(2, environment.getClock().getNanos());
        simulation.runFor(Duration.ofMillis(7));
        reporter.handleStepEnd(1);
        simulation.runFor(Duration.ofMillis(2));
        reporter.handleFirstExchange(2);

        assertThat(reports).hasSize(2).last().isEqualTo(new Progress(1, 2, new StepTiming(12_000, 7_000)));
    }

    @Test
    void reportsTheEndOnlyOfAStepThatIsShorterThanItsPredecessors() {
        for (long timestamp = 1; timestamp <= 6; timestamp++) {
            startStep(timestamp);
            simulation.runFor(Duration.ofMillis(timestamp < 6 ? 100 : 10));
            reporter.handleStepEnd(timestamp);
        }

        assertThat(reports).hasSize(7).last().isEqualTo(new Progress(6, 6, StepTiming.ZERO));
    }

    /** Delivers the input of timestamp, whose first exchange then ends after 2 ms. */
    private void startStep(long timestamp) {
        reporter.handleInput(timestamp, environment.getClock().getNanos());
        simulation.runFor(Duration.ofMillis(2));
        reporter.handleFirstExchange(timestamp);
    }

    private Environment createEnvironment() {
        CompletableFuture<Environment> created = new CompletableFuture<>();
        simulation.addNode(new Address("worker", 1), created::complete);
        return simulation.runUntilComplete(created, Duration.ofSeconds(1));
    }
}
