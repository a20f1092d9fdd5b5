package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named snapshots whose rows or catalogs together exceed the gateway's heap. */
@Timeout(600)
final class SnapshotMemoryIT {
    @TempDir
    private Path directory;

    private RunningCluster cluster;
    private Database database;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new RunningCluster(
                directory,
                new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx256m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=1");
        database = cluster.getDatabase();
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    @Test
    void storesAViewThatRepeatsTexts() throws Exception {
        database.execute("""
                CREATE TABLE products (id int PRIMARY KEY, description text);
                CREATE TABLE orders (id int PRIMARY KEY, product_id int);
                INSERT INTO products SELECT n, string_agg(md5(n || '-' || part), '')
                  FROM generate_series(0, 99) n, generate_series(1, 128) part GROUP BY n""");
        database.execute("INSERT INTO orders SELECT n, n % 100 FROM generate_series(1, 70000) n");
        database.execute("""
                CREATE MATERIALIZED VIEW lines AS SELECT o.id, description FROM orders o JOIN products p ON p.id = product_id""");
        database.execute("CREATE SNAPSHOT closing");

        assertThat(database.queryLong("SELECT sum(length(description)) FROM lines AS OF "
                        + database.queryLong("SELECT timestamp FROM lockstep.snapshots")))
                .isEqualTo(70_000L * 4096);
    }

    @Test
    void readsManySnapshotsOfALargeCatalog() throws Exception {
        String columns =
                IntStream.range(0, 400).mapToObj("column_%d int"::formatted).collect(Collectors.joining(","));
        database.execute(IntStream.range(0, 200)
                .mapToObj(index -> "CREATE TABLE wide_%d (%s)".formatted(index, columns))
                .collect(Collectors.joining(";")));
        database.execute("CREATE TABLE rates (rate int); INSERT INTO rates VALUES (7)");
        for (int index = 0; index < 30; index++) {
            database.execute("CREATE SNAPSHOT closing_" + index);
        }

        for (String timestamp : database.queryRows("SELECT timestamp FROM lockstep.snapshots")) {
            assertThat(database.queryLong("SELECT rate FROM rates AS OF " + timestamp))
                    .isEqualTo(7);
        }

        runInOpenSessions("SELECT rate FROM rates AS OF ");
        for (String retainingPrefix : List.of(
                "BEGIN; SELECT rate FROM rates AS OF ",
                "BEGIN; INSERT INTO rates SELECT rate FROM rates AS OF ",
                "DECLARE held CURSOR WITH HOLD FOR SELECT rate FROM rates AS OF ")) {
            assertThatThrownBy(() -> runInOpenSessions(retainingPrefix))
                    .as(retainingPrefix)
                    .hasFieldOrPropertyWithValue("SQLState", "53000");
        }
    }

    /** Runs {@code prefix} with each snapshot's timestamp, in sessions that stay open until the last has run. */
    private void runInOpenSessions(String prefix) throws Exception {
        List<Connection> sessions = new ArrayList<>();
        try {
            for (String timestamp : database.queryRows("SELECT timestamp FROM lockstep.snapshots")) {
                sessions.add(database.factory().connect());
                try (Statement statement = sessions.getLast().createStatement()) {
                    statement.execute(prefix + timestamp);
                }
            }
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
    }
}
