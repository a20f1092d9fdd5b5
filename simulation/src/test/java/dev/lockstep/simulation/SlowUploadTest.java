package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, EnvironmentDecorator.NONE, EngineShape.createWithShortRetention(simulation.getRandom()));

    @Test
    void refusesAnUploadOfMoreThanTenMinutesAsPastALimit() {
        try (SimulatedCluster _ = engine.getCluster()) {
            simulation.runFor(Duration.ofSeconds(1));
            Gateway gateway = engine.pickGateway();
            simulation.runUntil(gateway::isServing, TIMEOUT);
            TransactionWriter writer = gateway.beginTransaction();
            ChangeSegment chunk = new ChangeSegmentBuilder().buildChunk();
            simulation.runUntilComplete(writer.appendChunk(chunk), TIMEOUT);
            simulation.runFor(Duration.ofSeconds(601));

            CompletableFuture<ErrorCode> outcome = writer.commit(chunk)
                    .handle((_, failure) -> LockstepException.from(failure).getCode());

            assertThat(simulation.runUntilComplete(outcome, TIMEOUT)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        }
    }
}
