package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.syntax.StatementSyntax.CreateView;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.testing.PostgresServer;
import dev.lockstep.testing.S3Server;
import dev.lockstep.testing.TreasuryTransactions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses every disk of a treasury cluster under load, and restores it from S3. */
final class BackupIT {
    private static final Path EXAMPLE_DIRECTORY = LockstepCommand.PROJECT_DIRECTORY.resolve("examples/treasury");
    private static final LockstepCommand COMMAND = new LockstepCommand(
            LockstepCommand.CHECKOUT.launcher(),
            "-Xmx1g -XX:TieredStopAtLevel=1",
            S3Server.CLIENT_ENVIRONMENT.entrySet().stream()
                    .map(Object::toString)
                    .toList());

    /** The SQL of each committed transaction, and the cursor of a read between it and the next. */
    private record Commit(String sql, String cursor) {
        long getTimestamp() {
            return Long.parseLong(cursor.substring(0, cursor.indexOf('-')));
        }
    }

    private final TreasuryTransactions transactions = new TreasuryTransactions();
    private final List<Commit> commits = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory);
    }

    @Test
    void restoresAllViewsAtRandomTimestampOnOtherNodeCount() throws Exception {
        try (S3Server s3 = new S3Server(directory.resolve("s3"))) {
            String archive = s3.formatLocation("treasury");
            RunningCluster original = new RunningCluster(
                    directory.resolve("original"),
                    COMMAND,
                    "--sequencers 1 --node-option checkpoint-interval=2s --node-option archive-base-interval=5s --node-option archive="
                            + archive);
            original.getDatabase()
                    .execute(
                            Files.readString(EXAMPLE_DIRECTORY.resolve("schema.sql"))
                                    + Files.readString(EXAMPLE_DIRECTORY.resolve("views.sql"))
                                    + "CREATE TABLE commits (number int PRIMARY KEY); CREATE USER auditor PASSWORD 'ledger-secret'; GRANT SELECT ON commits TO auditor");
            commitTransaction(
                    original.getDatabase(),
                    transactions.generateLoad() + transactions.generateTraffic(300, Instant.now()));
            waitUntilArchived(original);
            runTrafficUntilDisaster(original);

            Matcher range = Pattern.compile("timestamps (\\d+) .* to (\\d+)")
                    .matcher(COMMAND.run("backup --verify " + archive));
            assertThat(range.find()).isTrue();
            List<Commit> restorable = commits.subList(0, commits.size() - 1).stream()
                    .filter(commit -> commit.getTimestamp() >= Long.parseLong(range.group(1))
                            && commit.getTimestamp() <= Long.parseLong(range.group(2)))
                    .toList();
            assertThat(range.find()).as("whether the archive has a gap").isFalse();
            Commit target = restorable.get(new Random(1).nextInt(restorable.size() / 2, restorable.size()));
            Database restored = restoreAfterInterruption(archive, target).getDatabase();

            assertViewsEqualPostgres(restored, target);
            restored.execute("BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE branch_balance AFTER '%s'; FETCH 1 FROM feed"
                    .formatted(target.cursor));
            assertThatThrownBy(() -> restored.execute(
                            "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE branch_balance AFTER '%s'; FETCH 1 FROM feed"
                                    .formatted(commits.getLast().cursor)))
                    .hasMessageContaining("history");
            assertThat(restored.queryRows("SELECT name FROM lockstep.users")).contains("auditor");
            waitUntil(() -> restored.execute("INSERT INTO commits VALUES (-1) ON CONFLICT DO NOTHING"));
            assertThat(restored.queryLong("SELECT count(*) FROM commits")).isEqualTo(commits.indexOf(target) + 2);
        }
        RunningCluster.stopClustersIn(directory);
        assertDamagedBackupStartsNoCluster();
    }

    private void runTrafficUntilDisaster(RunningCluster cluster) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> traffic = executor.submit(() -> {
                while (true) {
                    commitTransaction(cluster.getDatabase(), transactions.generateTraffic(5, Instant.now()));
                    Thread.sleep(50);
                }
            });
            try {
                for (String nodeId : cluster.listNodeIds("log")) {
                    cluster.sendSignal("KILL", nodeId);
                    waitUntilArchived(cluster);
                    cluster.startNodes();
                }
                String backup = "backup %s --data-directory %s"
                        .formatted(directory.resolve("backup"), directory.resolve("original"));
                COMMAND.runUntil(
                        backup,
                        () -> assertThat(directory.resolve("backup/input")).exists());
                COMMAND.run(backup);
                int commitCount = commits.size();
                waitUntil(() -> assertThat(commits).hasSizeGreaterThan(commitCount + 2));
                waitUntilArchived(cluster);
                cluster.stopNodes();
            } finally {
                traffic.cancel(true);
            }
        }
        MoreFiles.deleteRecursively(directory.resolve("original"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** The row in {@code commits} shows whether an attempt with an unknown outcome has applied. */
    private void commitTransaction(Database database, String sql) throws InterruptedException {
        waitUntil(() -> {
            if (database.queryLong("SELECT count(*) FROM commits") == commits.size()) {
                database.execute("BEGIN; INSERT INTO commits VALUES (%d); %s COMMIT".formatted(commits.size(), sql));
            }
            commits.add(new Commit(sql, database.queryCursor("SELECT count(*) FROM commits")));
        });
    }

    private static void waitUntilArchived(RunningCluster cluster) throws InterruptedException {
        long timestamp = System.currentTimeMillis();
        waitUntil(() -> assertThat(
                        cluster.fetchStatus().at("/archive/archived_timestamp").asLong())
                .isGreaterThan(timestamp));
    }

    private RunningCluster restoreAfterInterruption(String archive, Commit target) throws Exception {
        Path restored = directory.resolve("restored");
        String restore = "restore %s --data-directory %s --timestamp %d --workers 4 --log-nodes 1 --gateways 1"
                .formatted(archive, restored, target.getTimestamp());
        COMMAND.runUntil(
                restore, () -> assertThat(restored.resolve("nodes/log-0")).isDirectoryContaining("glob:**/blobs-*"));
        assertThat(COMMAND.runExpectingFailure("cluster start --data-directory " + restored))
                .contains("unfinished restore");
        assertThat(COMMAND.run(restore)).contains("Restored timestamp " + target.getTimestamp(), "The views match");
        return RunningCluster.attach(restored, COMMAND);
    }

    private void assertViewsEqualPostgres(Database restored, Commit target) throws Exception {
        Map<String, String> queries = new LinkedHashMap<>();
        for (ParsedStatement statement : SqlParser.parse(Files.readString(EXAMPLE_DIRECTORY.resolve("views.sql")))) {
            CreateView view = (CreateView) statement.syntax();
            queries.put(
                    view.name(),
                    view.queryText()
                            .replace(
                                    "now()",
                                    "timestamptz '%s'".formatted(Instant.ofEpochMilli(target.getTimestamp()))));
        }
        // The views that depend on the time are read first, while AS OF reaches the target. The others have not changed
        // since.
        Map<String, List<String>> actualRows = new TreeMap<>();
        for (boolean dependsOnTime : List.of(true, false)) {
            Set<String> names = Maps.filterValues(queries, query -> query.contains("timestamptz '") == dependsOnTime)
                    .keySet();
            String suffix = dependsOnTime ? " AS OF " + target.getTimestamp() : "";
            waitUntil(() -> {
                try (Connection connection = restored.factory().connect()) {
                    actualRows.putAll(
                            queryAll(connection, Maps.toMap(names, name -> "SELECT * FROM " + name + suffix)));
                }
            });
        }
        PostgresServer server = PostgresServer.getShared();
        try (Connection postgres = server.connect(server.createDatabase());
                Statement statement = postgres.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC';" + Files.readString(EXAMPLE_DIRECTORY.resolve("schema.sql")));
            for (Commit commit : commits.subList(0, commits.indexOf(target) + 1)) {
                statement.execute(commit.sql);
            }
            statement.execute("ANALYZE");
            for (Map.Entry<String, String> view : queries.entrySet()) {
                statement.execute("CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
            }
            queryAll(postgres, Maps.toMap(queries.keySet(), name -> "SELECT * FROM " + name))
                    .forEach((name, expectedRows) ->
                            assertThat(actualRows.get(name)).as(name).isEqualTo(expectedRows));
        }
        assertThat(actualRows).hasSize(250);
        assertThat(actualRows.values()).filteredOn(List::isEmpty).hasSizeLessThan(100);
    }

    /** Returns each query's sorted rows, without the trailing zeros of numbers. */
    private static Map<String, List<String>> queryAll(Connection connection, Map<String, String> queries)
            throws SQLException {
        Map<String, List<String>> results = new TreeMap<>();
        for (Map.Entry<String, String> query : queries.entrySet()) {
            results.put(
                    query.getKey(),
                    Database.queryRows(connection, query.getValue()).stream()
                            .map(row -> row.replaceAll("(\\.\\d*[1-9])0+\\b|\\.0+\\b", "$1"))
                            .sorted()
                            .toList());
        }
        return results;
    }

    private void assertDamagedBackupStartsNoCluster() throws Exception {
        Path backup = directory.resolve("backup");
        assertThat(COMMAND.run("backup --verify " + backup)).contains("Restorable");
        Archive archive = Archive.open(ArchiveLocation.parseLocation(backup.toString()), Threads.createStandalone());
        Path pack = backup.resolve(
                archive.findBase(Long.MAX_VALUE).statePacks().getLast().name());
        Files.write(pack, Arrays.copyOf(Files.readAllBytes(pack), 20));
        Path damaged = directory.resolve("damaged");

        assertThat(COMMAND.runExpectingFailure("backup --verify " + backup)).contains(pack + " is corrupt");
        assertThat(COMMAND.runExpectingFailure(
                        "restore %s --data-directory %s --sequencers 1 --log-nodes 1 --workers 1 --gateways 1"
                                .formatted(backup, damaged)))
                .contains(pack + " is corrupt");
        assertThat(RunningCluster.attach(damaged, COMMAND).fetchNodes())
                .allMatch(node -> node.get("state").asText().equals("stopped"));
    }
}
