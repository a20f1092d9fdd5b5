package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The retention of a mirror with an expired row is reset while the source is disconnected. */
final class RetentionChangeTest extends MirrorFixture {
    @BeforeEach
    void resetRetentionWhileDisconnected() throws Exception {
        String definition = "CREATE TABLE $t (id int PRIMARY KEY, updated_at timestamptz)";
        executeUpstream(definition, "INSERT INTO $t VALUES (1, '2001-01-01'), (2, now())");
        executeLocally(definition + " WITH (retention_column = updated_at, retention = '1 day')");
        createSource();
        waitForRows("SELECT id FROM $t", List.of("2"));
        executeLocally("CREATE MATERIALIZED VIEW $t_count AS SELECT count(*) FROM $t");
        disconnectSource();
        executeLocally("ALTER TABLE $t RESET (retention, retention_column)");
    }

    @Test
    void hidesTheTableUntilItHasItsExpiredRows() throws Exception {
        waitUntil(() -> assertUnavailable("TABLE $t"));

        reconnectSource();

        waitForEquality();
    }

    @Test
    void hidesTheTableFromTheTimestampOfTheStatement() throws Exception {
        assertUnavailable("TABLE $t");
        assertUnavailable("TABLE $t_count");

        reconnectSource();

        waitForRows("TABLE $t_count", List.of("2"));
    }

    @Test
    void reportsAGapInsteadOfTakingTheSnapshot() throws Exception {
        waitUntil(() -> assertUnavailable("TABLE $t"));
        waitUntil(() -> executeUpstream(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = '$t'"));

        reconnectSource();

        waitForState("failed", "RESNAPSHOT");
        executeLocally("ALTER SOURCE $t RESNAPSHOT");
        waitForEquality();
    }
}
