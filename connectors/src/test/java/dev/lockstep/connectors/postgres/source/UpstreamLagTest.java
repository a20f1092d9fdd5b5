package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.testing.PostgresServer;
import org.junit.jupiter.api.Test;

final class UpstreamLagTest extends MirrorFixture {
    private static final String BOUNDED_READ = "SET min_timestamp = 0; SET max_staleness = '2s'; TABLE $t";

    @Test
    void countsACommitThatIsNotFlushedYet() throws Exception {
        useOwnServer();
        executeUpstream("ALTER SYSTEM SET wal_writer_delay = '10s'", "SELECT pg_reload_conf()");
        startMirror();

        executeUpstream("SET synchronous_commit = off; INSERT INTO $t VALUES (2, 6)");
        long commitMillis = System.currentTimeMillis();

        // One read has the claim and the rows of the same timestamp.
        String query = """
                SELECT (SELECT count(*) FROM $t) FROM lockstep.source_positions JOIN lockstep.connectors c ON id = source_id
                WHERE c.name = '$t' AND source_positions.name = 'current_as_of' AND value > %d""".formatted(commitMillis + 100);
        waitUntil(() -> assertThat(queryLocally(query)).isNotEmpty());
        assertThat(queryLocally(query)).containsExactly("2");
    }

    @Test
    void countsTheLagOfAStandbyThatReceivesNothing() throws Exception {
        assumeTrue(release == Release.NEWEST, "logical decoding on a standby needs PostgreSQL 16");
        useOwnServer();
        startMirror();
        waitUntil(() -> executeLocally(BOUNDED_READ));

        disconnectSource();
        executeUpstream("CHECKPOINT", "UPDATE $t SET amount = 6");
        restartAsStandby();
        reconnectSource();

        waitForEquality();
        waitForState("lagging", "set the option primary_host");
        assertRefused(BOUNDED_READ, ErrorCode.STALENESS_EXCEEDED);
    }

    @Test
    void measuresTheLagOfAStandbyOnlyByThePositionOfItsPrimary() throws Exception {
        assumeTrue(release == Release.NEWEST, "logical decoding on a standby needs PostgreSQL 16");
        useOwnServer();
        createTables(KEYED_TABLE, """
                CREATE USER standby REPLICATION; CREATE USER reader REPLICATION; GRANT SELECT ON $t TO reader;
                INSERT INTO $t VALUES (1, 5); CREATE PUBLICATION $t FOR TABLE $t""");
        try (PostgresServer standby = server.startStandby("standby")) {
            createSource(getOptions(standby.getPort(), "reader"));
            waitUntil(() -> {
                executeUpstream("UPDATE $t SET amount = 5", "SELECT pg_log_standby_snapshot()");
                assertThat(queryLocally("TABLE $t")).containsExactly("1|5");
            });
            assertRefused(BOUNDED_READ.replace("2s", "1h"), ErrorCode.STALENESS_EXCEEDED);
            String setPrimary = "ALTER SOURCE $t SET (primary_host = '127.0.0.1', primary_port = %d)";
            executeLocally(setPrimary.formatted(standby.getPort()));
            waitForState("running", "it is not the primary");

            executeLocally(setPrimary.formatted(server.getPort()));
            waitUntil(() -> executeLocally(BOUNDED_READ));

            executeUpstream(
                    "ALTER USER standby NOLOGIN",
                    "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication",
                    "UPDATE $t SET amount = 6");
            waitForState("lagging", "");
            assertRefused(BOUNDED_READ, ErrorCode.STALENESS_EXCEEDED);
        }
    }

    @Test
    void waitsForAStandbyThatIsBehindItsPosition() throws Exception {
        assumeTrue(release == Release.NEWEST, "logical decoding on a standby needs PostgreSQL 16");
        useOwnServer();
        startMirror();
        server.saveBackup();
        server.restart();
        executeUpstream("SELECT pg_switch_wal()", "INSERT INTO $t VALUES (2, 6)");
        waitForEquality();

        disconnectSource();
        server.restoreBackup();
        restartAsStandby();
        reconnectSource();

        waitForState("retrying", "the standby has replayed");
        assertThat(queryLocally("TABLE $t")).hasSize(2);
        assertThat(listSlots()).hasSize(1);
    }

    private void startMirror() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
    }

    private void restartAsStandby() throws Exception {
        server.crash();
        server.writeFile("standby.signal", "");
        server.restart();
    }
}
