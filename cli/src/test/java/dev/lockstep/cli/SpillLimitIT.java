package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Small writes that would take far more than the workers' 224 MB. */
@Timeout(600)
final class SpillLimitIT {
    private static RunningCluster cluster;
    private static Database database;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new RunningCluster(
                directory,
                LockstepCommand.CHECKOUT,
                "--log-nodes 1 --sequencers 1 --node-option threads=2 --node-option memory-budget=24MB --node-option spill-limit=200MB");
        database = cluster.getDatabase();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    /** Columns of NULLs encode in almost nothing. */
    @Test
    void refusesRowsWhoseStateExceedsTheSpillLimit() throws Exception {
        String columns = IntStream.range(0, 200)
                .mapToObj(index -> "c" + index + " bigint")
                .collect(Collectors.joining(", "));
        database.execute("CREATE TABLE sparse (id bigint PRIMARY KEY, %s)".formatted(columns));
        String lines = IntStream.range(0, 200_000).mapToObj(id -> id + "\n").collect(Collectors.joining());

        try (Connection connection = database.factory().connect()) {
            assertThatThrownBy(() -> connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY sparse (id) FROM STDIN", new StringReader(lines)))
                    .hasMessageContaining("spill-limit=");
        }
        assertThat(database.queryLong("SELECT count(*) FROM sparse")).isZero();
    }

    @Test
    void freesTheTextThatAViewComputesAndDiscards() throws Exception {
        database.execute("""
            CREATE TABLE labels (id int PRIMARY KEY);
            CREATE MATERIALIZED VIEW padded AS SELECT sum(length(rpad(id::text, 4000))) FROM labels""");

        database.execute("INSERT INTO labels SELECT id FROM generate_series(1, 100000) AS id");

        assertThat(database.queryLong("SELECT * FROM padded")).isEqualTo(400_000_000);
    }
}
