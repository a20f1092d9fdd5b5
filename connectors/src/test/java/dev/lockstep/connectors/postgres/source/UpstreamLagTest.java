package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.core.ErrorCode;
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
        waitForState("lagging", "");
        assertRefused(BOUNDED_READ, ErrorCode.STALENESS_EXCEEDED);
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
