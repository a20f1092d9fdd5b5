package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Pools;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pool that is down keeps its input for six times the input's retention, which makes an hour by default and 2 minutes here. */
class PoolOutageTest {
    @AutoClose
    private final ScriptedEngine cluster = new ScriptedEngine(1, Duration.ofSeconds(20), "risk");

    private final IntegratingSink sink = new IntegratingSink();

    @Test
    @KnownBug(id = "R175", failure = "the failure of the feed after an outage of 150 s.*cursor")
    void resumesACursorAfterALongOutage() {
        cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint)");
        cluster.runStatement("CREATE MATERIALIZED VIEW pooled WITH (pool = 'risk') AS SELECT id, rate FROM rates");
        sink.connect(cluster.gateway, List.of("pooled"));
        cluster.runSeconds(2);
        verifyResumption(30);

        verifyResumption(150);
    }

    @Test
    void returnsFromChangeOfGrantsWhileTheDefaultPoolIsDown() {
        cluster.runStatement("CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint)");
        cluster.runStatement("CREATE USER desk");
        cluster.runStatement("GRANT READ ON rates TO desk");
        cluster.engine.getCluster().getWorkers(Pools.DEFAULT).forEach(SimulatedNode::kill);

        for (String sql : List.of("GRANT READ ON rates TO desk", "REVOKE READ ON rates FROM desk")) {
            CompletableFuture<?> change = cluster.gateway.changeCatalog(cluster.bindStatement(sql));
            cluster.runSeconds(3);

            assertThat(change).as(sql).isCompleted();
        }
    }

    private void verifyResumption(int outageSeconds) {
        List<SimulatedNode> workers = cluster.engine.getCluster().getWorkers("risk");
        sink.disconnect();
        workers.forEach(SimulatedNode::kill);
        cluster.writeRow("rates", 0, outageSeconds);
        cluster.runSeconds(outageSeconds);
        workers.forEach(SimulatedNode::start);
        cluster.runSeconds(20);

        sink.connect(cluster.gateway, List.of("pooled"));
        cluster.runSeconds(5);

        assertThat(sink.failure)
                .as("the failure of the feed after an outage of %d s", outageSeconds)
                .isNull();
        assertThat(sink.rowsByViewName.get("pooled")).isEqualTo(Map.of(List.of(0L, (long) outageSeconds), 1L));
    }
}
