package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation also withholds the rows that a session has already buffered. */
@Timeout(60)
class RevocationTest {
    private final TestServer server = new TestServer();
    private Connection connection;
    private Statement statement;

    @BeforeEach
    void connectReader() throws SQLException {
        server.executeScript("""
                CREATE TABLE notes (note text); INSERT INTO notes VALUES ('a'), ('b'), ('c');
                CREATE MATERIALIZED VIEW all_notes AS SELECT * FROM notes;
                CREATE USER reader PASSWORD 'secret'; GRANT READ ON all_notes TO reader""");
        connection = DriverManager.getConnection(server.getJdbcUrl(), "reader", "secret");
        connection.setAutoCommit(false);
        statement = connection.createStatement();
    }

    @AfterEach
    void stopServer() throws SQLException {
        connection.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITH HOLD", "WITHOUT HOLD"})
    void refusesTheRestOfACursorsBatch(String option) throws SQLException {
        statement.execute("DECLARE page CURSOR %s FOR SELECT * FROM all_notes ORDER BY 1".formatted(option));
        assertThat(TestServer.readRows(statement.executeQuery("FETCH 1 FROM page")))
                .containsExactly("a");

        server.executeScript("REVOKE READ ON all_notes FROM reader");

        JdbcTest.assertSqlState(() -> statement.execute("FETCH 1 FROM page"), "42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REVOKE READ ON all_notes FROM reader; DROP MATERIALIZED VIEW all_notes",
                "DROP TABLE notes CASCADE; REVOKE READ ON ALL TABLES FROM reader"
            })
    void refusesACursorOnADroppedViewAfterARevocation(String script) throws SQLException {
        statement.execute("DECLARE page CURSOR FOR SELECT * FROM all_notes ORDER BY 1; FETCH 1 FROM page");

        server.executeScript(script);

        JdbcTest.assertSqlState(() -> statement.execute("FETCH 1 FROM page"), "42501");
    }

    @Test
    void refusesTheBufferedEventsOfAFeedThatHasAlreadyFailed() throws Exception {
        statement.execute("DECLARE feed CURSOR FOR SUBSCRIBE all_notes AFTER '5-1'");
        ManualFeed feed = server.takeFeed();
        feed.publishRow(6, 0, 1, "d");
        feed.sink.handleFailure(new LockstepException(ErrorCode.CURSOR_EXPIRED, "the cursor has expired"));

        feed.sink.handleRevocation(new LockstepException(ErrorCode.PERMISSION_DENIED, "the grant was revoked"));

        JdbcTest.assertSqlState(() -> statement.execute("FETCH 1 FROM feed"), "42501");
    }

    /** One row leaves the first event's closing row in the cursor's batch, and two leave only the second event in the queue. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesTheBufferedEventsOfASubscription(int fetchedCount) throws Exception {
        statement.execute("DECLARE feed CURSOR FOR SUBSCRIBE all_notes AFTER '5-1'");
        ManualFeed feed = server.takeFeed();
        feed.publishRow(6, 0, 1, "d");
        feed.publishRow(7, 0, 1, "e");
        statement.execute("FETCH %d FROM feed".formatted(fetchedCount));

        feed.sink.handleFailure(new LockstepException(ErrorCode.PERMISSION_DENIED, "the grant was revoked"));

        JdbcTest.assertSqlState(() -> statement.execute("FETCH 1 FROM feed"), "42501");
    }
}
