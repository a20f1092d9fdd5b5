package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.query.SqlSession;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scanning writes on tables that are large enough for a prescan. */
class PrescanTest {
    private static TestCluster cluster;
    private static LockstepClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(DataflowOptions.DEFAULT);
        client = cluster.administrator;
    }

    /** The block's statement is answered from a prescan, which its commit reuses. */
    @ParameterizedTest
    @CsvSource({"keyed, PRIMARY KEY", "keyless, ''"})
    void includesRowsThatStartToMatchAfterThePrescan(String table, String constraint) {
        client.execute("CREATE TABLE %s (id int %s, branch int, note text, balance numeric(12,2))"
                .formatted(table, constraint));
        client.execute(
                "INSERT INTO %s SELECT 1000 * a + b, b, 'n' || a, 100 FROM generate_series(0, 599) a, generate_series(0, 999) b"
                        .formatted(table));
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        runStatement(session, "BEGIN");
        runStatement(
                session, "UPDATE %s SET balance = balance * 1.5 WHERE branch = 7 AND note LIKE 'n1_'".formatted(table));
        client.execute("""
    DELETE FROM %1$s WHERE id = 10007; UPDATE %1$s SET branch = 8 WHERE id = 11007;
    UPDATE %1$s SET branch = 7, note = 'n1a' WHERE id = 500000; INSERT INTO %1$s VALUES (-1, 7, 'n1b', 100)""".formatted(table));
        runStatement(session, "COMMIT");
        assertThat(client.query("SELECT string_agg(id::text, ' ' ORDER BY id) FROM %s WHERE balance = 150"
                                .formatted(table))
                        .getValue(0, 0))
                .isEqualTo("-1 12007 13007 14007 15007 16007 17007 18007 19007 500000");
        assertThatThrownBy(() -> client.execute("DELETE FROM %s WHERE 1 / (id - 400000) = 5".formatted(table)))
                .hasMessageContaining("division by zero");
        runStatement(session, "UPDATE %s SET balance = round(balance * 1.01, 2) WHERE id %% 10 = 3".formatted(table));
        assertThat(client.query("SELECT count(*) FROM %s WHERE balance = 101".formatted(table))
                        .getValue(0, 0))
                .isEqualTo(60_000L);
        client.execute(
                "UPDATE %1$s SET branch = -5 WHERE branch = 9; DELETE FROM %1$s WHERE branch = -5".formatted(table));
        assertThat(client.query("SELECT count(*) FROM " + table).getValue(0, 0)).isEqualTo(599_400L);
    }

    private static void runStatement(SqlSession session, String text) {
        session.executeScript(text, _ -> {});
    }
}
