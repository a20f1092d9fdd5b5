package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's DDL and writes take effect together, for writers and readers on any gateway. */
@Timeout(120)
class AtomicDdlTest {
    private static final String CREATE = """
            CREATE TABLE @ (id int PRIMARY KEY); INSERT INTO @ VALUES (1), (2);
            CREATE MATERIALIZED VIEW @_total AS SELECT count(*) AS n FROM @""";
    private static final String RECREATE = "DROP TABLE @ CASCADE; " + CREATE;
    private static final String CREATE_USER =
            "CREATE USER @ PASSWORD 'secret'; GRANT ALL ON @ TO @; GRANT ADMIN ON @_total TO @";
    private static final String RECREATE_USER =
            "DROP USER @; CREATE USER @ PASSWORD 'other'; GRANT ALL ON @ TO @; GRANT ADMIN ON @_total TO @";

    private final TestCluster cluster = TestCluster.getShared();
    private final String name = TestCluster.createName("ddl");
    private final SqlSession writer = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
    private final SqlSession other = openSession(Gateway.SUPERUSER_NAME);

    @BeforeEach
    void createTable() {
        runScript(writer, CREATE + "; " + CREATE_USER);
        cluster.gateways.getLast().fetchCatalog().join();
    }

    @Test
    void showsReadersNoIntermediateState() {
        CompletableFuture<Void> recreation = CompletableFuture.runAsync(
                () -> IntStream.range(0, 20).forEach(_ -> runScript(writer, RECREATE)), Thread.ofVirtual()::start);
        SqlSession bounded = openSession(Gateway.SUPERUSER_NAME);
        runScript(bounded, "SELECT count(*) FROM @; SET min_timestamp = 0; SET max_staleness = '1 min'");

        do {
            for (SqlSession reader : List.of(other, bounded)) {
                assertThat(runScript(reader, "SELECT count(*) FROM @")).containsExactly(2L);
                assertThat(runScript(reader, "SELECT n FROM @_total")).containsExactly(2L);
            }
        } while (!recreation.isDone());
        recreation.join();
    }

    @Test
    void readsTheRelationsOfTheSnapshotInABlock() {
        runScript(other, "BEGIN; SELECT count(*) FROM @");
        runScript(writer, RECREATE + "; INSERT INTO @ VALUES (3)");
        cluster.gateways.getLast().fetchCatalog().join();

        assertThat(runScript(other, "SELECT count(*) FROM @; SELECT n FROM @_total; COMMIT"))
                .containsExactly(2L, 2L);
        assertThat(runScript(other, "SELECT n FROM @_total")).containsExactly(3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(id int PRIMARY KEY)", "(id int)"})
    void refusesAsOfBeforeATableWasRecreated(String columns) {
        runScript(writer, "DROP TABLE @ CASCADE; CREATE TABLE @_other (id int); INSERT INTO @_other VALUES (1)");
        long timestamp = writer.getLastCommitTimestamp();
        runScript(writer, "CREATE TABLE @ " + columns);

        assertThatThrownBy(() -> runScript(writer, "SELECT id FROM @ AS OF " + timestamp))
                .hasMessageContaining("was created after");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DELETE FROM @", "BEGIN; DELETE FROM @ WHERE id IN (1, 2)", "INSERT INTO @ VALUES (3), (4)"})
    void writesToATableThatAnotherGatewayHasJustRecreated(String script) {
        for (int round = 0; round < 10; round++) {
            runScript(writer, RECREATE);

            assertThat(other.executeScript(script.replace("@", name), _ -> {})).containsExactly(2L);
            runScript(other, "COMMIT");
        }
    }

    @ParameterizedTest
    @CsvSource({"'" + RECREATE + "', SERIALIZATION_FAILURE", "DROP TABLE @ CASCADE, UNDEFINED_TABLE"})
    void failsACommitWhoseTableWasDroppedConcurrently(String ddl, ErrorCode expectedCode) {
        runScript(other, "BEGIN; INSERT INTO @ VALUES (3)");
        runScript(writer, ddl);

        assertThatThrownBy(() -> runScript(other, "COMMIT")).hasFieldOrPropertyWithValue("code", expectedCode);
    }

    @Test
    void reportsNoRowCountForATableThatWasRecreatedConcurrently() {
        other.execute(SqlParser.parse("DELETE FROM " + name).getFirst(), List.of());
        runScript(writer, RECREATE);

        assertThatThrownBy(other::resolveWrites).hasFieldOrPropertyWithValue("code", ErrorCode.SERIALIZATION_FAILURE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT n FROM @_constant", "SELECT count(*) FROM pg_tables WHERE tablename LIKE '@_copy%'"})
    void readsTheDefinitionsThatAnotherGatewayHasJustCommitted(String query) {
        for (long round = 1; round <= 10; round++) {
            runScript(
                    writer,
                    "CREATE OR REPLACE VIEW @_constant AS SELECT %d AS n; CREATE TABLE @_copy%d (id int)"
                            .formatted(round, round));

            assertThat(runScript(other, query)).containsExactly(round);
        }
    }

    @Test
    void subscribesToAViewThatAnotherGatewayHasJustRecreated() {
        for (int round = 0; round < 10; round++) {
            runScript(writer, RECREATE);
            var result = (StatementResult.Protocol) other.execute(
                    SqlParser.parse("SUBSCRIBE " + name + "_total").getFirst(), List.of());

            assertThat(((Statement.Subscribe) result.statement())
                            .views()
                            .getFirst()
                            .view()
                            .id())
                    .isEqualTo(cluster.gateways
                            .getFirst()
                            .getCachedCatalog()
                            .getMaterializedView(name + "_total")
                            .id());
        }
    }

    @Test
    void keepsTheTimeZoneOfEachDefinitionAfterConcurrentDdl() {
        runScript(writer, """
                BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo';
                CREATE MATERIALIZED VIEW @_hours AS SELECT extract(hour FROM to_timestamp(id))::int AS n FROM @;
                SET LOCAL TIME ZONE 'UTC'""");
        runScript(other, "REVOKE ALL ON @ FROM @");

        assertThat(runScript(writer, "COMMIT; SELECT n FROM @_hours")).containsExactly(9L, 9L);
    }

    @Test
    void keepsTheCatalogIfTheWritesFail() {
        runScript(writer, "CREATE TABLE @_kept (id int)");
        runScript(writer, "BEGIN; DROP TABLE @_kept; INSERT INTO @ VALUES (3)");
        runScript(other, "INSERT INTO @ VALUES (3)");

        assertThatThrownBy(() -> runScript(writer, "COMMIT")).isInstanceOf(LockstepException.class);
        assertThat(runScript(other, "SELECT count(*) FROM @_kept")).containsExactly(0L);
    }

    @Test
    void commitsBesideConcurrentWritesAndDdl() {
        runScript(writer, "BEGIN; CREATE TABLE @_new (id int); INSERT INTO @_new VALUES (1); INSERT INTO @ VALUES (3)");
        runScript(other, "REVOKE ALL ON @ FROM @");
        CompletableFuture<Void> commit =
                CompletableFuture.runAsync(() -> runScript(writer, "COMMIT"), Thread.ofVirtual()::start);
        for (int id = 4; !commit.isDone(); id++) {
            runScript(other, "INSERT INTO @ VALUES (" + id + ")");
        }
        commit.join();

        assertThat(runScript(other, "SELECT id FROM @_new; SELECT id FROM @ WHERE id = 3"))
                .containsExactly(1L, 3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP USER @", "REVOKE ALL ON @ FROM @", RECREATE_USER})
    void refusesACommitAfterItsUserLostAccess(String revocation) {
        List<SqlSession> sessions = List.of(openSession(name), openSession(name));
        runScript(sessions.getFirst(), "BEGIN; INSERT INTO @ VALUES (3)");
        runScript(sessions.getLast(), "BEGIN; INSERT INTO @ VALUES (4); DROP MATERIALIZED VIEW @_total");
        runScript(writer, revocation);

        for (SqlSession session : sessions) {
            assertThatThrownBy(() -> runScript(session, "COMMIT"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
        }
        assertThat(runScript(other, "SELECT n FROM @_total")).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"REVOKE ALL ON @ FROM @", RECREATE_USER})
    void endsACursorAfterItsUserLostAccess(String revocation) {
        StatementResult result = openSession(name)
                .execute(SqlParser.parse("SELECT id FROM " + name).getFirst(), List.of());
        runScript(other, revocation);

        try (RowCursor cursor = ((StatementResult.Rows) result).cursor()) {
            assertThatThrownBy(cursor::fetchBatch).hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
        }
    }

    @Test
    void refusesTheConnectionsOfARecreatedUser() {
        try (LockstepClient client =
                TestCluster.connect(name, "secret", cluster.servers.getLast().getClientPort())) {
            TableDefinition table = client.getTable(name);
            Producer producer = client.createProducer(name);
            producer.beginTransaction().insert(table).set(0, 3).commit().join();
            runScript(other, RECREATE_USER);

            assertThatThrownBy(() -> producer.beginTransaction()
                            .insert(table)
                            .set(0, 4)
                            .commit()
                            .join())
                    .hasMessageContaining("dropped");
            assertThatThrownBy(() -> client.query("SELECT id FROM " + name).toList())
                    .hasFieldOrPropertyWithValue("code", ErrorCode.AUTHENTICATION_FAILED);
        }
    }

    private SqlSession openSession(String userName) {
        return new SqlSession(cluster.gateways.getLast(), userName);
    }

    /** Runs a script in which @ stands for this test's name, and returns the integers in its results' first columns. */
    private List<Long> runScript(SqlSession session, String script) {
        List<Long> values = new ArrayList<>();
        session.executeScript(script.replace("@", name), rows -> {
            for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
                Arrays.stream(batch.getColumn(0), 0, batch.getRowCount()).forEach(values::add);
            }
        });
        return values;
    }
}
