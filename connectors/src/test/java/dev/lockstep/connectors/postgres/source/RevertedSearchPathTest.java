package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A name is printed with a search path that no verification sees. */
final class RevertedSearchPathTest extends MirrorFixture {
    @Test
    void noticesANameThatARevertedSearchPathHasPrinted() throws Exception {
        useOwnServer();
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, account text, value text)");
        executeUpstream("""
                CREATE DOMAIN amount int; CREATE SCHEMA v2; CREATE DOMAIN v2.amount int;
                CREATE TABLE $t (id int PRIMARY KEY, account regrole, value regtype)""");
        createSource();
        waitForStreaming();
        assertEqualityAtMarker(100);

        // The source verifies roles before types, so the lock delays the verification, but not the decoding.
        try (Connection connection = server.connect(name)) {
            connection.setAutoCommit(false);
            PostgresDatabase.executeUpdate(connection, "ALTER VIEW pg_roles OWNER TO postgres");
            executeUpstream("INSERT INTO $t VALUES (1, 'postgres')");
            waitUntil(() -> assertThat(queryUpstream("SELECT pid FROM pg_locks WHERE NOT granted"))
                    .isNotEmpty());
            reloadSearchPath("v2");
            executeUpstream("INSERT INTO public.$t VALUES (2, 'postgres', 'v2.amount')");
            String lsn = queryUpstream("SELECT pg_current_wal_flush_lsn()").getFirst();
            waitUntil(() -> assertThat(
                            queryUpstream("SELECT pid FROM pg_stat_replication WHERE sent_lsn >= '%s'".formatted(lsn)))
                    .isNotEmpty());
            reloadSearchPath("DEFAULT");
        }

        assertEqualityAtMarker(101);
    }

    private void reloadSearchPath(String searchPath) throws SQLException {
        String previousPath = queryUpstream("SHOW search_path").getFirst();
        executeUpstream("ALTER SYSTEM SET search_path = " + searchPath, "SELECT pg_reload_conf()");
        waitUntil(() -> assertThat(queryUpstream("SHOW search_path")).doesNotContain(previousPath));
    }
}
