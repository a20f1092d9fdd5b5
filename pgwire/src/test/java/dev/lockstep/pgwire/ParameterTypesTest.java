package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sql.system.PostgresType;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class ParameterTypesTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @BeforeEach
    void createTable() {
        server.executeScript(
                "CREATE TABLE postings (small integer, large bigint, amount numeric, day date, booked timestamp, note text)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FILTER (WHERE booked >= $1) FROM postings WHERE day >= $1 | E 42P08
            INSERT INTO postings (day, booked) VALUES ($1, $1)                        | E 42P08
            SELECT small / $1 FROM postings WHERE amount > $1                         | E 42P08
            SELECT small / $1 FROM postings WHERE large > $1                          | 1
            SELECT day FROM postings WHERE day >= $1 AND booked >= $1                 | 1
            UPDATE postings SET booked = $1 WHERE booked < $1                         | 1
            """)
    void refusesAParameterWhoseTypeDependsOnTheOrderOfTheClauses(String statement, String expectedReply)
            throws Exception {
        try (ProtocolClient client = ProtocolClient.connect(server)) {
            assertThat(client.addParse("", statement).sync()).containsExactly(expectedReply, "Z I");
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

    @Test
    void readsAnEscapedSpaceInTheStartupOptions() throws SQLException {
        try (Connection connection =
                server.connect("options=-c%20default_transaction_isolation=repeatable%5C%20read")) {
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
        }
    }
}
