package dev.lockstep.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogLeaseTest {
    private static final Duration TWO_THIRDS =
            CatalogLease.DURATION.multipliedBy(2).dividedBy(3);

    private final Simulation simulation = new Simulation(1);
    private final List<CompletableFuture<Void>> quorumReads = new ArrayList<>();
    private CatalogLease lease;

    @BeforeEach
    void startGateway() {
        simulation.addNode(
                new Address("gateway", 0), environment -> lease = new CatalogLease(environment, this::startQuorumRead));
        assertThat(lease.acquireLease()).isNotDone();
    }

    @Test
    void renewsOnceWithoutDelayingWrites() {
        quorumReads.getLast().complete(null);
        simulation.runFor(TWO_THIRDS);

        assertThat(lease.acquireLease()).isCompleted();
        assertThat(lease.acquireLease()).isCompleted();
        assertThat(quorumReads).hasSize(2);

        quorumReads.getLast().complete(null);
        simulation.runFor(TWO_THIRDS);
        assertThat(lease.acquireLease()).isCompleted();
    }

    @Test
    void expiresBeforeDdlIsAcknowledgedThatASlowQuorumReadHasMissed() {
        lease.recordRestriction();
        simulation.runFor(TWO_THIRDS);
        quorumReads.getLast().complete(null);
        assertThat(lease.awaitStaleLeases()).isNotDone();

        simulation.runFor(TWO_THIRDS);

        assertThat(lease.awaitStaleLeases()).isCompleted();
        assertThat(lease.acquireLease()).isNotDone();
    }

    private CompletableFuture<Void> startQuorumRead() {
        quorumReads.add(new CompletableFuture<>());
        return quorumReads.getLast();
    }
}
