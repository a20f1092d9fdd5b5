package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A change commits between a snapshot's slot and its COPY, and is reverted before the next read of the current catalog. */
final class SnapshotRaceTest extends MirrorFixture {
    private static final String TABLE = "CREATE TABLE $t (id int PRIMARY KEY, amount int, other int)";
    private static final String ASSIGN_XID = "SELECT txid_current()";

    /** Blocks the query that describes the source's tables. */
    private static final String LOCK_CATALOG = "LOCK pg_enum";

    @Test
    void omitsTheRowsOfABriefPartition() throws Exception {
        assertEqualityAfterRace(
                TABLE + " PARTITION BY RANGE (id); CREATE TABLE initial PARTITION OF $t FOR VALUES FROM (0) TO (999)",
                "ALTER TABLE $t ATTACH PARTITION staging DEFAULT",
                "ALTER TABLE $t DETACH PARTITION staging");
    }

    @Test
    void omitsTheRowsOfABriefChild() throws Exception {
        assertEqualityAfterRace(TABLE, "ALTER TABLE staging INHERIT $t", "ALTER TABLE staging NO INHERIT $t");
    }

    @Test
    void omitsTheRowsOfATableThatBrieflyHadItsName() throws Exception {
        String swap =
                "ALTER TABLE $t RENAME TO swap; ALTER TABLE staging RENAME TO $t; ALTER TABLE swap RENAME TO staging";
        assertEqualityAfterRace(TABLE, swap, swap);
    }

    @Test
    void omitsTheValuesOfAColumnThatBrieflyHadAnothersName() throws Exception {
        String swap =
                "ALTER TABLE $t RENAME amount TO swap; ALTER TABLE $t RENAME other TO amount; ALTER TABLE $t RENAME swap TO other";
        assertEqualityAfterRace(TABLE, swap, swap);
    }

    /** The transaction begins while the slot is created, and commits after the slot's snapshot. */
    @Test
    void publishesNoFrozenRowsOfALaterTransaction() throws Exception {
        useOwnServer();
        executeLocally(TABLE);
        executeUpstream(
                TABLE + " PARTITION BY RANGE (id); CREATE TABLE initial PARTITION OF $t FOR VALUES FROM (0) TO (999)",
                "INSERT INTO $t VALUES (1, 1000, 0)");
        try (Connection first = server.connect(name);
                Connection second = server.connect(name)) {
            beginTransaction(first, ASSIGN_XID);
            createSource();
            waitForBlockedSessions(first, 1);
            beginTransaction(second, ASSIGN_XID);
            first.commit();
            waitForBlockedSessions(second, 1);
            beginTransaction(first, "CREATE TABLE later PARTITION OF $t DEFAULT; UPDATE $t SET amount = 500");
            first.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY later FROM STDIN (FREEZE)", new StringReader("-1\t500\t0\n"));
            second.commit();
            waitForBlockedSessions(first, 1);
            first.commit();
        }

        waitForState("running", "got a partition with rows before the snapshot could lock it");
        assertEqualityAtMarker(101);
    }

    private void assertEqualityAfterRace(String upstreamDefinition, String change, String reversal) throws Exception {
        useOwnServer();
        executeLocally(TABLE);
        executeUpstream(
                upstreamDefinition,
                "CREATE TABLE staging (LIKE $t); INSERT INTO staging VALUES (-1, 0, 0); INSERT INTO $t VALUES (1, 2, 3)");
        FutureTask<Boolean> reversalTask = new FutureTask<>(() -> {
            executeUpstream("BEGIN; %s; %s; COMMIT".formatted(LOCK_CATALOG, reversal));
            return true;
        });
        try (Connection first = server.connect(name);
                Connection second = server.connect(name);
                Connection catalogLock = server.connect(name)) {
            // A new slot waits twice for all open transactions, and not for those that begin during its second wait.
            beginTransaction(first, ASSIGN_XID);
            createSource();
            waitForBlockedSessions(first, 1);
            beginTransaction(second, ASSIGN_XID);
            first.commit();
            waitForBlockedSessions(second, 1);
            beginTransaction(first, "LOCK $t; " + change);
            beginTransaction(catalogLock, LOCK_CATALOG);
            second.commit();
            waitForBlockedSessions(first, 1);
            first.commit();
            waitForBlockedSessions(catalogLock, 1);
            Thread.startVirtualThread(reversalTask);
            waitForBlockedSessions(catalogLock, 2);
            catalogLock.commit();
        }
        reversalTask.get();

        assertEqualityAtMarker(101);
    }

    private void beginTransaction(Connection connection, String script) throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute(script.replace("$t", name));
        }
    }

    private void waitForBlockedSessions(Connection blocker, int expectedCount) throws SQLException {
        String query = "SELECT pid FROM pg_stat_activity WHERE client_port > 0 AND %d = ANY (pg_blocking_pids(pid))"
                .formatted(blocker.unwrap(PGConnection.class).getBackendPID());
        waitUntil(() -> assertThat(queryUpstream(query)).hasSize(expectedCount));
    }
}
