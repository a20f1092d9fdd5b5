package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Session time zones and infinite dates through real clients. */
@Timeout(60)
class TimeZoneTest {
    private final TestServer server = new TestServer();

    @BeforeEach
    void createTable() {
        server.executeScript("CREATE TABLE events (at timestamptz, day date DEFAULT timestamptz '2026-06-30 22:30Z')");
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void jdbcValuesAreInTheSessionZone(String urlParameters) throws SQLException {
        try (Connection connection = connectInRome(urlParameters);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO events (at) VALUES (?)");
                PreparedStatement select =
                        connection.prepareStatement("SELECT at, at::date, at::timestamp FROM events ORDER BY 1")) {
            List<LocalDateTime> times =
                    List.of(LocalDateTime.MIN, LocalDateTime.parse("2026-07-01T00:30"), LocalDateTime.MAX);
            for (LocalDateTime time : times) {
                insert.setObject(1, time);
                insert.execute();
            }
            ResultSet rows = select.executeQuery();
            for (LocalDateTime time : times) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getObject(2, LocalDate.class)).isEqualTo(time.toLocalDate());
                assertThat(rows.getObject(3, LocalDateTime.class)).isEqualTo(time);
            }
        }
        assertThat(server.queryRows("SELECT at AT TIME ZONE 'UTC', day FROM events ORDER BY 1"))
                .containsExactly("-infinity|2026-07-01", "2026-06-30 22:30:00|2026-07-01", "infinity|2026-07-01");
    }

    @Test
    void reportsEachChangeOfTheZone() throws SQLException {
        try (Connection connection = connectInRome("");
                Statement statement = connection.createStatement()) {
            PGConnection driver = connection.unwrap(PGConnection.class);
            statement.execute("BEGIN; SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE");
            assertThat(driver.getParameterStatus("TimeZone")).isEqualTo("<-03:30>+03:30");
            statement.execute("ROLLBACK");
            assertThat(driver.getParameterStatus("TimeZone")).isEqualTo("Europe/Rome");
        }
    }

    @Test
    void psqlTakesTheZoneFromItsEnvironment() throws Exception {
        String script = """
                COPY events (at) FROM STDIN;
                2026-03-29 02:30:00
                2026-10-25 02:30
                \\.
                COPY (SELECT * FROM events ORDER BY 1) TO STDOUT WITH (FORMAT csv);
                CREATE VIEW plain AS SELECT extract(hour FROM max(at)), min(g)::date FROM events, generate_series(date '2026-01-01', date '2026-01-02', '1 day') g;
                CREATE MATERIALIZED VIEW maintained AS SELECT * FROM plain;
                SET TIME ZONE -2;
                TABLE plain;
                TABLE maintained;
                SET TIME ZONE 'cet';
                SELECT '2026-07-01 12:00Z'::timestamptz::timestamp, '2026-07-01 12:00Z' AT TIME ZONE 'cet';
                DISCARD ALL;
                SHOW TIME ZONE;
                """;
        assertThat(server.runClient(script, "env", "PGTZ=europe/rome", PostgresServer.getProgram("psql"), "-XAtq"))
                .isEqualTo("""
                2026-03-29 03:30:00+02,2026-07-01
                2026-10-25 02:30:00+01,2026-07-01
                23|2026-01-01
                2|2026-01-01
                2026-07-01 14:00:00|2026-07-01 13:00:00
                Europe/Rome
                """);
    }

    @Test
    void feedsPrintInTheSessionZone() throws Exception {
        server.executeScript(
                "CREATE MATERIALIZED VIEW a AS SELECT at FROM events; CREATE MATERIALIZED VIEW b AS TABLE a");
        for (Map.Entry<String, String> expected : Map.of(
                        "a", "2026-07-01 00:30:00+02", "a, b", "[\"2026-07-01T00:30:00+02:00\"]")
                .entrySet()) {
            try (Connection connection = connectInRome("")) {
                CopyOut copy = connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY (SUBSCRIBE " + expected.getKey() + ") TO STDOUT");
                server.takeFeed().publishRow(7, 0, 1, "2026-06-30 22:30Z");
                assertThat(copy.readFromCopy())
                        .asString(UTF_8)
                        .isEqualTo("7\tchange\ta\t1\t" + expected.getValue() + "\n");
            }
        }
    }

    private Connection connectInRome(String urlParameters) throws SQLException {
        Connection connection = server.connect(urlParameters);
        connection.createStatement().execute("SET TIME ZONE 'Europe/Rome'");
        return connection;
    }
}
