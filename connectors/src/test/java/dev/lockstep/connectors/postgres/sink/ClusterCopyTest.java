package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

final class ClusterCopyTest extends SinkFixture {
    private static final String TAKE_OWNER_LOCK = """
            DO 'BEGIN PERFORM pg_advisory_lock_shared(classid::int, objid::int) FROM pg_locks JOIN pg_database d ON d.oid = database
                WHERE locktype = ''advisory'' AND datname = current_database(); END'""";

    /** The parameter is the owner's sink id and snapshot revision: this sink after a RESNAPSHOT or during one, or an older sink. */
    @ParameterizedTest
    @ValueSource(strings = {"\\2/99", "\\2/-1", "0/0"})
    void waitsWhileACopyOfTheClusterAdvancesTheCursor(String owner) throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        // The trigger advances the cursor whenever the sink locks it.
        executeInTarget("""
                BEGIN;
                LOCK TABLE lockstep_cursors;
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '^([^/]*/[^/]*)/([^/]*).*', '\\1/%s/12345');
                UPDATE lockstep_cursors SET instance_id = 'other' || instance_id WHERE split_part(instance_id, '/', 3) = '0';
                CREATE SEQUENCE steps;
                CREATE FUNCTION advance_cursor() RETURNS trigger LANGUAGE plpgsql
                    AS 'BEGIN NEW.cursor_timestamp = OLD.cursor_timestamp + nextval(''steps''); RETURN NEW; END';
                CREATE TRIGGER advance_cursor BEFORE UPDATE ON lockstep_cursors FOR EACH ROW
                    WHEN (NEW.instance_id = OLD.instance_id AND NEW.instance_id LIKE '%%/12345') EXECUTE FUNCTION advance_cursor();
                COMMIT""".formatted(owner));

        waitUntil(() -> assertThat(CLUSTER.queryRows(
                        expandName("SELECT state, last_error FROM lockstep.connectors WHERE name = '$v'")))
                .singleElement()
                .asString()
                .startsWith("retrying|")
                .contains("a copy of the cluster is running the sink"));
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("7");

        executeInTarget("DROP TRIGGER advance_cursor ON lockstep_cursors");
        waitForValue("1");
    }

    @Test
    void leavesTheSessionOfACopyOfTheClusterOpen() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        String otherSessionsQuery = SINK_SESSIONS_QUERY + " AND pid <> pg_backend_pid()";
        String oldPid = queryTarget(otherSessionsQuery).getFirst();
        // A copy's session has the sink's name with another epoch.
        queryTarget("""
                SELECT set_config('application_name', regexp_replace(application_name, '^(lockstep_[^_]*)_.*', '\\1_12345'), false)
                FROM pg_stat_activity WHERE pid = %s""".formatted(oldPid));

        CLUSTER.execute(expandName("ALTER SINK $v RETRY"));

        waitUntil(() -> assertThat(queryTarget(otherSessionsQuery)).isNotEmpty().doesNotContain(oldPid));
    }

    @Test
    void waitsWhileACopyOfTheClusterIsConnectedWithoutAdvancingTheCursor() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        // This session takes the advisory lock that the sink's has, as a copy's would.
        executeInTarget("""
                BEGIN;
                LOCK TABLE lockstep_cursors;
                %s;
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '[^/]*$', '12345');
                COMMIT""".formatted(TAKE_OWNER_LOCK));

        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT last_error FROM lockstep.connectors WHERE name = '$v'")))
                .singleElement()
                .asString()
                .contains("is connected"));
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("7");

        queryTarget("SELECT pg_advisory_unlock_all()");
        waitForValue("1");
    }

    @Test
    @KnownBug(id = "R87", failure = "the status behind a pooler.*is connected")
    void ignoresALockThatAPoolerHasPassedOnToAnotherClient() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        executeInTarget("""
                BEGIN;
                LOCK TABLE lockstep_cursors;
                %s;
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '[^/]*$', '12345');
                COMMIT""".formatted(TAKE_OWNER_LOCK));

        waitUntil(() -> assertThat(queryLastError() + queryTarget("SELECT value FROM $v"))
                .containsAnyOf("is connected", "[1]"));
        assertThat(queryLastError()).as("the status behind a pooler").doesNotContain("is connected");
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("1");
    }

    /** The cursor stays in this cluster's history, as it does while the original has a view in error or reads a snapshot. */
    @Test
    void waitsWhileAnOwnerOfAnotherEpochSendsHeartbeats() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        executeInTarget(TAKE_OWNER_LOCK + "; SET application_name = " + fetchSessionNameOfOtherEpoch());

        CLUSTER.execute(expandName("ALTER SINK $v RETRY"));

        waitUntil(() -> {
            executeInTarget("SET work_mem = DEFAULT");
            assertThat(queryLastError()).contains("is active in another epoch");
        });
        // A silent owner is a paused gateway.
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT state FROM lockstep.connectors WHERE name = '$v'")))
                .containsExactly("running"));
    }

    @Test
    void sendsHeartbeatsWithoutATransactionWhileAViewIsInError() throws SQLException {
        CLUSTER.execute(expandName("CREATE TABLE $v_input (divisor int)"));
        CLUSTER.execute(expandName("INSERT INTO $v_input VALUES (0)"));
        createViewAndSink(CLUSTER, "(SELECT 1 / divisor FROM $v_input)");
        waitForFailure(CLUSTER, "is in error");
        String query = """
                SELECT state_change FROM pg_stat_activity WHERE state = 'idle' AND pid IN (%s)""".formatted(SINK_SESSIONS_QUERY);

        Set<String> changeTimes = new HashSet<>();
        waitUntil(() -> {
            changeTimes.addAll(queryTarget(query));
            assertThat(changeTimes).hasSizeGreaterThan(2);
        });
    }

    @Test
    void leavesASessionOfItsOwnHistoryOpenWhileTheCursorIsForeign() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        // The original of a copy from a file system snapshot has a session name that is in the copy's history.
        executeInTarget("""
                BEGIN;
                LOCK TABLE lockstep_cursors;
                DO 'BEGIN PERFORM pg_advisory_lock_shared(classid::int, objid::int), set_config(''application_name'', application_name, false)
                    FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = ''advisory'' AND datname = current_database(); END';
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '[^/]*$', '12345');
                COMMIT""");

        waitUntil(() -> assertThat(queryLastError() + queryTarget("SELECT value FROM $v"))
                .containsAnyOf("is connected", "[1]"));
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("7");
    }

    @Test
    void endsASessionOfADiscardedHistoryThatHasStalledInACopyCommand() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        String sessionName = fetchSessionNameOfOtherEpoch();
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = absent)"));
        waitForFailure(CLUSTER, "does not exist");
        waitUntil(() -> assertThat(queryTarget(SINK_SESSIONS_QUERY)).isEmpty());
        executeInTarget("SET application_name = " + sessionName);
        target.setAutoCommit(false);
        executeInTarget("UPDATE lockstep_cursors SET sink_name = sink_name");
        target.unwrap(PGConnection.class).getCopyAPI().copyIn(expandName("COPY $v FROM STDIN"));

        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));

        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT state FROM lockstep.connectors WHERE name = '$v'")))
                .containsExactly("running"));
    }

    @Test
    void waitsWhileTheSinkOfACopyMovesToAnotherGateway() throws SQLException {
        assertKeepsTablesOfDisconnectedOwner(8);
    }

    @Test
    @KnownBug(id = "W58", failure = "the rows of the disconnected owner")
    void waitsWhileACopyIsDisconnectedForAnHour() throws SQLException {
        assertKeepsTablesOfDisconnectedOwner(3600);
    }

    /** The trigger advances the cursor only if outageSeconds have passed since the sink last locked it. */
    private void assertKeepsTablesOfDisconnectedOwner(int outageSeconds) throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        executeInTarget("""
                BEGIN;
                LOCK TABLE lockstep_cursors;
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '[^/]*$', '12345');
                CREATE SEQUENCE lock_seconds START 99999999999;
                CREATE FUNCTION advance_cursor() RETURNS trigger LANGUAGE plpgsql AS '
                    DECLARE seconds bigint = extract(epoch FROM clock_timestamp());
                    BEGIN
                        IF seconds - nextval(''lock_seconds'') >= %d THEN NEW.cursor_timestamp = seconds; END IF;
                        PERFORM setval(''lock_seconds'', seconds);
                        RETURN NEW;
                    END';
                CREATE TRIGGER advance_cursor BEFORE UPDATE ON lockstep_cursors FOR EACH ROW
                    WHEN (NEW.instance_id = OLD.instance_id AND NEW.instance_id LIKE '%%/12345') EXECUTE FUNCTION advance_cursor();
                COMMIT""".formatted(outageSeconds));

        waitUntil(() -> assertThat(queryLastError() + queryTarget("SELECT value FROM $v"))
                .containsAnyOf("have changed within", "[1]"));
        assertThat(queryTarget("SELECT value FROM $v"))
                .as("the rows of the disconnected owner")
                .containsExactly("7");
    }

    private String fetchSessionNameOfOtherEpoch() throws SQLException {
        return queryTarget("SELECT application_name FROM pg_stat_activity WHERE pid IN (%s)"
                        .formatted(SINK_SESSIONS_QUERY))
                .getFirst()
                .replaceFirst("[^_]*$", "12345");
    }

    private String queryLastError() {
        return CLUSTER.queryRows(expandName("SELECT last_error FROM lockstep.connectors WHERE name = '$v'"))
                .getFirst();
    }
}
