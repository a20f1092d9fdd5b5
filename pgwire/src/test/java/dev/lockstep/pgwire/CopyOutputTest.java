package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

@Timeout(60)
final class CopyOutputTest {
    @AutoClose
    private final TestServer server = new TestServer();

    /** psycopg parses each message as one row. */
    @ParameterizedTest
    @CsvSource({"0, d", "2, d d d"})
    void sendsTheBinaryHeaderWithTheFirstRowOrTheTrailer(int rowCount, String expectedMessages) throws IOException {
        try (ProtocolClient client = ProtocolClient.connect(server)) {
            assertThat(client.runQuery(
                            "COPY (SELECT * FROM generate_series(1, %d)) TO STDOUT BINARY".formatted(rowCount)))
                    .filteredOn(reply -> reply.startsWith("d"))
                    .containsExactly(expectedMessages.split(" ", -1));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv"})
    void writesALeadingByteOrderMarkSoThatItIsLoadedAgain(String format) throws Exception {
        server.executeScript("CREATE TABLE target (reference text)");
        try (Connection connection = server.connect("")) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            ByteArrayOutputStream file = new ByteArrayOutputStream();

            copies.copyOut("COPY (SELECT chr(65279) || 'a') TO STDOUT (FORMAT %s)".formatted(format), file);
            copies.copyIn(
                    "COPY target FROM STDIN (FORMAT %s)".formatted(format),
                    new ByteArrayInputStream(file.toByteArray()));
        }

        assertThat(server.queryRows("SELECT ascii(reference), length(reference) FROM target"))
                .containsExactly("65279|2");
    }
}
