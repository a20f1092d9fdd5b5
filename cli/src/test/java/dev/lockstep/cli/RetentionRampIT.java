package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A retention that deletes many rows does so over many timestamps, and holds when its statement returns. */
@Timeout(600)
final class RetentionRampIT {
    private static final int ROW_COUNT = 600_000;

    private static RunningCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new RunningCluster(
                directory,
                new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx512m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=1");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    @ParameterizedTest
    @CsvSource({"keyless,''", "keyed,PRIMARY KEY"})
    void holdsWhenTheStatementReturns(String table, String constraint) throws Exception {
        Database database = cluster.getDatabase();
        database.execute("""
            CREATE TABLE %1$s (id bigint %2$s, created_at timestamptz);
            CREATE MATERIALIZED VIEW %1$s_count AS SELECT count(*) FROM %1$s;
            INSERT INTO %1$s VALUES (-1, now()), (-2, NULL), (-3, 'infinity'), (-4, '-infinity')""".formatted(table, constraint));
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 100_000) {
            database.execute("INSERT INTO %s SELECT id, to_timestamp(id) FROM generate_series(%d, %d) AS id"
                    .formatted(table, firstId, firstId + 99_999));
        }
        long startMillis = fetchTimeMillis(database);

        database.execute("ALTER TABLE %s SET (retention = '1 day', retention_column = created_at)".formatted(table));

        assertThat(database.queryLong("SELECT * FROM %s_count".formatted(table)))
                .isEqualTo(3);
        assertThat(database.queryLong("SELECT count(*) FROM " + table)).isEqualTo(3);
        assertThat(fetchTimeMillis(database) - startMillis)
                .as("the ramp's duration")
                .isGreaterThan(2_000);
    }

    @ParameterizedTest
    @CsvSource({"written,INSERT INTO written VALUES (to_timestamp(999999))", "altered,ALTER TABLE altered ADD note text"
    })
    void holdsAtTheCommitOfATransactionWithOtherEffects(String table, String statement) throws Exception {
        Database database = cluster.getDatabase();
        database.execute("CREATE TABLE %s (created_at timestamptz)".formatted(table));
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 100_000) {
            database.execute("INSERT INTO %s SELECT to_timestamp(id) FROM generate_series(%d, %d) AS id"
                    .formatted(table, firstId, firstId + 99_999));
        }

        CompletableFuture<Void> commit = CompletableFuture.runAsync(() -> database.tryExecute(
                "BEGIN; ALTER TABLE %s SET (retention = '1 day', retention_column = created_at); %s; COMMIT"
                        .formatted(table, statement)));

        while (!commit.isDone()) {
            assertThat(database.queryLong("SELECT count(*) FROM " + table)).isIn(0L, (long) ROW_COUNT);
        }
        assertThat(database.queryLong("SELECT count(*) FROM " + table)).isZero();
    }

    private static long fetchTimeMillis(Database database) throws SQLException {
        return database.queryLong("SELECT (1000 * extract(epoch FROM now()))::bigint");
    }
}
