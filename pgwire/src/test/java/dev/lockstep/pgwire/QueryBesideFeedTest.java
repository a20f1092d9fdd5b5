package dev.lockstep.pgwire;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A block's queries share one timestamp, which must not be below one that the block's feed has delivered. */
@Timeout(60)
final class QueryBesideFeedTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void refusesAQueryOnceTheFeedIsAheadOfTheBlock() throws Exception {
        server.executeScript("CREATE TABLE notes (note text); CREATE MATERIALIZED VIEW all_notes AS TABLE notes");
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute("TABLE all_notes; DECLARE feed CURSOR FOR SUBSCRIBE all_notes AFTER '5-1'");
            ResultSet shown = statement.executeQuery("SHOW last_read_timestamp");
            long timestamp = Long.parseLong(TestServer.readRows(shown).getFirst());
            ManualFeed feed = server.takeFeed();

            feed.publishRow(timestamp, 0, 1, "a");
            statement.execute("FETCH 2 FROM feed; TABLE all_notes");
            feed.publishRow(timestamp + 1, 0, 1, "b");
            statement.execute("FETCH 2 FROM feed");

            JdbcTest.assertSqlState(() -> statement.execute("TABLE all_notes"), "40001");
        }
    }
}
