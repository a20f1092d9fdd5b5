package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class DiscardAllTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void isRefusedInsideABlock() throws SQLException {
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            statement.execute("DISCARD ALL");
            statement.execute("BEGIN");

            assertThatThrownBy(() -> statement.execute("DISCARD ALL"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("25001"));
        }
    }
}
