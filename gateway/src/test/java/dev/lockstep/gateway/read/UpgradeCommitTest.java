package dev.lockstep.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.CatalogCommit;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A catalog change that arrives while the upgrade of the views is being planned. */
final class UpgradeCommitTest {
    private static final List<Address> SEEDS = List.of(new Address("sequencer", 1));
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Simulation simulation = new Simulation(1);
    private final Catalog next = Catalog.EMPTY.buildNextVersion().build();
    private final CompletableFuture<Catalog> planned = new CompletableFuture<>();
    private CatalogCache catalogs;

    @BeforeEach
    void startCluster() {
        simulation.addNode(
                SEEDS.getFirst(),
                environment -> new SequencerNode(
                        new Messenger(environment),
                        SequencerConfiguration.createDefault(SEEDS).withLogCopyCount(1),
                        new NodeDescriptor("sequencer", NodeRole.SEQUENCER, "", "")));
        simulation.addNode(
                new Address("log", 1),
                environment -> new LogService(
                        new Messenger(environment), SEEDS, new NodeDescriptor("log", NodeRole.LOG, "", "")));
        simulation.addNode(
                new Address("gateway", 1),
                environment -> catalogs =
                        new CatalogCache(environment, new SequencerClient(new Messenger(environment), SEEDS), _ -> {}));
        simulation.runFor(Duration.ofSeconds(3));
    }

    @Test
    void commitsTheUpgradeFirst() {
        CompletableFuture<Long> upgrade = catalogs.commitUpgrade(planned);
        CompletableFuture<Long> change = catalogs.commitCatalog(new CatalogCommit(next), null);
        simulation.runFor(Duration.ofSeconds(2));

        planned.complete(next);

        assertThat(simulation.runUntilComplete(upgrade, TIMEOUT)).isPositive();
        assertThatThrownBy(() -> simulation.runUntilComplete(change, TIMEOUT))
                .satisfies(failure ->
                        assertThat(LockstepException.from(failure).getCode()).isEqualTo(ErrorCode.CATALOG_CONFLICT));
    }

    @Test
    void commitsTheChangeIfThePlanningFails() {
        var _ = catalogs.commitUpgrade(planned);
        CompletableFuture<Long> change = catalogs.commitCatalog(new CatalogCommit(next), null);

        planned.completeExceptionally(new IllegalStateException("planning failed"));

        assertThat(simulation.runUntilComplete(change, TIMEOUT)).isPositive();
    }
}
