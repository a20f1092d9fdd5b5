package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.query.SqlSession;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** AS OF a timestamp before a relation was dropped or rebuilt. */
@Timeout(120)
class DroppedRelationReadTest {
    private static final String RECREATE = "DROP TABLE @; CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint)";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("rates");

    @ParameterizedTest
    @ValueSource(strings = {"(id bigint PRIMARY KEY, rate bigint)", "(id bigint, rate bigint)"})
    void readsTheTableThatHadTheNameAtEachTimestamp(String columns) {
        long first = execute("CREATE TABLE @ " + columns + "; INSERT INTO @ VALUES (1, 10)");
        long second = execute(RECREATE + "; INSERT INTO @ VALUES (1, 20)");
        long third = execute(RECREATE + "; INSERT INTO @ VALUES (1, 30)");
        verifyRate(first, 10);
        verifyRate(second - 1, 10);
        verifyRate(second, 20);
        verifyRate(third, 30);
        assertThat(client.query("SELECT rate FROM " + name).getValue(0, 0)).isEqualTo(30L);

        execute("DROP TABLE @");

        verifyRate(first, 10);
        verifyRate(third, 30);
        assertThatThrownBy(() -> client.query("SELECT rate FROM " + name)).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> readRate(client, first - 1)).hasMessageContaining("was created after");
    }

    @Test
    void refusesALookupInAPlainViewThatWasCreatedLater() {
        long timestamp = createTable();
        execute("CREATE VIEW @_copy AS SELECT id, rate FROM @");
        List<String> query = List.of("SELECT rate FROM %s_copy WHERE id = 1".formatted(name));

        assertThatThrownBy(() -> client.query(query, new QueryOptions(timestamp, null)))
                .hasMessageContaining("was created after");
    }

    @Test
    void preparesAQueryOfADroppedTable() {
        long timestamp = createTable();
        execute("DROP TABLE @");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT rate FROM %s AS OF %d".formatted(name, timestamp);

        assertThat(session.prepare(SqlParser.parse(query).getFirst(), List.of()).columns())
                .hasSize(1);
    }

    @Test
    void preparesAQueryWithTheColumnTypesOfItsTimestamp() {
        long timestamp = createTable();
        execute("DROP TABLE @; CREATE TABLE @ (rate uuid)");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT rate FROM %s AS OF %d".formatted(name, timestamp);

        assertThat(session.prepare(SqlParser.parse(query).getFirst(), List.of()).columns())
                .singleElement()
                .matches(column -> column.type().isInteger());
    }

    @Test
    void appliesTheNewestGrants() {
        long timestamp = createTable();
        execute("CREATE USER @ PASSWORD 'secret'; " + RECREATE + "; GRANT READ ON @ TO @");
        try (LockstepClient user =
                TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort())) {
            assertThatThrownBy(() -> readRate(user, timestamp)).hasMessageContaining("permission denied");
            assertThatThrownBy(() -> lookUpRate(user, timestamp)).hasMessageContaining("permission denied");

            execute("GRANT READ ON ALL TABLES TO @");
            assertThat(readRate(user, timestamp)).isEqualTo(10L);

            execute("REVOKE READ ON ALL TABLES FROM @; DROP TABLE @");
            assertThatThrownBy(() -> readRate(user, timestamp)).hasMessageContaining("does not exist");
        }
    }

    @Test
    @KnownBug(id = "R6", failure = "_total\" does not exist")
    void readsADroppedView() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_total AS SELECT count(*) FROM @");
        long timestamp = execute("INSERT INTO @ VALUES (2, 20)");
        execute("DROP MATERIALIZED VIEW @_total");

        assertThat(client.query("SELECT * FROM %s_total AS OF %d".formatted(name, timestamp))
                        .getValue(0, 0))
                .isEqualTo(2L);
    }

    @Test
    @KnownBug(id = "R46", failure = "has no contents at timestamp=\\d+: it was created or rebuilt later")
    void readsAViewThatWasRebuiltInALaterError() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_total AS SELECT id % 2 AS parity, sum(100 / rate) FROM @ GROUP BY 1");
        long timestamp = execute("INSERT INTO @ VALUES (2, 20)");
        execute("UPDATE @ SET rate = 0");
        execute(
                "CREATE MATERIALIZED VIEW @_details AS SELECT id % 2 AS parity, sum(100 / rate) AS share, sum(rate), count(*) FROM @ GROUP BY 1");
        execute("UPDATE @ SET rate = 5");

        assertThat(client.query("SELECT count(*) FROM %s_total AS OF %d".formatted(name, timestamp))
                        .getValue(0, 0))
                .isEqualTo(2L);
    }

    private long createTable() {
        return execute("CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint); INSERT INTO @ VALUES (1, 10)");
    }

    private void verifyRate(long timestamp, long expected) {
        assertThat(readRate(client, timestamp)).isEqualTo(expected);
        assertThat(lookUpRate(client, timestamp)).isEqualTo(expected);
    }

    private Object lookUpRate(LockstepClient reader, long timestamp) {
        String query = "SELECT rate FROM %s WHERE id = 1".formatted(name);
        return reader.query(List.of(query), new QueryOptions(timestamp, null))
                .results()
                .getFirst()
                .getValue(0, 0);
    }

    private Object readRate(LockstepClient reader, long timestamp) {
        return reader.query("SELECT rate FROM %s AS OF %d".formatted(name, timestamp))
                .getValue(0, 0);
    }

    private long execute(String sql) {
        return client.execute(sql.replace("@", name)).timestamp();
    }
}
