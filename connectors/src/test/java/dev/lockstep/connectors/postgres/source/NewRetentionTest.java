package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NewRetentionTest extends MirrorFixture {
    @Test
    void keepsARowWhoseUpdateWasDecodedBeforeTheRetentionWasSet() throws Exception {
        createTables(
                "CREATE TABLE $t (id int PRIMARY KEY, updated_at timestamptz, body text)",
                "INSERT INTO $t VALUES (1, '2001-01-01', %s)".formatted(TOASTED_VALUE),
                "CREATE PUBLICATION $t FOR TABLE $t");
        try (PausingProxy proxy = new PausingProxy(server.getPort(), Duration.ofSeconds(3))) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            executeUpstream(
                    "UPDATE $t SET updated_at = now(); INSERT INTO $t VALUES (2, now(), '%s' || repeat('x', 100000))"
                            .formatted(PausingProxy.TRIGGER));
            waitUntil(() -> assertThat(proxy.getPauseCount()).isPositive());

            executeLocally("ALTER TABLE $t SET (retention_column = updated_at, retention = '1 day')");

            waitForRows("SELECT id FROM $t", List.of("1", "2"));
        }
    }
}
