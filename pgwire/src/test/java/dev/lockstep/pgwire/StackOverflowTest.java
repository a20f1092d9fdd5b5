package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class StackOverflowTest {
    @AutoClose
    private final TestServer server = new TestServer();

    /** The depth that overflows depends on the JIT compiler, so the error is injected. */
    @Test
    void refusesAWriteThatOverflowsTheSessionStack() throws SQLException {
        server.executeScript("CREATE TABLE items (id integer)");
        server.runBeforeCommit(() -> {
            throw new StackOverflowError();
        });
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.execute("INSERT INTO items VALUES (1)"))
                    .hasFieldOrPropertyWithValue("SQLState", "54000");
            statement.execute("INSERT INTO items VALUES (2)");
        }
        assertThat(server.queryRows("TABLE items")).containsExactly("2");
    }
}
