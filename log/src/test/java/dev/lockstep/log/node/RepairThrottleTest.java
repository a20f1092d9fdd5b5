package dev.lockstep.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RepairThrottleTest {
    private final Simulation simulation = new Simulation(1);
    private RepairThrottle throttle;

    @Test
    void limitsAllSendersTogetherOnlyWhileInputArrives() {
        simulation.addNode(new Address("log", 0), environment -> throttle = new RepairThrottle(environment));
        simulation.runFor(Duration.ofMillis(1));
        throttle.recordInput();
        CompletableFuture<Void> first = throttle.chargeBytes(4_800_000);
        CompletableFuture<Void> second = throttle.chargeBytes(4_800_000);

        simulation.runFor(Duration.ofMillis(150));
        assertThat(first).isDone();
        assertThat(second).isNotDone();

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(second).isDone();
        assertThat(throttle.chargeBytes(4_800_000)).isDone();
    }
}
