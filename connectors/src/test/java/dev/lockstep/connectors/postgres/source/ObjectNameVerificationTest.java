package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** The cost of {@link ObjectNameVerifier}, and changes between the decoding of a name and its verification. */
final class ObjectNameVerificationTest extends MirrorFixture {
    @Test
    void examinesAlteredRolesOncePerVerification() throws Exception {
        useOwnServer();
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, account text)");
        // The roles fill the first page of pg_authid, so each update adds an index entry.
        executeUpstream(
                "DO 'BEGIN FOR i IN 1..100 LOOP EXECUTE ''CREATE ROLE role_'' || i; END LOOP; END'",
                "CREATE TABLE $t (id int PRIMARY KEY, account regrole)");
        createSource();
        waitForStreaming();

        executeUpstream("""
                DO 'BEGIN FOR i IN 1..25 LOOP EXECUTE format(''ALTER ROLE role_%s LOGIN'', i); END LOOP; END';
                INSERT INTO $t SELECT id, ('role_' || id)::regrole FROM generate_series(1, 25) AS id""");

        waitForEquality();
        // A session reports its statistics no later than at its exit.
        disconnectSource();
        waitUntil(() -> assertThat(
                        queryUpstream("SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'lockstep%'"))
                .isEmpty());
        String scanCount = queryUpstream("SELECT pg_stat_get_numscans('pg_authid_oid_index'::regclass)")
                .getFirst();
        assertThat(Long.parseLong(scanCount))
                .as("the scans of the roles' OID index")
                .isLessThan(2 * 25 * 25);
    }

    @Test
    void noticesThatAReloadedSearchPathHasMovedAName() throws Exception {
        useOwnServer();
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, account text, value text)");
        executeUpstream("""
                CREATE DOMAIN amount int; CREATE TABLE $t (id int PRIMARY KEY, account regrole, value regtype);
                INSERT INTO $t VALUES (1, 'postgres')""");
        createSource();
        waitForStreaming();
        assertEqualityAtMarker(100);

        // The source verifies roles before types, so the lock delays the verification, but not the decoding.
        try (Connection connection = server.connect(name)) {
            connection.setAutoCommit(false);
            PostgresDatabase.executeUpdate(connection, "ALTER VIEW pg_roles OWNER TO postgres");
            executeUpstream(
                    "CREATE SCHEMA v2; CREATE DOMAIN v2.amount int; INSERT INTO $t VALUES (2, 'postgres', 'amount')");
            String lsn = queryUpstream("SELECT pg_current_wal_flush_lsn()").getFirst();
            waitUntil(() -> assertThat(
                            queryUpstream("SELECT pid FROM pg_stat_replication WHERE sent_lsn >= '%s'".formatted(lsn)))
                    .isNotEmpty());
            executeUpstream("ALTER SYSTEM SET search_path = v2", "SELECT pg_reload_conf()");
            waitUntil(() -> assertThat(queryUpstream("SHOW search_path")).containsExactly("v2"));
        }

        executeUpstream("INSERT INTO public.$t (id) VALUES (101)");
        waitUntil(() -> assertThat(queryLocally("SELECT id FROM $t")).contains("101"));
        assertThat(queryLocally("TABLE $t"))
                .as("the rows at marker 101")
                .containsExactlyInAnyOrderElementsOf(queryUpstream("TABLE public.$t"));
    }
}
