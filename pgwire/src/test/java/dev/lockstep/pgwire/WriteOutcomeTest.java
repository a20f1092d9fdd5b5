package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.lockstep.testing.PostgresServer;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Compares the row counts, errors and effects of writes with PostgreSQL's, and checks concurrent transactions. */
final class WriteOutcomeTest {
    private static final int TRANSACTION_COUNT = Integer.getInteger("lockstep.transactionCount", 250);
    private static final String SCHEMA = """
            CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(4,1) NOT NULL, quantity integer, label varchar(12));
            CREATE TABLE pairs (label varchar(12), balance numeric(4,1) NOT NULL, quantity integer, id numeric(9,2), zone text DEFAULT 'a long zone', PRIMARY KEY (zone, id));
            CREATE TABLE entries (id bigint, balance numeric(4,1) NOT NULL, quantity integer, label varchar(12));
            INSERT INTO accounts VALUES (1, 100, 1, 'first'), (2, 990, 0, 'second')""";
    private static final ImmutableList<String> TABLES = ImmutableList.of("accounts", "pairs", "entries");

    /** {@code @} stands for a table, {@code #} for a small number and {@code $} for an amount. */
    private static final ImmutableList<String> TEMPLATES = ImmutableList.of(
            "INSERT INTO @ (id, balance, quantity, label) VALUES (#, $, #, 'label #')",
            "INSERT INTO @ (id, balance, quantity) VALUES (#, $, #), (#.0, $, NULL)",
            "INSERT INTO @ (id, balance, label) VALUES (#, $, 'long label #'), (#, $, ''), (#, $, '') ON CONFLICT DO NOTHING",
            "INSERT INTO accounts VALUES (#, $), (#, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance WHERE accounts.id <> #",
            "INSERT INTO pairs (id, balance) VALUES (#, $) ON CONFLICT (id, zone) DO UPDATE SET zone = excluded.zone",
            "UPDATE @ SET balance = balance + $ WHERE id = #",
            "UPDATE pairs SET balance = balance - $, quantity = # WHERE id IN (#, #) AND zone = 'a long zone'",
            "UPDATE @ SET balance = balance * 2 WHERE id IN (#, #, #)",
            "UPDATE @ SET quantity = quantity + 1 WHERE id = # AND quantity = #",
            "UPDATE @ SET quantity = # WHERE quantity IS NULL OR quantity > #",
            "UPDATE @ SET label = 'big' WHERE balance / quantity > 100",
            "UPDATE @ SET label = label || 'xyz' WHERE quantity < #",
            "UPDATE @ SET balance = NULL WHERE id = #",
            "UPDATE @ SET balance = quantity WHERE id > #",
            "DELETE FROM @ WHERE id = #",
            "DELETE FROM @ WHERE id IN (#, #) AND balance > 0",
            "DELETE FROM @ WHERE quantity = 0",
            "DELETE FROM @ WHERE 6 / quantity = #",
            "TRUNCATE @");

    @AutoClose
    private final TestServer server = new TestServer();

    @BeforeEach
    void createSchema() {
        server.executeScript(SCHEMA);
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void matchesPostgresForRandomTransactions(String queryMode) throws SQLException {
        PostgresServer postgres = PostgresServer.getShared();
        Random random = new Random(queryMode.length());
        try (Connection expected = postgres.connect(postgres.createDatabase());
                Connection actual = server.connect("preferQueryMode=" + queryMode)) {
            runText(expected, SCHEMA + "; SET synchronous_commit = off");
            for (int index = 0; index < TRANSACTION_COUNT; index++) {
                List<String> texts = generateTransaction(random);
                TABLES.forEach(table -> texts.add("SELECT id::bigint, balance, quantity, label FROM " + table));
                for (String text : texts) {
                    assertThat(runText(actual, text))
                            .as("%s in %s", text, texts)
                            .isEqualTo(runText(expected, text));
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE accounts SET balance = balance + 5 WHERE id = 1                | 0     | 1|110.0|1
            UPDATE accounts SET balance = balance * 2 WHERE quantity = 1          | 0     | 1|400.0|1
            UPDATE accounts SET balance = balance - 50 WHERE id = 1 AND balance >= 50 | 0 | 1|0.0|1
            UPDATE accounts SET balance = balance - 60 WHERE id = 1 AND balance >= 60 | 40001 | 1|40.0|1
            UPDATE accounts SET quantity = 2 WHERE id = 1 AND quantity = 1        | 40001 | 1|100.0|2
            UPDATE accounts SET balance = balance + 5 WHERE id = 2                | 40001 | 2|995.0|0
            INSERT INTO accounts VALUES (3, 1, 1)                                 | 40001 | 3|1.0|1
            INSERT INTO accounts VALUES (3, 1, 1) ON CONFLICT DO NOTHING          | 40001 | 3|1.0|1
            """)
    void failsACommitOnlyIfAConcurrentWriteChangesItsOutcome(
            String write, String commitResult, String id, String balance, String quantity) throws SQLException {
        try (Connection first = server.connect("");
                Connection second = server.connect("")) {
            assertThat(runText(first, "BEGIN; INSERT INTO entries VALUES (1, 1); " + write))
                    .containsExactly("0", "1", "1");
            assertThat(runText(second, write)).containsExactly("1");

            assertThat(runText(first, "COMMIT")).containsExactly(commitResult);

            assertThat(runText(first, "SELECT balance, quantity FROM accounts WHERE id = " + id))
                    .containsExactly(balance + "|" + quantity);
            assertThat(runText(first, "SELECT id FROM entries")).hasSize(commitResult.equals("0") ? 1 : 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsTheRowsOfEachStatementOfALargeBatch(boolean isAutoCommit) throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO accounts VALUES (?, 0) ON CONFLICT DO NOTHING")) {
            connection.setAutoCommit(isAutoCommit);
            for (int index = 0; index < 20_000; index++) {
                insert.setLong(1, index % 12_000);
                insert.addBatch();
            }

            assertThat(insert.executeBatch())
                    .isEqualTo(IntStream.range(0, 20_000)
                            .map(index -> index == 1 || index == 2 || index >= 12_000 ? 0 : 1)
                            .toArray());
            assertThat(runText(connection, "DELETE FROM accounts WHERE id % 2 = 0"))
                    .containsExactly("6000");
            runText(connection, "COMMIT");
        }
        assertThat(server.queryRows("SELECT count(*) FROM accounts")).containsExactly("6000");
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "true, 10", "false, 2", "false, 10"})
    void refusesAWholeCopyWithADuplicateKey(boolean isAutoCommit, int duplicateId) throws SQLException {
        String rows = IntStream.concat(IntStream.range(10, 20_000), IntStream.of(duplicateId))
                .mapToObj(id -> id + "\t0\n")
                .collect(Collectors.joining());
        try (Connection connection = server.connect("")) {
            connection.setAutoCommit(isAutoCommit);

            assertThatThrownBy(() -> connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY accounts (id, balance) FROM STDIN", new StringReader(rows)))
                    .hasFieldOrPropertyWithValue("SQLState", "23505")
                    .hasMessageContaining("(id)=(%d)", duplicateId);
        }
        assertThat(server.queryRows("SELECT count(*) FROM accounts")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET id = 0 WHERE md5(repeat(body, 100000)) <> body",
                "UPDATE notes SET id = 0, body = repeat(body, 100000)"
            })
    void refusesExpressionsThatWouldStallTheWorkers(String write) throws SQLException {
        server.executeScript(
                "CREATE TABLE notes (id integer, body text); INSERT INTO notes SELECT n, 'note ' || n FROM generate_series(1, 5000) n");
        assertThatThrownBy(() -> server.executeScript(write)).hasMessageContaining("max_write_work");
        assertThat(server.queryRows("SELECT min(id) FROM notes")).containsExactly("1");
    }

    @Test
    void refusesThousandsOfScansOnlyIfTheyMatchManyRows() throws SQLException {
        server.executeScript(
                "CREATE TABLE counters (id integer, n integer); INSERT INTO counters SELECT id, 0 FROM generate_series(1, 20000) id");
        assertThatThrownBy(
                        () -> server.executeScript("BEGIN;" + "UPDATE counters SET n = n + 1;".repeat(2000) + "COMMIT"))
                .hasMessageContaining("max_write_work");
        server.executeScript("BEGIN;" + "UPDATE counters SET n = n + 1 WHERE id < 3;".repeat(2000) + "COMMIT");
        assertThat(server.queryRows("SELECT sum(n) FROM counters")).containsExactly("4000");
    }

    @Test
    void refusesAnUpdateBeyondTheTextLimit() throws SQLException {
        server.executeScript("CREATE TABLE notes (body text); INSERT INTO notes VALUES (repeat('x', 3000000))");
        try (Connection connection = server.connect("")) {
            assertThat(runText(connection, "UPDATE notes SET body = body || body"))
                    .containsExactly("54000");
            assertThat(runText(connection, "SELECT length(body) FROM notes")).containsExactly("3000000");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE accounts SET label = balance::text                                     | 42501
            UPDATE accounts SET label = 'rich' WHERE balance > 500                        | 42501
            DELETE FROM accounts WHERE id = 1                                             | 42501
            INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET label = 'x' | 42501
            INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO NOTHING                | 42501
            INSERT INTO accounts VALUES (1, 0) ON CONFLICT DO NOTHING                     | 0
            UPDATE accounts SET label = 'x'                                               | 2
            DELETE FROM accounts                                                          | 2
            """)
    void requiresTheReadPrivilegeForAWriteThatReadsColumns(String write, String result) throws SQLException {
        server.executeScript("CREATE USER clerk PASSWORD 'secret'; GRANT WRITE ON accounts TO clerk");
        try (Connection connection = DriverManager.getConnection(server.getJdbcUrl(), "clerk", "secret")) {
            assertThat(runText(connection, write)).containsExactly(result);
        }
    }

    /** Returns one or more texts, so that some outcomes are predicted and others are left to the commit. */
    private static List<String> generateTransaction(Random random) {
        boolean isBlock = random.nextInt(3) > 0;
        StringBuilder script = new StringBuilder(isBlock ? "BEGIN;" : "");
        for (int count = random.nextInt(1, 7); count > 0; count--) {
            script.append(TEMPLATES.get(random.nextInt(random.nextInt(4) == 0 ? 3 : TEMPLATES.size())))
                    .append(random.nextBoolean() ? ";" : "\n");
        }
        String table = TABLES.get(random.nextInt(TABLES.size()));
        String text = Pattern.compile("[@#$]")
                .matcher(script.append(isBlock ? "COMMIT\nROLLBACK" : ""))
                .replaceAll(match -> switch (match.group()) {
                    case "@" -> table;
                    case "#" -> Integer.toString(random.nextInt(8));
                    default -> Integer.toString(random.nextInt(-600, 600));
                });
        return text.lines().collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns the sorted rows of a query, the row count of each other statement, or only the SQLSTATE of a failure. */
    private static List<String> runText(Connection connection, String text) {
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(text)) {
                return TestServer.readRows(statement.getResultSet()).stream()
                        .sorted()
                        .toList();
            }
            List<String> rowCounts = new ArrayList<>();
            for (; statement.getUpdateCount() >= 0; statement.getMoreResults()) {
                rowCounts.add(Integer.toString(statement.getUpdateCount()));
            }
            return rowCounts;
        } catch (SQLException failure) {
            return List.of(failure.getSQLState());
        }
    }
}
