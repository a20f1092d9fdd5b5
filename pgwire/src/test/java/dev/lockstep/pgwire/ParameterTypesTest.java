package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.sql.system.PostgresType;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ParameterTypesTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @BeforeEach
    void createTable() {
        server.executeScript(
                "CREATE TABLE postings (small integer, large bigint, amount numeric, day date, booked timestamp, note text)");
    }

    /** The expected type is PostgreSQL's, except for the null test, which PostgreSQL refuses. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FILTER (WHERE booked >= $1) FROM postings WHERE day >= $1 | timestamp
            SELECT small / $1 FROM postings WHERE amount > $1 | int4
            SELECT small / $1 FROM postings WHERE large > $1 | int4
            SELECT day FROM postings WHERE day >= $1 AND booked >= $1 | date
            SELECT day FROM postings WHERE note = $1 AND large = $1::bigint | text
            SELECT $1::text FROM postings WHERE large = $1::bigint | text
            SELECT $1::date FROM (SELECT $1::text AS raw) AS input | text
            SELECT 1 FROM postings WHERE large = $1 UNION SELECT 2 FROM postings WHERE note = $1::text | int8
            SELECT day FROM postings WHERE $1 IS NULL OR day = $1 | date
            SELECT day FROM postings WHERE $1::text IS NULL OR day = $1::date | text
            SELECT 1 FROM postings WHERE $1::timestamp IN (SELECT booked FROM postings WHERE day = $1) | date
            SELECT $1::timestamp > ALL (SELECT booked FROM postings WHERE day = $1) | date
            WITH unused AS (SELECT * FROM postings WHERE day = $1) SELECT 1 FROM postings WHERE booked = $1 | date
            SELECT 1 FROM postings WHERE EXISTS (SELECT day = $1 FROM postings) AND booked = $1 | date
            SELECT 1 FROM postings WHERE small IN (SELECT small FROM postings ORDER BY day = $1) AND booked = $1 | date
            SELECT (SELECT 1 FROM postings WHERE false AND day = $1), booked = $1 FROM postings | date
            SELECT 1 FROM postings a JOIN postings b ON false AND a.day = $1 WHERE a.booked = $1 | date
            SELECT 1 FROM (SELECT day = $1 FROM postings ORDER BY 1) a, postings WHERE booked = $1 | date
            SELECT CASE WHEN false THEN day = $1 END FROM postings WHERE booked = $1 | date
            SELECT CASE WHEN false THEN $1 ELSE large END FROM postings | int8
            SELECT CASE WHEN true THEN day ELSE $1 END FROM postings WHERE booked = $1 | date
            SELECT count(*) FROM postings GROUP BY day = $1 HAVING max(booked) = $1 | timestamp
            SELECT count(*) FROM postings GROUP BY day, booked = $1 ORDER BY day = $1 | date
            SELECT DISTINCT ON (booked = $1) day FROM postings WHERE day = $1 | date
            SELECT sum((day = $1)::integer) FILTER (WHERE booked = $1) FROM postings | date
            SELECT string_agg(note, $1::text ORDER BY day = $1::date) FROM postings | text
            SELECT day = $1 FROM postings WHERE small = 1 ORDER BY booked = $1 | date
            SELECT day FROM postings LIMIT $1::numeric OFFSET $1::integer | int4
            INSERT INTO postings (note, large) VALUES ($1::text, $1::bigint) | text
            INSERT INTO postings (large, note) VALUES ($1::bigint, $1::text) | int8
            INSERT INTO postings (booked, day) VALUES ($1, NULL), (NULL, $1) | timestamp
            UPDATE postings SET booked = $1 WHERE booked < $1 | timestamp
            UPDATE postings SET amount = amount - $1 WHERE small = 1 AND $1 > 0 | int4
            UPDATE postings SET booked = $1::timestamp, day = $1::date | timestamp
            """)
    void infersTheTypeOfTheFirstUse(String statement, String expectedType) throws SQLException {
        try (Connection connection = server.connect("")) {
            // JDBC numbers each marker separately, and passes $1 on unchanged.
            String sql = statement.replaceFirst("\\$1", "?");
            assertThat(connection.prepareStatement(sql).getParameterMetaData().getParameterTypeName(1))
                    .isEqualTo(expectedType);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO postings (day, booked) VALUES ($1, $1)                                | E 42P08
            INSERT INTO postings (day, booked) SELECT $1, $1                                  | E 42P08
            INSERT INTO postings (large, note) VALUES ($1, $1)                                | E 42P08
            UPDATE postings SET day = $1, booked = $1::timestamp                              | E 42P08
            SELECT rank() OVER (ORDER BY day > $1) FROM postings WHERE booked > $1            | E 42P08
            SELECT small / $1 FROM postings WHERE amount > $1 GROUP BY small / $1             | E 42P08
            SELECT small / $1 FROM postings WHERE large > $1 GROUP BY small / $1              | 1
            SELECT small / $1 FROM postings WHERE day > $2 AND booked > $2 GROUP BY small / $1 | 1
            SELECT small / $1 FROM postings WHERE $1 IS NOT NULL GROUP BY small / $1          | 1
            INSERT INTO postings (small, large) VALUES ($1, $1)                               | 1
            """)
    void refusesDifferentTypesIfNoUseIsKnownToBeFirst(String statement, String expectedReply) throws Exception {
        try (ProtocolClient client = ProtocolClient.connect(server)) {
            assertThat(client.addParse("", statement).sync()).containsExactly(expectedReply, "Z I");
        }
    }

    @ParameterizedTest
    @CsvSource({"day, 13/02/2024, 22008", "booked, 13/02/2024, 22008", "booked, 3-Feb-24T02:30, 22007"})
    void rejectsADateThatIsInvalidAsALiteral(String column, String text, String expectedState) throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement statement =
                        connection.prepareStatement("INSERT INTO postings (%s) VALUES (?)".formatted(column))) {
            statement.setObject(1, "02/13/2024", Types.OTHER);
            assertThat(statement.executeUpdate()).isEqualTo(1);
            statement.setObject(1, text, Types.OTHER);
            assertThatThrownBy(statement::executeUpdate).hasFieldOrPropertyWithValue("SQLState", expectedState);
        }
    }

    @Test
    void removesThePaddingOfABpchar() throws Exception {
        try (ProtocolClient client = ProtocolClient.connect(server)) {
            client.addMessage(
                            'P',
                            body -> body.writeString("")
                                    .writeString("INSERT INTO postings (note) VALUES ($1)")
                                    .writeShort(1)
                                    .writeInt(PostgresType.BPCHAR.getOid()))
                    .addMessage('B', body -> {
                        body.writeString("").writeString("").writeShort(0).writeShort(1);
                        body.writeInt(6).getBytes().writeRaw(" EUR  ".getBytes(UTF_8));
                        body.writeShort(0);
                    })
                    .addExecute("", 0)
                    .sync();
        }
        assertThat(server.queryRows("SELECT note FROM postings")).containsExactly(" EUR");
    }

    /** The parameter is {@code EUR} with padding. PostgreSQL compares it as a bpchar, except with text. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            code = $1                        | 2
            code > $1                        | 0
            code IN ($1)                     | 2
            code IN (SELECT $1)              | 2
            code IS NOT DISTINCT FROM $1     | 2
            code BETWEEN $1 AND $1           | 2
            $1 = 'EUR '                      | 2
            code::text = $1                  | 1
            code = $1::text                  | 1
            code = $1::varchar               | 1
            code = upper($1)                 | 1
            code IN ($1, 'USD')              | 1
            code = coalesce($1, code)        | 2
            code = coalesce($1, 'x'::text)   | 2
            code = CASE WHEN code <> '' THEN $1 END | 2
            code = CASE WHEN code <> '' THEN $1 ELSE code END | 1
            code = CASE WHEN code = '' THEN code ELSE $1 END | 2
            code = greatest($1, 'A')         | 2
            code = nullif($1, 'x')           | 2
            code = ANY (ARRAY[$1, 'x'])      | 2
            $1 = ANY (ARRAY['EUR ', 'x'])    | 0
            $1 IN ('EUR ', 'x')              | 2
            code IN (SELECT $1 UNION SELECT 'x' ORDER BY 1) | 2
            code IN (VALUES ('x'), ($1))     | 2
            (SELECT count(*) FROM (SELECT $1 UNION SELECT code FROM rates) codes) = 1 | 2
            coalesce(code, 'x'::text) = $1   | 2
            nullif(code, 'x') = $1           | 1
            $1 LIKE 'EUR %'                  | 2
            concat($1, 'x') = 'EUR  x'       | 2
            length($1) = 3                   | 2
            """)
    void comparesABpcharWithoutTrailingSpaces(String condition, int expectedCount) throws SQLException {
        server.executeScript(
                "CREATE TABLE rates (code varchar(8) PRIMARY KEY); INSERT INTO rates VALUES ('EUR'), ('EUR ')");
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement(
                        "SELECT count(*) FROM rates WHERE " + condition.replaceFirst("\\$1", "?"))) {
            statement.setObject(1, "EUR  ", Types.CHAR);
            ResultSet rows = statement.executeQuery();
            rows.next();
            assertThat(rows.getInt(1)).isEqualTo(expectedCount);
        }
    }

    @Test
    void comparesABpcharBelowCoalesceWithoutTrailingSpaces() throws SQLException {
        runWithBpchar("DELETE FROM rates WHERE code = coalesce(?, 'USD')", "EUR");

        assertThat(server.queryRows("SELECT code FROM rates"))
                .as("the matches of the nested parameter")
                .isEmpty();
    }

    @Test
    void recordsAnAbsentBpcharKey() throws SQLException {
        runWithBpchar("UPDATE rates SET rate = 1 WHERE code = ?", "USD");

        assertThat(server.queryRows("SELECT key FROM lockstep.missed_updates"))
                .as("the missed updates")
                .containsExactly("code = USD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"varchar(8)", "varchar(1000)", "varchar"})
    void updatesEveryPaddingOfABpcharKey(String keyType) throws SQLException {
        server.executeScript("CREATE TABLE rates (code " + keyType + " PRIMARY KEY, rate integer);"
                + "INSERT INTO rates VALUES ('EUR', 0), ('EUR     ', 0), ('EURO', 0)");
        try (Connection connection = server.connect("");
                PreparedStatement statement =
                        connection.prepareStatement("UPDATE rates SET rate = rate + 1 WHERE code = ?")) {
            for (String code : List.of("EUR ", "USD ", "EUR")) {
                statement.setObject(1, code, Types.CHAR);
                statement.addBatch();
            }
            assertThat(statement.executeBatch()).containsExactly(2, 0, 2);
        }
        assertThat(server.queryRows("SELECT rate FROM rates ORDER BY code")).containsExactly("2", "2", "0");
        assertThat(server.queryRows("SELECT key FROM lockstep.missed_updates")).containsExactly("code = USD");
    }

    @Test
    void incrementsByABpcharKeyWithoutConflictingWithAnInsert() throws SQLException {
        server.executeScript("CREATE TABLE rates (base varchar PRIMARY KEY, rate integer)");
        try (Connection connection = server.connect("");
                PreparedStatement statement =
                        connection.prepareStatement("UPDATE rates SET rate = rate + 1 WHERE base = ?")) {
            server.runBeforeCommit(() -> server.executeScript("INSERT INTO rates VALUES ('EUR ', 0)"));
            statement.setObject(1, "EUR", Types.CHAR);
            assertThat(statement.executeUpdate()).isOne();
        }
        assertThat(server.queryRows("SELECT rate FROM rates")).containsExactly("1");
    }

    @Test
    void recordsNoMissedUpdateIfOnlyAPaddedKeyMatches() throws SQLException {
        server.executeScript(
                "CREATE TABLE rates (base varchar PRIMARY KEY, rate integer); INSERT INTO rates VALUES ('EUR ', 0)");
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement("UPDATE rates SET rate = 1 WHERE base = ?")) {
            statement.setObject(1, "EUR", Types.CHAR);
            assertThat(statement.executeUpdate()).isOne();
        }
        assertThat(server.queryRows("SELECT key FROM lockstep.missed_updates"))
                .as("the missed updates of a key that matched")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"varchar", "varchar(255)"})
    void recordsOnlyTheAbsentCompositeBpcharKey(String keyType) throws SQLException {
        server.executeScript("CREATE TABLE rates (market " + keyType + ", base " + keyType
                + ", quote varchar(8), rate integer, PRIMARY KEY (market, base, quote));"
                + "INSERT INTO rates VALUES ('FX', 'EUR', 'USD', 0), ('FX', 'EUR ', 'USD ', 0)");
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement(
                        "UPDATE rates SET rate = 1 WHERE market = ? AND base = ? AND quote = ?")) {
            for (String quote : List.of("USD", "CHF")) {
                statement.setObject(1, "FX", Types.CHAR);
                statement.setObject(2, "EUR", Types.CHAR);
                statement.setObject(3, quote, Types.CHAR);
                statement.addBatch();
            }
            assertThat(statement.executeBatch()).containsExactly(2, 0);
        }
        assertThat(server.queryRows("SELECT key FROM lockstep.missed_updates"))
                .containsExactly("market = FX, base = EUR, quote = CHF");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT ? = ?                                                           | t
            SELECT ? = coalesce(?, 'x'::varchar)                                   | t
            SELECT concat(coalesce(?, ?), '.')                                     | EUR  .
            """)
    void infersATypeBesideABpchar(String query, String expectedValue) throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setObject(1, "EUR  ", Types.CHAR);
            statement.setObject(2, "EUR ", Types.OTHER);
            ResultSet rows = statement.executeQuery();
            rows.next();
            assertThat(rows.getString(1)).isEqualTo(expectedValue);
        }
    }

    /** The parameter is {@code EUR} with padding, which sorts before the tab although a space does not. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            min(code)                                | "EUR  "
            max(code)                                | "USD "
            max(code) FILTER (WHERE code < 'USD')    | "EUR\t"
            min(DISTINCT code) = 'EUR'               | t
            max(code) OVER ()                        | "USD "
            min(code) FILTER (WHERE code IS NULL)    |
            """)
    void findsTheExtremumOfBpchars(String aggregate, String expectedValue) throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement("SELECT " + aggregate
                        + " FROM (VALUES (?), (E'EUR\\t'), (E'EUR\\001\\001'), ('USD '), (NULL)) codes (code)")) {
            statement.setObject(1, "EUR  ", Types.CHAR);
            ResultSet rows = statement.executeQuery();
            rows.next();
            assertThat(rows.getString(1)).isEqualTo(expectedValue);
        }
    }

    @Test
    void sortsBpcharsWithoutTrailingSpaces() throws SQLException {
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement("VALUES (?, 1), ('EUR', 2) ORDER BY 1, 2")) {
            statement.setObject(1, "EUR  ", Types.CHAR);
            ResultSet rows = statement.executeQuery();
            rows.next();
            assertThat(rows.getString(1)).isEqualTo("EUR  ");
        }
    }

    @Test
    void updatesManyBpcharKeysOfAnUnboundedColumn() throws SQLException {
        server.executeScript("CREATE TABLE rates (code varchar PRIMARY KEY, rate integer);"
                + "INSERT INTO rates SELECT 'C' || number, 0 FROM generate_series(1, 20000) number");
        try (Connection connection = server.connect("");
                PreparedStatement statement =
                        connection.prepareStatement("UPDATE rates SET rate = rate + 1 WHERE code = ?")) {
            connection.setAutoCommit(false);
            for (int number = 1; number <= 1000; number++) {
                statement.setObject(1, "C" + number, Types.CHAR);
                statement.addBatch();
            }
            assertThat(statement.executeBatch()).containsOnly(1);
            connection.commit();
        }
    }

    private void runWithBpchar(String sql, String value) throws SQLException {
        server.executeScript(
                "CREATE TABLE rates (code varchar(8) PRIMARY KEY, rate integer); INSERT INTO rates VALUES ('EUR '), ('EUR')");
        try (Connection connection = server.connect("");
                PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, value, Types.CHAR);
            statement.execute();
        }
    }

    @Test
    void readsAnEscapedSpaceInTheStartupOptions() throws SQLException {
        try (Connection connection =
                server.connect("options=-c%20default_transaction_isolation=repeatable%5C%20read")) {
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
        }
    }
}
