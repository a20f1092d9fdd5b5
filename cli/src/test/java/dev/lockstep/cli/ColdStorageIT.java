package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.lockstep.server.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rows that have left the log node stay readable. The workers have no cache. */
@Timeout(600)
final class ColdStorageIT {
    private static final String QUERY = "SELECT count(DISTINCT md5(body)) FROM documents";
    private static final List<String> SCANS = List.of(
            "DELETE FROM documents WHERE body = 'absent'",
            "TRUNCATE documents",
            "CREATE MATERIALIZED VIEW longest AS SELECT max(length(body)) FROM documents",
            "CREATE INDEX ON documents (body)");
    private static final Pattern CLAIM_NAME = Pattern.compile(".*/claims/\\w{16}-(\\w{16})");
    private static final Pattern OBJECT_NAME = Pattern.compile(".*/\\w{6}(\\w{10})-\\w{16}-\\w{16}");
    private static final int ROW_COUNT = 20_000;
    private static final long MIN_MOVED_BYTES = 10 << 20;

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory.resolve("clusters"));
    }

    @Test
    void readsMovedRunsAfterAnOutage() throws Exception {
        Path store = directory.resolve("store");
        RunningCluster cluster = startCluster(Path.of("").toAbsolutePath().relativize(store));
        assertThat(new LocalCluster(directory.resolve("clusters/original")).readNodeOptions())
                .as("the options of a later start in another working directory")
                .containsEntry("cold-storage", store.toString());
        Database database = cluster.getDatabase();
        database.execute(
                "CREATE TABLE documents (body text); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM documents");
        database.execute("INSERT INTO documents SELECT repeat(md5(id::text), 32) FROM generate_series(1, %d) AS id"
                .formatted(ROW_COUNT));
        Database.waitUntil(() -> assertThat(sumFileBytes(store)).isGreaterThan(MIN_MOVED_BYTES));
        Database.waitUntil(() -> assertThat(listFiles(directory.resolve("clusters")).stream()
                        .filter(file -> file.toString().matches(".*/blobs-(checkpoint|copy|recent)-.*"))
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThan(MIN_MOVED_BYTES));
        assertThat(database.queryLong(QUERY)).isEqualTo(ROW_COUNT);

        cluster.stopNodes();
        long movedUptimeMillis = findMaxUptimeMillis(store, OBJECT_NAME);
        Path unmounted = Files.move(store, directory.resolve("unmounted"));
        cluster.startNodes();
        database.execute("INSERT INTO documents VALUES ('new')");
        assertThat(database.queryLong("SELECT * FROM total")).isEqualTo(ROW_COUNT + 1);
        Database.waitUntil(() -> assertThat(
                        cluster.fetchStatus().findPath("cold_storage_outage").asText())
                .contains("lacks this cluster's objects"));
        // The query fails after seconds, in which the gateway learns of the outage.
        assertThatThrownBy(() -> database.queryLong(QUERY)).isInstanceOf(SQLException.class);
        for (String scan : SCANS) {
            assertThatThrownBy(() -> database.execute(scan)).hasMessageContaining("cold storage is unreachable");
        }
        database.execute("CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a'); DELETE FROM notes");
        Files.move(unmounted, store);
        database.waitForRows(QUERY, List.of(String.valueOf(ROW_COUNT + 1)));
        Database.waitUntil(() -> database.execute(SCANS.getFirst()));

        // A restart cannot be told from that of a block-level clone, so its claim must cover all earlier objects.
        Database.waitUntil(
                () -> assertThat(findMaxUptimeMillis(store, CLAIM_NAME)).isGreaterThanOrEqualTo(movedUptimeMillis));
    }

    private static long findMaxUptimeMillis(Path store, Pattern namePattern) {
        return listFiles(store).stream()
                .map(file -> namePattern.matcher(file.toString()))
                .filter(Matcher::matches)
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name.group(1)))
                .max()
                .orElseThrow();
    }

    private RunningCluster startCluster(Path store) throws Exception {
        return new RunningCluster(
                Files.createDirectories(directory.resolve("clusters").resolve("original")),
                new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx512m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=1 --node-option checkpoint-interval=1s --node-option cache-limit=1MB"
                        + " --node-option cold-storage-age=1s --node-option cold-storage=" + store);
    }

    private static long sumFileBytes(Path store) {
        return listFiles(store).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** Tolerates concurrent deletions. */
    private static List<Path> listFiles(Path root) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile()))
                .filter(File::isFile)
                .map(File::toPath)
                .toList();
    }
}
