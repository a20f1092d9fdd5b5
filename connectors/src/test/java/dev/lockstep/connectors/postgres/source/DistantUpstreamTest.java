package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;

import dev.lockstep.testing.DelayingProxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DistantUpstreamTest extends MirrorFixture {
    /** With a round trip for each message, the transactions would take over two hours. */
    @ParameterizedTest
    @ValueSource(strings = {"", " PARTITION BY RANGE (id); CREATE TABLE $t_all PARTITION OF $t DEFAULT"})
    void appliesManyTransactionsInEachRoundTrip(String partitioning) throws Exception {
        executeLocally(KEYED_TABLE);
        executeUpstream(
                KEYED_TABLE + partitioning, "CREATE PUBLICATION $t FOR TABLE $t WITH (publish_via_partition_root)");
        try (DelayingProxy proxy = new DelayingProxy(server.getPort(), Duration.ZERO)) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            proxy.setRoundTripTime(Duration.ofMillis(150));

            executeUpstream("DO 'BEGIN FOR id IN 1..20000 LOOP INSERT INTO $t VALUES (id, 1); COMMIT; END LOOP; END'");

            waitForRows("SELECT count(*) FROM $t", List.of("20000"));
            waitUntil(() -> executeLocally("SET min_timestamp = 0; SET max_staleness = '2s'; SELECT count(*) FROM $t"));
            waitForState("running", "null");
        }
    }
}
