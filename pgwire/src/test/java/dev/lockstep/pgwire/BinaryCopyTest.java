package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

@Timeout(120)
final class BinaryCopyTest {
    private static final String TABLE =
            "CREATE TABLE entries (id bigint, amount numeric(9,2), code varchar(3), day date, at timestamptz)";

    private final TestServer server = new TestServer();

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void readsAndWritesTheBytesOfPostgresAndRejectsCorruptedOnes() throws Exception {
        PostgresServer postgres = PostgresServer.getShared();
        server.executeScript(TABLE);
        try (Connection reference = postgres.connect(postgres.createDatabase());
                Statement statement = reference.createStatement();
                Connection connection = server.connect("")) {
            statement.execute(
                    TABLE
                            + "; INSERT INTO entries VALUES (1, -4.5, '', '2024-02-29', '2024-03-01 12:00+01'), (2, NULL, 'äbc', NULL, NULL)");
            byte[] data = copyOut(reference);
            copyIn(connection, data);
            assertThat(copyOut(connection)).isEqualTo(data);
            assertThatThrownBy(() -> copyIn(connection, Arrays.copyOf(data, data.length - 3)))
                    .hasFieldOrPropertyWithValue("SQLState", "22P04");
            assertThatThrownBy(() -> copyIn(connection, Arrays.copyOf(data, data.length + 1)))
                    .hasFieldOrPropertyWithValue("SQLState", "22P04");
            assertThat(copyOut(connection)).isEqualTo(data);
            for (int index = 0; index < data.length; index++) {
                byte[] corrupted = data.clone();
                corrupted[index] = (byte) ~data[index];
                try {
                    copyIn(connection, corrupted);
                } catch (SQLException failure) {
                    assertThat(failure.getSQLState())
                            .as("index=%d: %s", index, failure)
                            .matches("22...|54000|0A000");
                }
            }
        }
    }

    private static void copyIn(Connection connection, byte[] data) throws Exception {
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY entries FROM STDIN BINARY", new ByteArrayInputStream(data), 7);
    }

    private static byte[] copyOut(Connection connection) throws Exception {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (TABLE entries ORDER BY id) TO STDOUT BINARY", output);
        return output.toByteArray();
    }
}
