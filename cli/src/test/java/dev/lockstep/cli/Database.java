package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.function.Executable;

/** A PostgreSQL database or a Lockstep cluster. Each call has its own connection, so it survives restarts. */
record Database(ConnectionFactory factory) {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    interface ConnectionFactory {
        Connection connect() throws SQLException;
    }

    /** Repeats assertion until it holds, also while a server is unavailable. */
    static void waitUntil(Executable assertion) throws InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            try {
                assertion.execute();
                return;
            } catch (Throwable failure) {
                if (Instant.now().isAfter(deadline)) {
                    throw new AssertionError("the condition did not hold within " + TIMEOUT, failure);
                }
            }
            Thread.sleep(100);
        }
    }

    void execute(String sql) throws SQLException {
        try (Connection connection = factory.connect()) {
            connection.createStatement().execute(sql);
        }
    }

    /** Runs a statement of a background load, which may or may not apply during a fault. */
    void tryExecute(String sql) {
        try {
            execute(sql);
        } catch (SQLException _) {
            // The load continues with its next statement.
        }
    }

    /** Returns each row as its values, separated by {@code |}. */
    List<String> queryRows(String query) throws SQLException {
        try (Connection connection = factory.connect()) {
            return queryRows(connection, query);
        }
    }

    static List<String> queryRows(Connection connection, String query) throws SQLException {
        try (ResultSet results = connection.createStatement().executeQuery(query)) {
            List<String> rows = new ArrayList<>();
            while (results.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                    row.add(results.getString(column));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }

    /** Runs query and returns the cursor of its read. */
    String queryCursor(String query) throws SQLException {
        try (Connection connection = factory.connect()) {
            connection.createStatement().execute(query);
            ResultSet rows = connection.createStatement().executeQuery("SHOW last_read_cursor");
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }

    /** Converts a bare timestamp of an earlier release to a cursor, as the upgrade steps describe. A whole cursor stays unchanged. */
    String upgradeCursor(String storedCursor) throws SQLException {
        return storedCursor.contains("-") ? storedCursor : queryCursor("SELECT now() AS OF " + storedCursor);
    }

    long queryLong(String query) throws SQLException {
        return Long.parseLong(queryRows(query).getFirst());
    }

    void waitForRows(String query, List<String> expectedRows) throws InterruptedException {
        List<String> sortedRows = expectedRows.stream().sorted().toList();
        waitUntil(() -> assertThat(queryRows(query).stream().sorted().toList()).isEqualTo(sortedRows));
    }

    /** Waits until the number that query returns has grown. */
    void waitForIncrease(String query) throws InterruptedException {
        long[] initialValue = new long[1];
        waitUntil(() -> initialValue[0] = queryLong(query));
        waitUntil(() -> assertThat(queryLong(query)).isGreaterThan(initialValue[0]));
    }
}
