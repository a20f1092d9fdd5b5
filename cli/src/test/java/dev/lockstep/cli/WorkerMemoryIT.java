package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Workers whose heap and memory budget are smaller than their text. The tests share one cluster and run in order. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class WorkerMemoryIT {
    private static final int ROW_COUNT = 150_000;
    private static final int BODY_LENGTH = 1000;
    private static final String CONTENT_QUERY =
            "SELECT count(*) FROM docs WHERE body = repeat(lpad(id::text, 10, '.'), 100)";

    private static RunningCluster cluster;
    private static Database database;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new RunningCluster(
                directory,
                new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx256m -Xms256m -XX:MaxNewSize=64m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=2 --node-option memory-budget=24MB --node-option spill-limit=200MB");
        database = cluster.getDatabase();
        database.execute("""
            CREATE TABLE docs (id bigint PRIMARY KEY, body text NOT NULL);
            CREATE TABLE notes (id bigint, body text);
            CREATE MATERIALIZED VIEW total AS SELECT sum(length(body)) AS byte_count FROM docs;
            CREATE MATERIALIZED VIEW bodies AS SELECT id, body FROM docs;
            """);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    @AfterEach
    void checkWorkersAreRunning() throws Exception {
        assertThat(listWorkers())
                .hasSize(2)
                .allMatch(worker -> worker.get("state").asText().equals("running"));
    }

    @Test
    @Order(1)
    void appliesATransactionThatExceedsTheHeapAndFailsOnlyTheViewThatRepeatsIt() throws Exception {
        copyRows("docs", ROW_COUNT);

        assertThat(database.queryLong("SELECT * FROM total")).isEqualTo((long) ROW_COUNT * BODY_LENGTH);
        assertThat(database.queryLong(CONTENT_QUERY)).isEqualTo(ROW_COUNT);
        assertThatThrownBy(() -> database.queryRows("SELECT * FROM bodies WHERE id = 1"))
                .hasMessageContaining("max_operator_heap=");
        Database.waitUntil(() -> assertThat(listWorkers()).allSatisfy(worker -> {
            assertThat(worker.get("value_bytes").asLong()).isGreaterThan((long) ROW_COUNT * BODY_LENGTH);
            assertThat(worker.get("state_bytes").asLong()
                            - worker.get("spilled_bytes").asLong())
                    .isLessThan(32 << 20);
        }));
    }

    @Test
    @Order(2)
    @EnabledOnOs(OS.LINUX)
    void restoresReplicasWhoseSpillFilesAreCorrupt() throws Exception {
        for (JsonNode worker : listWorkers()) {
            flipSpilledBits(worker.get("pid").asText());
        }

        long[] rowCount = new long[1];
        Database.waitUntil(() -> rowCount[0] = database.queryLong(CONTENT_QUERY));

        assertThat(rowCount[0]).isEqualTo(ROW_COUNT);
        assertThat(cluster.readLogs()).contains("Discarding the corrupt state");
    }

    @Test
    @Order(3)
    void refusesWritesBeyondTheSpillLimitButNotDeletes() throws Exception {
        Database.waitUntil(() -> assertThat(listWorkers())
                .allMatch(worker -> worker.get("health").asText().equals("serving")));

        assertThatThrownBy(() -> copyRows("notes", 3 * ROW_COUNT)).hasStackTraceContaining("spill-limit=");
        assertThatThrownBy(() -> database.execute("UPDATE docs SET body = repeat(id::text, 20000)"))
                .hasMessageContaining("exceed");
        database.execute("DELETE FROM docs WHERE id >= 10");

        assertThat(database.queryLong("SELECT count(*) FROM notes")).isZero();
        assertThat(database.queryLong(CONTENT_QUERY)).isEqualTo(10);
    }

    @Test
    @Order(4)
    void splitsAChunkThatAnUpdateEnlarges() throws Exception {
        copyRows("notes", 1000);
        database.execute(
                "CREATE MATERIALIZED VIEW note_total AS SELECT count(*) AS row_count, sum(length(body)) FROM notes");

        database.execute("UPDATE notes SET body = repeat(body, 20) WHERE id % 2 = 0");

        assertThat(database.queryRows("SELECT count(DISTINCT id), sum(length(body)) FROM notes"))
                .containsExactly("1000|10500000");
        assertThat(database.queryRows("SELECT * FROM note_total")).containsExactly("1000|10500000");
    }

    private static List<JsonNode> listWorkers() throws Exception {
        return cluster.fetchNodes()
                .filter(node -> node.get("role").asText().equals("worker"))
                .toList();
    }

    private static void copyRows(String tableName, int rowCount) throws SQLException, IOException {
        try (Connection connection = database.factory().connect();
                Writer writer = new OutputStreamWriter(
                        new PGCopyOutputStream(
                                connection.unwrap(PGConnection.class), "COPY %s FROM STDIN".formatted(tableName)),
                        StandardCharsets.UTF_8)) {
            for (int id = 0; id < rowCount; id++) {
                writer.write(id + "\t" + "%10d".formatted(id).replace(' ', '.').repeat(BODY_LENGTH / 10) + "\n");
            }
        }
    }

    /** Flips a bit in every 64th page of the unlinked spill files of a worker of this test. */
    private static void flipSpilledBits(String pid) throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", pid, "fd"))) {
            // Each file has a second descriptor for direct reads.
            Set<Path> files = new HashSet<>();
            for (Path descriptor :
                    descriptors.filter(WorkerMemoryIT::isSpillFile).toList()) {
                if (files.add(Files.readSymbolicLink(descriptor))) {
                    flipBits(descriptor);
                }
            }
        }
    }

    private static void flipBits(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long offset = 100; offset < file.length(); offset += 64 * 4096) {
                file.seek(offset);
                int value = file.read();
                file.seek(offset);
                file.write(value ^ 1);
            }
        }
    }

    private static boolean isSpillFile(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().contains(".spill");
        } catch (IOException _) {
            return false;
        }
    }
}
