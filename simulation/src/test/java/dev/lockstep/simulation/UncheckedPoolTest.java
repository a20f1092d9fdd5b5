package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.worker.coordinator.StoredTopology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A pool without a vote offset, as release 0.2.0 has stored each, may have wrong rows until its tables are compared. */
class UncheckedPoolTest {
    private static final String POOL = "risk";

    @Test
    void movesAViewOutOfAPoolOnlyAfterItsComparison() {
        try (ScriptedEngine cluster = new ScriptedEngine(1, POOL)) {
            cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY)");
            cluster.runStatement("CREATE MATERIALIZED VIEW total WITH (pool = 'risk') AS SELECT count(*) FROM rates");
            IntegratingSink sink = new IntegratingSink();
            sink.connect(cluster.gateway, List.of("total"));
            removeVoteOffset(cluster);

            cluster.waitFor(cluster.gateway.changeCatalog(
                    cluster.bindStatement("ALTER MATERIALIZED VIEW total SET (pool = 'default')")));
            cluster.simulation.runUntil(() -> hasMoved(cluster.gateway.getCachedCatalog()), Duration.ofSeconds(30));

            assertThat(readTopology(cluster).topology().voteOffset())
                    .as("the vote offset at the move")
                    .isNotNull();
            cluster.writeRow("rates", 1);
            cluster.runSeconds(2);
            assertThat(sink.failure).isNull();
            assertThat(sink.rowsByViewName.get("total")).isEqualTo(Map.of(List.of(1L), 1L));
        }
    }

    @Test
    void completesAMoveWhoseViewTheUpgradeRebuilds() {
        assertMoveCompletesAfter(cluster -> {
            Catalog base = cluster.gateway.getCachedCatalog();
            cluster.waitFor(cluster.gateway.changeCatalog(ViewRebuilds.upgradeViews(
                    base, Set.of(base.getRelation("total").id()))));
        });
    }

    @Test
    @KnownBug(id = "R1421", failure = "cannot be built in pool=default: it was computed with semantics_version")
    void completesAMoveAfterAnUpdateOfTheTimeZoneRules() {
        assertMoveCompletesAfter(cluster ->
                cluster.engine.setSemantics(new SemanticsVersion(SemanticsVersion.CURRENT.revision(), "other")));
    }

    /** Runs {@code rebuild} when the target pool has backfilled the view, and the handover awaits the comparison. */
    private static void assertMoveCompletesAfter(Consumer<ScriptedEngine> rebuild) {
        try (ScriptedEngine cluster = new ScriptedEngine(1, POOL)) {
            cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY)");
            cluster.runStatement("""
                    CREATE MATERIALIZED VIEW total WITH (pool = 'risk') AS
                    SELECT count(*) FROM rates WHERE to_timestamp(id) AT TIME ZONE 'Europe/Rome' > '1970-01-01'""");
            cluster.writeRow("rates", 1);
            removeVoteOffset(cluster);
            Catalog moving = cluster.bindStatement("ALTER MATERIALIZED VIEW total SET (pool = 'default')");
            int viewId = moving.getRelation("total").id();
            cluster.waitFor(cluster.gateway.changeCatalog(moving));
            CompletableFuture<Void> move = cluster.gateway.awaitView(moving, viewId, Pools.DEFAULT);
            cluster.runSeconds(1);
            assertThat(move).isNotDone();

            rebuild.accept(cluster);

            cluster.waitFor(move);
            assertThat(hasMoved(cluster.gateway.getCachedCatalog())).isTrue();
            assertThat(cluster.gateway.getCachedCatalog().getCreationVersion(viewId))
                    .isGreaterThan(moving.getVersion());
            cluster.writeRow("rates", 2);
            assertThat(cluster.readRows(cluster.waitFor(cluster.gateway.fetchStrictSnapshot()), "total"))
                    .isEqualTo(Map.of(List.of(2L), 1L));
        }
    }

    private static boolean hasMoved(Catalog catalog) {
        return Pools.isDefault(
                catalog.getPlacement(catalog.getRelation("total").id()).pool());
    }

    /** Returns once the gateways have the change, and a whole interval of the comparison remains. */
    private static void removeVoteOffset(ScriptedEngine cluster) {
        cluster.simulation.runFor(Duration.ofMillis(
                VoteChecksum.INTERVAL_MILLIS - cluster.gateway.getPublishedTimestamp() % VoteChecksum.INTERVAL_MILLIS));
        StoredTopology stored = readTopology(cluster);
        long version = stored.topology().version() + 1;
        byte[] value = StoredTopology.encode(
                stored.topology().withVersion(version).withVoteOffset(null), stored.replayBases(), null);
        assertThat(cluster.waitFor(findLeader(cluster)
                        .compareAndSetWorkerState(POOL, new WorkerState(version, value, 0), LeaseUpdate.NONE)))
                .isTrue();
        cluster.runSeconds(1);
    }

    private static StoredTopology readTopology(ScriptedEngine cluster) {
        return StoredTopology.decode(findLeader(cluster).getWorkerState(POOL).value());
    }

    private static SequencerNode findLeader(ScriptedEngine cluster) {
        return cluster.engine.getCluster().getSequencers().stream()
                .filter(SequencerNode::isLeader)
                .findFirst()
                .orElseThrow();
    }
}
