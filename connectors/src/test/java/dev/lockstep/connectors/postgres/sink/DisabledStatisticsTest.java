package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With {@code track_counts = off}, the statistics of a sink's table count no insertions. */
final class DisabledStatisticsTest extends SinkFixture {
    @Test
    void deletesTheRowsThatAnUnindexedDumpLoads() throws SQLException {
        executeInTarget("ALTER DATABASE %s SET track_counts = off; SET track_counts = off"
                .formatted(queryTarget("SELECT current_database()").getFirst()));
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        // A sink that connects to an existing table has scanned it before its first commit.
        executeInTarget("SELECT count(pg_terminate_backend(pid, 60000)) INTO TEMPORARY terminated FROM (%s) AS sessions"
                .formatted(SINK_SESSIONS_QUERY));
        waitForCommits(1);

        executeInTarget("INSERT INTO $v VALUES (7, gen_random_uuid())");

        waitForCommits(3);
        assertThat(queryTarget("SELECT value FROM $v"))
                .as("the rows after the restore")
                .containsExactly("1");
    }

    private void waitForCommits(int commitCount) throws SQLException {
        String cursorQuery = "SELECT cursor_timestamp FROM lockstep_cursors";
        for (int index = 0; index < commitCount; index++) {
            List<String> cursor = queryTarget(cursorQuery);
            waitUntil(() -> assertThat(queryTarget(cursorQuery)).isNotEqualTo(cursor));
        }
    }
}
