package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@Timeout(60)
class CopyTest {
    private static final String CSV = "(FORMAT csv, HEADER)";

    private final TestServer server = new TestServer();

    @BeforeEach
    void createTable() {
        server.executeScript("CREATE TABLE payments (id integer PRIMARY KEY, payee_name text, booked date)");
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,payee_name,booked\n1,\"Smith, J\",2024-02-13\n2,,\n",
                "\uFEFFid,payee_name,booked\r\n1,\"Smith, J\",2024-02-13\r\n2,,",
                "id, payee_name, booked\n1, \"Smith, J\", 2024-02-13\n  \n2, , \n",
                "ID;Payee Name;Booked\r1;Smith, J;13.02.2024\r2;;\r",
                "Payments,,\nFebruary\n\nid,payee_name,booked\n\n1,\"Smith, J\",13 Feb 2024,\n,,\n2,,\n\n",
                "a\tb\tc\n1\tSmith, J\t2024/02/13\n2\t\t\n\\.\n"
            })
    void spreadsheetVariantsLoadAlike(String content) throws Exception {
        assertThat(copyIn(CSV, content)).isEqualTo(2);
        assertThat(server.queryRows("SELECT * FROM payments ORDER BY id"))
                .containsExactly("1|Smith, J|2024-02-13", "2|null|null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            h/1,a,2024-01-01/2,b,01.02.2024 | line 3, column booked: the order of day, month and year in "01.02.2024" is ambiguous
            h/1,"a/b",/x,c,                 | line 4, column id: invalid input syntax for type integer: "x"
            Id,Who,When/1,a,/2,b,/id,payee_name,booked/3,c, | row 4 has the column names, but row 1 may be
            Payments/1,,/id,payee_name,booked/3,c, | row 3 has the column names, but row 2 may be
            Payments/x,a,/id,payee_name,booked/3,c, | row 3 has the column names, but row 2 may be
            //1,a,/2,b,                     | row 3, [1, a, ], may be the header or data
            h/1,a,/2,b                      | line 3: expected 3 fields but found 2
            h/1,a,/2,"b                     | line 3: unterminated
            h/,a,                           | line 2:
            payee_name,id,booked/1,2,       | list them in that order
            h/1,a,/\\./2,b,                 | line 4: data follows the end marker
            """)
    void badInputNamesTheCauseAndLoadsNothing(String lines, String expectedMessage) throws Exception {
        assertThatThrownBy(() -> copyIn(CSV, lines.replace('/', '\n'))).hasMessageContaining(expectedMessage);
        assertThat(server.queryRows("SELECT * FROM payments")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"(FORMAT text)", CSV, "(FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'x')"})
    void exchangesRandomTextWithPostgres(String options) throws Exception {
        PostgresServer postgres = PostgresServer.getShared();
        try (Connection reference = postgres.connect(postgres.createDatabase());
                Connection connection = server.connect("")) {
            reference.createStatement().execute("CREATE TABLE payments (id integer, payee_name text, booked date)");
            reference.createStatement().execute("""
                    SELECT setseed(0.5);
                    INSERT INTO payments SELECT n, (
                        SELECT string_agg(substr(E'x\\\\N.,;"''\\n\\r\\t\\bé ', 1 + floor(random() * 15)::int, 1), '')
                        FROM generate_series(1, n % 7)), NULL
                    FROM generate_series(1, 500) n""");
            String expected = copyOut(reference, options);
            assertThat(copyIn(options, expected)).isEqualTo(500);
            assertThat(copyOut(connection, options)).isEqualTo(expected);
        }
    }

    @Test
    void refusesARowOfNullMarkersInsteadOfSkippingIt() {
        assertThatThrownBy(() -> copyIn("", "1\ta\t\\N\n\\N\t\\N\t\\N\n")).hasMessageContaining("line 2: null value");
    }

    /** Sends tiny chunks, so that every construct is split between messages. */
    private long copyIn(String options, String content) throws SQLException, IOException {
        try (Connection connection = server.connect("")) {
            return connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY payments FROM STDIN " + options,
                            new ByteArrayInputStream(content.getBytes(UTF_8)),
                            5);
        }
    }

    private static String copyOut(Connection connection, String options) throws SQLException, IOException {
        StringWriter output = new StringWriter();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT * FROM payments ORDER BY id) TO STDOUT " + options, output);
        return output.toString();
    }
}
