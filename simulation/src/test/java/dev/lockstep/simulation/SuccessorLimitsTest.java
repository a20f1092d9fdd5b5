package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.backup.Backup;
import dev.lockstep.backup.Restore;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a standby or a restored cluster should serve like its original. */
class SuccessorLimitsTest {
    private static final Map<List<Long>, Long> FIRST_ROWS = Map.of(List.of(1L, 300L), 1L);

    private final ScriptedEngine primary = new ScriptedEngine(1, "risk");
    private final SimulatedArchiveStore store = new SimulatedArchiveStore(primary.simulation);
    private final BackupTools tools = new BackupTools(primary.engine.getCluster(), store);

    @BeforeEach
    void createTable() {
        primary.simulation.allowBlockingTasks();
        primary.runStatement("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)");
        primary.writeRow("accounts", 1, 300);
    }

    @AfterEach
    void stopClusters() {
        primary.close();
    }

    @Test
    void servesPoolThatPrimaryAddsLater() {
        EngineCluster standby = startFollowingStandby();

        primary.runStatement(
                "CREATE MATERIALIZED VIEW total WITH (pool = 'risk') AS SELECT sum(balance) AS amount FROM accounts");
        primary.runWhilePaused("risk", () -> {
            primary.writeRow("accounts", 1, 400);
            primary.runSeconds(8);
            standby.getCluster().addNode(NodeRole.WORKER, "risk");
            primary.runSeconds(3);
        });
        primary.runSeconds(40);

        primary.gateway = standby.pickGateway();
        Snapshot snapshot = primary.waitFor(
                primary.gateway.acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))));
        assertThat(primary.readRows(snapshot, "total").keySet())
                .map(List::getFirst)
                .containsExactly(400L);
    }

    @Test
    @KnownBug(id = "R196", failure = "view \"total\" has no contents at timestamp")
    void servesPoolWhoseWorkersJoinAfterBackfillOfPrimary() {
        insertRows("accounts", 20_000, _ -> 0);
        EngineCluster standby = startFollowingStandby();
        primary.engine.getCluster().addNode(NodeRole.WORKER, "late");
        primary.runSeconds(10);
        primary.runStatement(
                "CREATE MATERIALIZED VIEW total WITH (pool = 'late') AS SELECT count(*) AS amount FROM accounts");
        primary.runSeconds(10);

        standby.getCluster().addNode(NodeRole.WORKER, "late");
        primary.runSeconds(30);

        primary.gateway = standby.pickGateway();
        Snapshot snapshot = primary.waitFor(
                primary.gateway.acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("late"))));
        assertThat(primary.readRows(snapshot, "total")).containsOnlyKeys(List.of(20_000L));
    }

    /** The standby rebuilds the view later than the primary: once a logged failure has overtaken its own, and another backfill runs. */
    @Test
    void followsPrimaryAfterLateRebuildOfViewThatFailedOnlyInStandby() {
        primary.engine.setMaxJoinPairs(20_000);
        primary.runStatement("CREATE TABLE cards (id bigint PRIMARY KEY, balance bigint)");
        for (String table : List.of("accounts", "cards")) {
            primary.runStatement("""
                    CREATE MATERIALIZED VIEW %1$s_pairs AS SELECT count(*)
                    FROM %1$s a JOIN %1$s b ON a.balance = b.balance AND a.id + b.id <> -1""".formatted(table));
        }
        EngineCluster standby = startFollowingStandby();
        standby.setMaxJoinPairs(32);
        insertRows("accounts", 100, _ -> 0);
        primary.runSeconds(5);
        assertThat(standby.pickGateway().getFailedViews()).hasSize(1);
        standby.setMaxJoinPairs(20_000);
        primary.runStatement("REFRESH MATERIALIZED VIEW accounts_pairs");
        primary.writeRow("accounts", 1, 400);
        primary.runSeconds(15);
        primary.engine.getCluster().addNode(NodeRole.WORKER);
        primary.runSeconds(20);
        insertRows("cards", 200, _ -> 0);
        primary.runSeconds(10);
        insertRows("cards", 200, id -> id);

        primary.runStatement("REFRESH MATERIALIZED VIEW cards_pairs");
        primary.runSeconds(10);
        long timestamp = primary.gateway.getPublishedTimestamp();
        primary.runSeconds(5);

        assertThat(standby.pickGateway().getFailedViews()).isEmpty();
        assertThat(standby.pickGateway().getPublishedTimestamp())
                .as("the standby's timestamp after the rebuild")
                .isGreaterThan(timestamp);
    }

    @Test
    void endsWaitForStepOfPoolOnceNothingIsImported() {
        primary.runStatement(
                "CREATE MATERIALIZED VIEW total WITH (pool = 'risk') AS SELECT sum(balance) AS amount FROM accounts");
        List<SimulatedNode> agents = tools.startAgents(Duration.ofDays(1), Duration.ofSeconds(5));
        primary.runSeconds(15);
        EngineCluster standby = startSuccessor(Standby.FOLLOWING);
        standby.getCluster().addNode(NodeRole.WORKER, "risk");
        new BackupTools(standby.getCluster(), store).startAgents(Duration.ofDays(1), Duration.ofSeconds(5));
        primary.runSeconds(10);
        primary.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::pause);
        primary.runSeconds(4);
        agents.forEach(SimulatedNode::kill);
        primary.runSeconds(6);
        primary.gateway = standby.pickGateway();
        Snapshot newest = primary.waitFor(primary.gateway.acquireSnapshot(ReadOptions.STRICT));
        long startMillis = primary.simulation.getWallMillis();

        assertThatThrownBy(() -> primary.readRows(newest, "total")).hasMessageContaining("was not published");

        assertThat(primary.simulation.getWallMillis() - startMillis).isLessThan(15_000);
        Snapshot common = primary.waitFor(
                primary.gateway.acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))));
        assertThat(primary.readRows(common, "total").keySet())
                .map(List::getFirst)
                .containsExactly(300L);
    }

    @Test
    void endsWaitForStepOfPoolThatIsDownInPrimary() {
        primary.runStatement(
                "CREATE MATERIALIZED VIEW total WITH (pool = 'risk') AS SELECT sum(balance) AS amount FROM accounts");
        EngineCluster standby = startFollowingStandby();
        standby.getCluster().addNode(NodeRole.WORKER, "risk");
        primary.runSeconds(10);
        primary.engine.getCluster().getWorkers("risk").forEach(SimulatedNode::kill);
        primary.runSeconds(5);

        assertThatThrownBy(() -> primary.simulation.runUntilComplete(
                        standby.pickGateway().acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))),
                        Duration.ofSeconds(15)))
                .hasMessageContaining("was not published");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesViewsAfterRestartWhileNothingIsImported(boolean restartsAllNodes) {
        primary.runStatement("CREATE MATERIALIZED VIEW copy AS SELECT id, balance FROM accounts");
        primary.runStatement(
                "CREATE MATERIALIZED VIEW pooled WITH (pool = 'risk') AS SELECT id, balance FROM accounts");
        EngineCluster standby = startFollowingStandby();
        standby.getCluster().addNode(NodeRole.WORKER, "risk");
        primary.runSeconds(10);
        primary.engine.getCluster().getNodes().forEach(SimulatedNode::kill);
        primary.runSeconds(8);
        List<SimulatedNode> nodes = restartsAllNodes
                ? standby.getCluster().getNodes()
                : standby.getCluster().getNodes(NodeRole.GATEWAY);

        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
        primary.runSeconds(20);

        primary.gateway = standby.pickGateway();
        Snapshot snapshot = primary.waitFor(
                primary.gateway.acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))));
        assertThat(primary.readRows(snapshot, "copy")).isEqualTo(FIRST_ROWS);
        assertThat(primary.readRows(snapshot, "pooled")).isEqualTo(FIRST_ROWS);
    }

    @Test
    @KnownBug(id = "R198", failure = "the standby's timestamp")
    void followsArchiveAfterFallingBehindItsRetention() {
        tools.startAgents(Duration.ZERO, Duration.ofSeconds(30));
        primary.runSeconds(5);
        EngineCluster standby = startSuccessor(Standby.FOLLOWING);
        BackupTools standbyTools = new BackupTools(standby.getCluster(), store);
        List<SimulatedNode> agents = standbyTools.startAgents(Duration.ZERO, Duration.ofSeconds(30));
        primary.runSeconds(10);
        agents.forEach(SimulatedNode::kill);
        primary.runSeconds(700);
        long timestamp = primary.gateway.getPublishedTimestamp();

        agents.forEach(SimulatedNode::start);
        primary.runSeconds(30);

        assertThat(standby.pickGateway().getPublishedTimestamp())
                .as("the standby's timestamp")
                .isGreaterThan(timestamp);
    }

    @Test
    @KnownBug(id = "R226", failure = "is older than the oldest readable timestamp")
    void readsTableInMinuteBeforeRestoredTimestamp() {
        primary.runSeconds(130);
        long timestamp = primary.gateway.getPublishedTimestamp();
        primary.writeRow("accounts", 1, 400);
        primary.runSeconds(40);
        tools.runCommand((connection, archive) -> new Backup(connection, archive).writeBackup(null));
        primary.close();
        primary.runSeconds(120);
        EngineCluster restored = startSuccessor(Standby.RESTORING);

        new BackupTools(restored.getCluster(), store)
                .runCommand((connection, archive) -> new Restore(connection, RestorePoint.read(archive, null))
                        .restoreCluster(false, UnaryOperator.identity()));
        primary.runSeconds(5);

        primary.gateway = restored.pickGateway();
        Snapshot snapshot = primary.waitFor(primary.gateway.acquireSnapshot(new ReadOptions(timestamp, null, 0)));
        assertThat(primary.readRows(snapshot, "accounts")).isEqualTo(FIRST_ROWS);
    }

    private void insertRows(String table, int rowCount, LongUnaryOperator balanceById) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        ChangeShape insert = ChangeShape.forInsert(
                primary.gateway.getCachedCatalog().getTable(table).definition());
        LongStream.range(0, rowCount).forEach(id -> builder.addChange(insert, id, balanceById.applyAsLong(id)));
        primary.waitFor(primary.gateway.beginTransaction().commit(builder.buildChunk()));
    }

    private EngineCluster startFollowingStandby() {
        tools.startAgents(Duration.ofDays(1), Duration.ofSeconds(5));
        primary.runSeconds(10);
        EngineCluster standby = startSuccessor(Standby.FOLLOWING);
        new BackupTools(standby.getCluster(), store).startAgents(Duration.ofDays(1), Duration.ofSeconds(5));
        primary.runSeconds(10);
        return standby;
    }

    private EngineCluster startSuccessor(Standby standby) {
        return primary.engine.startSuccessor(
                EngineShape.createSingleGroup(primary.simulation.getRandom()),
                new SimulatedCluster.Site("successor-", standby));
    }
}
