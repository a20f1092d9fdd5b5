package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.SchemaChanger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpDefaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OUTAGE = Duration.ofHours(6);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, EnvironmentDecorator.NONE, EngineShape.createSingleGroup(simulation.getRandom()));

    @Test
    void keepsARowThatTookItsDefaultWhileTimestampsCaughtUp() {
        try (SimulatedCluster cluster = engine.getCluster()) {
            simulation.runFor(Duration.ofSeconds(1));
            simulation.runUntil(() -> engine.pickGateway().isServing(), TIMEOUT);
            Gateway gateway = engine.pickGateway();
            SchemaChanger.runStatements(simulation, gateway, gateway.getCachedCatalog(), List.of("""
                    CREATE TABLE postings (id bigint, booked_at timestamptz DEFAULT now())
                    WITH (retention = '1 hour', retention_column = booked_at)"""));
            simulation.runFor(Duration.ofSeconds(2));
            cluster.getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::kill);
            long restartMillis = simulation.getWallMillis() + OUTAGE.toMillis();
            for (SimulatedNode sequencer : cluster.getNodes(NodeRole.SEQUENCER)) {
                sequencer.jumpClock(OUTAGE);
                sequencer.start();
            }

            CatalogTable table = gateway.getCachedCatalog().getTable("postings");
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            new ChangeDraft(table.definition(), () -> new TargetTable(table.definition(), table.defaults()), builder)
                    .putValue(Role.VALUE, 0, 1L)
                    .appendInsert();
            long commitTimestamp =
                    simulation.runUntilComplete(gateway.beginTransaction().commit(builder.buildChunk()), TIMEOUT);
            simulation.runUntil(() -> gateway.getPublishedTimestamp() > restartMillis, TIMEOUT);

            assertThat(commitTimestamp).isGreaterThan(restartMillis - 2_000);
            Snapshot snapshot = simulation.runUntilComplete(gateway.acquireSnapshot(ReadOptions.STRICT), TIMEOUT);
            ReadRequest request = new ReadRequest(
                    table.id(), snapshot.timestamp(), Expressions.TRUE, List.of(0), ReadRequest.START, null, false);
            RowScan.Result result = simulation.runUntilComplete(
                    gateway.openScan(snapshot, request).fetchPages(), TIMEOUT);
            assertThat(result.pages().stream().mapToInt(ReadPage::rowCount).sum())
                    .as("the rows that remain after the catch-up")
                    .isOne();
        }
    }
}
