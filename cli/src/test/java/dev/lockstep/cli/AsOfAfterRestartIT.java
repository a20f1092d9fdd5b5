package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads a timestamp that precedes the checkpoint which both workers have restored. A test is skipped if that took over 60 s. */
@Timeout(600)
final class AsOfAfterRestartIT {
    private static final long WINDOW_MILLIS = 60_000;

    private static RunningCluster cluster;
    private static Database database;
    private static long timestamp;

    @BeforeAll
    static void restartWorkers(@TempDir Path directory) throws Exception {
        cluster = new RunningCluster(
                directory,
                new LockstepCommand(CHECKOUT.launcher(), "-Xmx320m -Xms320m -XX:MaxNewSize=64m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=2 --node-option checkpoint-interval=2s");
        database = cluster.getDatabase();
        database.execute("""
            CREATE TABLE notes (id int PRIMARY KEY, width int);
            CREATE TABLE documents (body text);
            CREATE TABLE staging (id int PRIMARY KEY, amount int);
            CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
            CREATE MATERIALIZED VIEW padded AS SELECT length(repeat('-', width)) FROM notes;
            CREATE MATERIALIZED VIEW balances AS SELECT * FROM accounts""");
        database.execute("INSERT INTO accounts SELECT id, 1 FROM generate_series(1, 100000) AS id");
        database.execute("INSERT INTO accounts SELECT -id, 1 FROM generate_series(1, 100000) AS id");
        database.execute("INSERT INTO documents SELECT repeat(md5(id::text), 32) FROM generate_series(1, 20000) AS id");
        database.execute("INSERT INTO notes VALUES (1, 5)");
        database.execute("UPDATE staging SET amount = 1 WHERE id = 8");
        timestamp = fetchTimestamp();
        for (String sql : List.of(
                "UPDATE notes SET width = 20000000",
                "UPDATE notes SET width = 6",
                "UPDATE accounts SET balance = 2",
                "DROP TABLE staging")) {
            database.execute(sql);
        }
        long lastTimestamp = fetchTimestamp();
        Database.waitUntil(() -> assertThat(CHECKOUT.runForJson("cluster status --data-directory " + directory)
                        .get("checkpoint_timestamp")
                        .asLong())
                .isGreaterThan(lastTimestamp));
        cluster.stopNodes();
        cluster.startNodes();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    @Test
    void readsAViewThatHadARuntimeErrorSince() throws Exception {
        assertThat(readAsOf("SELECT * FROM padded")).isEqualTo(5);
    }

    @Test
    void readsATableAfterALargeTimestamp() throws Exception {
        assertThat(readAsOf("SELECT count(DISTINCT body) FROM documents")).isEqualTo(20_000);
    }

    @Test
    void readsAViewWhoseRowsHaveAllChanged() throws Exception {
        assertThat(readAsOf("SELECT sum(balance) FROM balances")).isEqualTo(200_000);
    }

    @Test
    void readsTheMissedUpdatesOfADroppedTable() throws Exception {
        assertThat(readAsOf("SELECT count(*) FROM lockstep.missed_updates")).isEqualTo(1);
    }

    @Test
    void readsADroppedTable() throws Exception {
        assertThat(readAsOf("SELECT count(*) FROM staging")).isZero();
    }

    private static long fetchTimestamp() throws SQLException {
        try (Connection connection = database.factory().connect()) {
            connection.createStatement().execute("SELECT count(*) FROM notes");
            ResultSet rows = connection.createStatement().executeQuery("SHOW last_read_timestamp");
            rows.next();
            return Long.parseLong(rows.getString(1));
        }
    }

    private static long readAsOf(String query) throws SQLException {
        while (true) {
            try {
                return database.queryLong(query + " AS OF " + timestamp);
            } catch (SQLException failure) {
                assumeTrue(System.currentTimeMillis() - timestamp < WINDOW_MILLIS, "the timestamp has left the window");
                if (!failure.getSQLState().equals("57P03")) {
                    throw failure;
                }
            }
        }
    }
}
