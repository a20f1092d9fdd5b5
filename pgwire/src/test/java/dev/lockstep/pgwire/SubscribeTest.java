package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedEvent;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

@Timeout(60)
class SubscribeTest {
    private final TestServer server = new TestServer();
    private Connection connection;

    @BeforeEach
    void createViews() throws SQLException {
        server.executeScript("""
                CREATE TABLE notes (note text, amount numeric(10,2));
                CREATE MATERIALIZED VIEW all_notes AS SELECT * FROM notes;
                CREATE MATERIALIZED VIEW note_count AS SELECT count(*) FROM notes""");
        connection = server.connect("");
    }

    @AfterEach
    void stopServer() throws SQLException {
        connection.close();
        server.close();
    }

    @Test
    void preparedFetchSurvivesTheSwitchToBinaryResults() throws Exception {
        connection.setAutoCommit(false);
        connection.createStatement().execute("DECLARE feed CURSOR FOR SUBSCRIBE all_notes AFTER '5-1'");
        ManualFeed feed = server.takeFeed();
        assertThat(feed.request.cursor()).isEqualTo(new Cursor(5, 1));
        try (PreparedStatement fetch = connection.prepareStatement("FETCH 100 FROM feed")) {
            for (long timestamp = 6; timestamp < 16; timestamp++) {
                feed.publishRow(timestamp, 0, -2, "a longer note", "1.5");
                assertThat(TestServer.readRows(fetch.executeQuery()))
                        .containsExactly(
                                timestamp + "|change|all_notes|-2|a longer note|1.50",
                                timestamp + "|end|" + timestamp + "-0|null|null|null");
            }
        }
        connection.commit();
        assertThat(feed.closed.get()).isTrue();
    }

    @Test
    void copyStreamsSeveralViewsThenReportsTheFailure() throws Exception {
        CopyOut copy = startCopy("COPY (SUBSCRIBE all_notes, note_count) TO STDOUT");
        ManualFeed feed = server.takeFeed();
        feed.publishRow(7, 0, 1, "a\"b", "2");
        FeedEvent.ViewError error = new FeedEvent.ViewError(1, ErrorCode.DIVISION_BY_ZERO, "");
        feed.sink.handleEvent(new FeedEvent(8, false, true, true, List.of(), List.of(error)));
        feed.sink.handleFailure(new LockstepException(ErrorCode.VIEW_DROPPED, "the view was dropped"));
        for (String expected : List.of(
                "7\tchange\tall_notes\t1\t[\"a\\\\\"b\",\"2.00\"]\n",
                "7\tend\t7-0\t\\N\t\\N\n",
                "8\terror: division_by_zero\tnote_count\t\\N\t\\N\n",
                "8\tend\t8-0\t\\N\t\\N\n")) {
            assertThat(copy.readFromCopy()).asString(UTF_8).isEqualTo(expected);
        }
        assertThatThrownBy(copy::readFromCopy).hasMessageContaining("the view was dropped");
    }

    @Test
    void takesACursorAsAParameterAndReturnsOneInTheEndRow() throws Exception {
        connection.setAutoCommit(false);
        try (PreparedStatement declare =
                connection.prepareStatement("DECLARE feed CURSOR FOR SUBSCRIBE note_count AFTER ?")) {
            declare.setString(1, "5-4611686018427387905");
            declare.execute();
        }
        ManualFeed feed = server.takeFeed();
        assertThat(feed.request.cursor()).isEqualTo(new Cursor(5, 4611686018427387905L));
        feed.sink.handleEvent(new FeedEvent(8, false, true, false, List.of(), List.of(), 99, List.of(), Map.of()));
        assertThat(TestServer.readRows(connection.createStatement().executeQuery("FETCH 1 FROM feed")))
                .containsExactly("8|end: not_resumable|08-99|null|null");
    }

    @Test
    void refusesABareTimestampAndOtherValuesThatAreNoCursor() {
        Map.of(
                        "5",
                        "bare timestamp",
                        "'5'",
                        "bare timestamp",
                        "5-99",
                        "quoted string",
                        "NULL",
                        "not a cursor",
                        "'5-9999999999999999999'",
                        "not a cursor")
                .forEach((value, expectedMessage) -> assertThatThrownBy(
                                () -> connection.createStatement().execute("SUBSCRIBE all_notes AFTER " + value))
                        .hasMessageContaining(expectedMessage));
    }

    @Test
    void slowClientPausesTheFeedAndLosesNothing() throws Exception {
        CopyOut copy = startCopy("COPY (SUBSCRIBE all_notes) TO STDOUT");
        ManualFeed feed = server.takeFeed();
        long publishedCount = 0;
        // The pause is final once the socket buffers are full.
        do {
            while (feed.sink.isWritable()) {
                feed.publishRow(++publishedCount, 0, 1, "x".repeat(10_000), "0");
                assertThat(publishedCount)
                        .as("events buffered for a client that does not read")
                        .isLessThan(10_000);
            }
        } while (feed.resumptions.tryAcquire(200, TimeUnit.MILLISECONDS));
        for (long timestamp = 1; timestamp <= publishedCount; timestamp++) {
            assertThat(copy.readFromCopy()).asString(UTF_8).startsWith(timestamp + "\tchange");
            assertThat(copy.readFromCopy()).asString(UTF_8).startsWith(timestamp + "\tend");
        }
        assertThat(feed.sink.isWritable()).isTrue();
        assertThat(feed.resumptions.availablePermits()).isPositive();
        connection.abort(Runnable::run);
        assertThat(feed.closed.get()).isTrue();
    }

    @Test
    void cancelRequestEndsTheSubscriptionButNotTheSession() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Statement statement = connection.createStatement()) {
            Future<?> subscription = executor.submit(
                    () -> JdbcTest.assertSqlState(() -> statement.execute("SUBSCRIBE all_notes"), "57014"));
            ManualFeed feed = server.takeFeed();
            connection.unwrap(PGConnection.class).cancelQuery();
            subscription.get();
            assertThat(feed.closed.get()).isTrue();
            assertThat(TestServer.readRows(statement.executeQuery("SELECT 1"))).containsExactly("1");
        }
    }

    private CopyOut startCopy(String statement) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(statement);
    }
}
