package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGInterval;

@Timeout(60)
class JdbcTest {
    private final TestServer server = new TestServer();

    @BeforeEach
    void createSchema() {
        server.executeScript("""
                CREATE TABLE accounts (id bigint PRIMARY KEY, owner varchar(20) DEFAULT 'nobody', balance numeric(18,2) NOT NULL);
                CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts""");
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"credit int, debit int", "debit bigint, note text, credit numeric"})
    void preparedQueryFollowsARecreatedTable(String columns) throws SQLException {
        try (Connection connection = server.connect("prepareThreshold=1");
                PreparedStatement select = connection.prepareStatement("SELECT * FROM legs")) {
            for (String definition : List.of("debit int, credit int", "debit int, credit int", columns)) {
                server.executeScript(
                        "DROP TABLE IF EXISTS legs; CREATE TABLE legs (%s); INSERT INTO legs (debit, credit) VALUES (1, 2)"
                                .formatted(definition));
                ResultSet result = select.executeQuery();

                assertThat(result.next()).isTrue();
                assertThat(List.of(result.getInt("debit"), result.getInt("credit")))
                        .containsExactly(1, 2);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"})
    void everyTypeRoundTrips(String urlParameters) throws SQLException {
        List<Object> values = List.of(
                true,
                (short) -7,
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                -1.25e-300,
                "é😀 '\\ text",
                new BigDecimal("-12345678901234567890.000120"),
                new BigDecimal("0.00001"),
                new BigDecimal("10000"),
                new BigDecimal("0.00"),
                LocalDate.of(1969, 7, 20),
                LocalDateTime.parse("2024-02-29T01:02:03.000004"),
                OffsetDateTime.parse("1999-12-31T23:59:59.5Z"),
                new UUID(-1, 2),
                new PGInterval(1, 2, -3, 4, 5, 6.5));
        try (Connection connection = server.connect(urlParameters);
                PreparedStatement select = connection.prepareStatement("SELECT ?" + ", ?".repeat(values.size() - 1))) {
            for (int index = 0; index < values.size(); index++) {
                select.setObject(index + 1, values.get(index));
            }
            ResultSet result = select.executeQuery();
            assertThat(result.next()).isTrue();
            assertThat(result.getMetaData().getColumnType(values.size())).isEqualTo(Types.OTHER);
            for (int index = 0; index < values.size(); index++) {
                assertThat(result.getObject(index + 1, values.get(index).getClass()))
                        .isEqualTo(values.get(index));
            }
        }
    }

    @Test
    void batchCommitsAndFetchSizePagesThroughIt() throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO accounts (id, balance) VALUES (?, ?)");
                Statement select = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int id = 0; id < 5_000; id++) {
                insert.setLong(1, id);
                insert.setBigDecimal(2, new BigDecimal("1.50"));
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).containsOnly(1);
            assertThat(server.queryRows("SELECT * FROM total")).containsExactly("null");
            connection.commit();
            assertThat(server.queryRows("SELECT * FROM total")).containsExactly("7500.00");
            select.setFetchSize(700);
            assertThat(TestServer.readRows(select.executeQuery("SELECT id FROM accounts ORDER BY id")))
                    .isEqualTo(IntStream.range(0, 5_000)
                            .mapToObj(Integer::toString)
                            .toList());
        }
    }

    @Test
    void failedStatementRollsBackItsBatchAndBlock() throws SQLException {
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            statement.addBatch("INSERT INTO accounts VALUES (1, 'a', 1)");
            statement.addBatch("INSERT INTO accounts VALUES (2, 'b', NULL)");
            assertSqlState(statement::executeBatch, "23502");
            statement.execute("BEGIN; INSERT INTO accounts VALUES (3, 'c', 1)");
            assertSqlState(() -> statement.execute("SELEC 1"), "42601");
            assertSqlState(() -> statement.execute("SELECT 1"), "25P02");
            statement.execute("ROLLBACK");
            assertThat(TestServer.readRows(statement.executeQuery("SELECT * FROM accounts")))
                    .isEmpty();
        }
    }

    @Test
    void cursorsEndWithTheirTransactionUnlessHeld() throws SQLException {
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DECLARE plain CURSOR FOR SELECT 1;"
                    + "DECLARE held CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, 3) n ORDER BY n; COMMIT");
            assertSqlState(() -> statement.execute("FETCH plain"), "34000");
            assertThat(TestServer.readRows(statement.executeQuery("FETCH 2 FROM held")))
                    .containsExactly("1", "2");
            assertThat(TestServer.readRows(statement.executeQuery("FETCH ALL FROM held")))
                    .containsExactly("3");
            assertThat(TestServer.readRows(statement.executeQuery("FETCH held")))
                    .isEmpty();
        }
    }

    @Test
    void metadataDescribesTheSchema() throws SQLException {
        try (Connection connection = server.connect("")) {
            DatabaseMetaData metadata = connection.getMetaData();
            String[] kinds = {"TABLE", "MATERIALIZED VIEW"};
            assertThat(TestServer.readRows(metadata.getTables(null, "public", "%", kinds), "TABLE_NAME", "TABLE_TYPE"))
                    .containsExactly("total|MATERIALIZED VIEW", "accounts|TABLE");
            assertThat(TestServer.readRows(
                            metadata.getColumns(null, null, "accounts", "%"),
                            "COLUMN_NAME",
                            "TYPE_NAME",
                            "COLUMN_SIZE",
                            "IS_NULLABLE",
                            "COLUMN_DEF"))
                    .containsExactly(
                            "id|int8|19|NO|null", "owner|varchar|20|YES|'nobody'", "balance|numeric|18|NO|null");
            assertThat(TestServer.readRows(metadata.getPrimaryKeys(null, "public", "accounts"), "COLUMN_NAME"))
                    .containsExactly("id");
            assertThat(TestServer.readRows(metadata.getIndexInfo(null, null, "accounts", true, false), "INDEX_NAME"))
                    .containsExactly("accounts_pkey");
            assertThat(TestServer.readRows(metadata.getImportedKeys(null, null, "accounts")))
                    .isEmpty();
            assertThat(TestServer.readRows(metadata.getSchemas(), "TABLE_SCHEM"))
                    .contains("public");
            assertThat(TestServer.readRows(metadata.getCatalogs())).containsExactly(connection.getCatalog());
            assertThat(metadata.getSQLKeywords()).contains("subscribe");
            assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
            assertThat(connection.getSchema()).isEqualTo("public");
            assertThat(connection.getTransactionIsolation()).isEqualTo(metadata.getDefaultTransactionIsolation());
            assertThat(connection.isValid(0)).isTrue();
        }
    }

    @Test
    void systemCatalogsServeOnlyAdHocQueries() throws SQLException {
        assertThat(
                        server.queryRows(
                                "SELECT data_type, numeric_scale FROM information_schema.columns WHERE column_name = 'balance'"))
                .containsExactly("numeric|2");
        assertThat(server.queryRows("SELECT table_name, constraint_type FROM information_schema.table_constraints"))
                .containsExactly("accounts|PRIMARY KEY");
        assertThat(server.queryRows("SELECT 'pg_catalog.pg_table_is_visible(c.oid)'"))
                .containsExactly("pg_catalog.pg_table_is_visible(c.oid)");
        assertThat(server.queryRows("EXPLAIN total")).isNotEmpty();
        assertSqlState(() -> server.queryRows("CREATE VIEW names AS SELECT * FROM pg_tables"), "0A000");
    }

    @Test
    void startupOptionsBecomeSettings() throws SQLException {
        try (Connection connection = server.connect("options=-c%20statement_timeout=5s");
                Statement statement = connection.createStatement()) {
            assertThat(TestServer.readRows(statement.executeQuery("SHOW statement_timeout")))
                    .containsExactly("5s");
        }
    }

    static void assertSqlState(ThrowingCallable action, String sqlState) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState())
                                .as(failure.getMessage())
                                .isEqualTo(sqlState));
    }
}
