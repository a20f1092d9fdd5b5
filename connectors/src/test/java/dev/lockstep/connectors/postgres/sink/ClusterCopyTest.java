package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorPausedException;
import dev.lockstep.connectors.sink.SinkClaim;
import dev.lockstep.connectors.sink.SinkIdentity;
import dev.lockstep.connectors.sink.SinkOwnership;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The test's session writes the tables as the sink of a copy of the cluster would. */
final class ClusterCopyTest extends SinkFixture {
    @BeforeEach
    void startSink() {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
    }

    /** The owner has another epoch, also during a snapshot or as an older or newer sink, or has only another incarnation. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\1/\\2/0/0/12345",
                "\\1/\\2/-1/0/12345/0/0",
                "other\\1/0/0/0/12345/0/0",
                "other\\1/999999/0/0/12345/0/0",
                "\\1/\\2/0/0/\\3/12345/1"
            })
    void takesTheTablesOfACopyOnlyAfterResume(String owner) throws SQLException {
        writeAsOwner(owner);
        assertPaused();
        CLUSTER.execute(expandName("ALTER SINK $v RESUME"));
        waitForValue("1");
    }

    @Test
    void leavesTheTablesToACopyThatWasResumedLater() throws SQLException {
        CLUSTER.execute(expandName("ALTER SINK $v RESUME"));
        long resumeMillis = CLUSTER.getCatalog().findConnector(expandName("$v")).getResumeMillis();
        writeAsOwner("\\1/\\2/0/0/12345/12345/" + (resumeMillis + 1));
        assertPaused();
    }

    @Test
    void takesTheTablesOfACopyWhoseClockWasAhead() throws SQLException {
        writeAsOwner("\\1/\\2/0/0/12345/12345/" + Long.MAX_VALUE / 2);
        assertPaused();

        CLUSTER.execute(expandName("ALTER SINK $v RESUME"));

        waitForValue("1");
    }

    @Test
    void takesOnlyTheTablesOfItsOldPrimaryAfterAPromotion() throws SQLException {
        writeAsOwner("\\1/\\2/0/0/12345/12345/1");
        assertPaused();
        CatalogConnector sink = CLUSTER.getCatalog().findConnector(expandName("$v"));
        List<SinkClaim> claims = List.of(new SinkClaim(
                "the table",
                sink.name(),
                SinkIdentity.parseText(
                        queryTarget("SELECT instance_id FROM lockstep_cursors").getFirst()),
                0));

        assertThatThrownBy(() -> new SinkOwnership(CLUSTER.createPromotedContext(sink), "").checkClaims(claims))
                .isInstanceOf(ConnectorPausedException.class);
        new SinkOwnership(CLUSTER.createPromotedContext(sink.withOption(CatalogConnector.INCARNATION_ID, "12345")), "")
                .checkClaims(claims);
        // The old primary's RESUME follows the owner's, but had not reached the target.
        new SinkOwnership(CLUSTER.createPromotedContext(sink.withOption(CatalogConnector.RESUME_MILLIS, "2")), "")
                .checkClaims(claims);
    }

    @Test
    void takesNoTablesOfACopyWithANewSink() throws SQLException {
        CLUSTER.execute(expandName("DROP SINK $v"));
        writeAsOwner("\\1/\\2/0/0/12345/0/0");
        createSink(CLUSTER, "$v");
        assertPaused();
    }

    @Test
    void endsTheSessionOfACopyThatHoldsItsLocksOnlyAfterResume() throws SQLException {
        writeAsOwner("\\1/\\2/0/0/12345/0/0");
        stopSink();
        lockCursorAsSink();
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
        assertPaused();
        CLUSTER.execute(expandName("ALTER SINK $v RESUME"));
        waitForState("running");
    }

    @Test
    void endsASessionOfItsOwnThatHasStalledInACopyCommand() throws SQLException {
        stopSink();
        lockCursorAsSink();
        target.unwrap(PGConnection.class).getCopyAPI().copyIn(expandName("COPY $v FROM STDIN"));
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
        waitForState("running");
    }

    private void lockCursorAsSink() throws SQLException {
        queryTarget(
                "SELECT set_config('application_name', 'lockstep_' || split_part(instance_id, '/', 1), false) FROM lockstep_cursors");
        target.setAutoCommit(false);
        executeInTarget(BYPASS_GUARD + "UPDATE lockstep_cursors SET sink_name = sink_name");
    }

    /** The groups in owner are the instance and cluster ids, the sink id, and the epoch. */
    private void writeAsOwner(String owner) throws SQLException {
        executeInTarget(BYPASS_GUARD + """
                BEGIN;
                LOCK TABLE lockstep_cursors;
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET instance_id = regexp_replace(instance_id, '^([^/]*/[^/]*)/([^/]*)/[^/]*/[^/]*/([^/]*).*', '%s');
                COMMIT""".formatted(owner));
    }

    private void assertPaused() throws SQLException {
        waitForState("paused");
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("7");
    }

    private void waitForState(String expectedState) {
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT state FROM lockstep.connectors WHERE name = '$v'")))
                .containsExactly(expectedState));
    }
}
