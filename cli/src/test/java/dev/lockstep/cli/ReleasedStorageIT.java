package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.lockstep.testing.KnownBug;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the pools, indexes, snapshots, archives and cold objects of release 0.2.0, which {@code write-storage.sh} wrote. */
@Timeout(600)
final class ReleasedStorageIT {
    private static final String DOCUMENTS_QUERY = "SELECT count(DISTINCT md5(body)), sum(id) FROM documents";

    @TempDir
    private Path directory;

    private LockstepCommand command;

    @BeforeEach
    void extractArchive() throws Exception {
        ReleasedArchives.extractArchive("0.2.0-storage.tar.xz", directory);
        command = ReleasedArchives.createCommand(directory);
    }

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory);
    }

    @Test
    @Tag("fixed-ports")
    void opensTheDirectoryAndContinuesItsArchive() throws Exception {
        try (FileChannel _ = ReleasedArchives.lockPorts()) {
            command.run(
                    "cluster start --data-directory %1$s/cluster --node-option archive=%1$s/archive --node-option cold-storage=%1$s/cold"
                            .formatted(directory));
            RunningCluster cluster = RunningCluster.attach(directory.resolve("cluster"), command);
            Database database = cluster.getDatabase();
            verifyContents(database, "last");

            waitUntil(() -> database.execute("INSERT INTO accounts VALUES (500, 50, 1) ON CONFLICT DO NOTHING"));
            database.waitForRows("SELECT highest FROM pooled_totals WHERE branch = 50", List.of("1.00"));
            long timestamp = database.queryLong("SELECT (extract(epoch FROM now()) * 1000)::bigint");
            waitUntil(() -> assertThat(
                            cluster.fetchStatus().findPath("archived_timestamp").asLong())
                    .isGreaterThanOrEqualTo(timestamp));
            cluster.stopNodes();
        }
        restoreCluster("archive").waitForRows("SELECT total FROM branch_totals WHERE branch = 50", List.of("1.00"));
    }

    @ParameterizedTest
    @CsvSource({"archive, last", "backup, backup"})
    void restoresEachLocation(String location, String resultsName) throws Exception {
        Database database = restoreCluster(location);
        verifyContents(database, resultsName);

        waitUntil(() -> database.execute("ALTER MATERIALIZED VIEW IF EXISTS branch_totals RENAME TO renamed_totals"));
        verifyResults(database, "snapshot", " AS OF " + database.queryLong("SELECT timestamp FROM lockstep.snapshots"));
    }

    @Test
    void startsAStandbyBeforeItsPrimaryIsUpgraded() throws Exception {
        assertThat(startStandby()).contains("upgrade the primary, or promote this cluster");

        Database database =
                RunningCluster.attach(directory.resolve("standby"), command).getDatabase();
        assertThat(database.queryLong("SELECT count(*) FROM accounts")).isEqualTo(200);
        assertThatThrownBy(() -> database.execute("TABLE branch_totals")).hasMessageContaining("On a standby");
        command.run("cluster promote --discard-after 1 --data-directory " + directory.resolve("standby"));
        verifyResults(database, "last", "");
    }

    @Test
    @KnownBug(id = "R1148", failure = "(?s)the read of a view.*needs the upgrade of its primary")
    void servesViewsInAStandbyBeforeItsPrimaryIsUpgraded() throws Exception {
        startStandby();

        Database database =
                RunningCluster.attach(directory.resolve("standby"), command).getDatabase();
        assertThatCode(() -> database.execute("TABLE branch_totals"))
                .as("the read of a view")
                .doesNotThrowAnyException();
    }

    private String startStandby() throws Exception {
        return command.run(
                ("cluster start --data-directory %1$s/standby --standby-of %1$s/archive --sequencers 1 --log-nodes 1 --workers 1"
                                + " --gateways 1 --pool risk=1 --node-option threads=1")
                        .formatted(directory));
    }

    private Database restoreCluster(String location) throws Exception {
        command.run("backup --verify " + directory.resolve(location));
        command.run("restore %s --data-directory %s/restored --log-nodes 1 --sequencers 1 --node-option threads=1"
                .formatted(directory.resolve(location), directory));
        return RunningCluster.attach(directory.resolve("restored"), command).getDatabase();
    }

    private void verifyContents(Database database, String resultsName) throws Exception {
        verifyResults(database, resultsName, "");
        verifyResults(database, "snapshot", " AS OF " + database.queryLong("SELECT timestamp FROM lockstep.snapshots"));
        assertThat(database.queryLong("SELECT count(*) FROM pg_indexes WHERE indexname NOT LIKE '%pkey'"))
                .isEqualTo(3);
        assertThat(database.queryRows("SELECT id FROM documents WHERE id IN (7, 8)"))
                .containsExactly("8");
        assertThat(database.queryLong("SELECT count(*) FROM accounts WHERE branch = 0 AND id <= 190"))
                .isEqualTo(27);
    }

    private void verifyResults(Database database, String resultsName, String suffix) throws Exception {
        List<Path> files = MoreFiles.listFiles(directory.resolve("expected").resolve(resultsName));
        assertThat(files).hasSize(5);
        for (Path file : files) {
            String query = file.endsWith("documents") ? DOCUMENTS_QUERY : "SELECT * FROM " + file.getFileName();
            database.waitForRows(query + suffix, Files.readAllLines(file));
        }
    }
}
