package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.testing.PostgresServer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses MinIO if {@code TEST_PROGRAMS_BIN} is set, and otherwise a directory. */
@Timeout(300)
final class BackupIT {
    @TempDir
    private Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private LockstepCommand command = CHECKOUT;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void restoresATimestampBetweenTwoBackupsOnALargerCluster() throws Exception {
        String location = createLocation();
        Path originalDirectory = directory.resolve("original");
        RunningCluster original = new RunningCluster(
                originalDirectory, CHECKOUT, "--node-option checkpoint-interval=1s --node-option threads=1");
        resources.add(original::stopNodes);
        String backupArguments = "backup %s --data-directory %s".formatted(location, originalDirectory);
        LockstepClient client = connect(original);
        client.execute("""
                CREATE TABLE payments (id bigint PRIMARY KEY);
                CREATE TABLE notes (body text);
                CREATE MATERIALIZED VIEW total AS SELECT count(*) AS row_count FROM payments""");
        client.execute("INSERT INTO notes SELECT md5(n::text) FROM generate_series(1, 50000) n");
        long earlyTimestamp = commitPayments(client, 1, 100);
        waitUntil(() -> assertThat(CHECKOUT.runForJson("cluster status --data-directory " + originalDirectory)
                        .get("checkpoint_timestamp")
                        .asLong())
                .isGreaterThan(earlyTimestamp));
        long firstBytes =
                command.runForJson(backupArguments).get("copied_bytes").asLong();

        client.execute("CREATE MATERIALIZED VIEW newest AS SELECT max(id) AS id FROM payments");
        long chosenTimestamp = commitPayments(client, 101, 200);
        long lostTimestamp = commitPayments(client, 201, 300);
        client.execute("DROP TABLE payments CASCADE");
        assertThat(command.runForJson(backupArguments).get("copied_bytes").asLong())
                .isLessThan(firstBytes / 2);
        original.stopNodes();

        Path restoredDirectory = directory.resolve("restored");
        String restoreArguments =
                "restore %s --timestamp %d --data-directory %s --workers 4 --log-nodes 4 --node-option threads=2"
                        .formatted(location, chosenTimestamp, restoredDirectory);
        resources.add(() -> CHECKOUT.run("cluster stop --data-directory " + restoredDirectory));
        command.run(restoreArguments);

        LockstepClient restored = connect(new RunningCluster(restoredDirectory));
        assertThat(restored.query("SELECT row_count, id, (SELECT count(DISTINCT body) FROM notes) FROM total, newest")
                        .getRow(0))
                .containsExactly(200L, 200L, 50_000L);
        assertThat(restored.getLastSequence("payments")).isEqualTo(200);
        assertThatThrownBy(
                        () -> restored.subscribe(SubscriptionRequest.of("total").withCursor(lostTimestamp), _ -> {})
                                .getCompletion()
                                .join())
                .satisfies(failure ->
                        assertThat(LockstepException.from(failure).getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
        Map<List<Object>, Long> feedRows = new ConcurrentHashMap<>(Map.of(List.of(100L), 1L));
        restored.subscribe(
                SubscriptionRequest.of("total").withCursor(earlyTimestamp),
                event -> event.getChanges("total").applyTo(feedRows));
        commitPayments(restored, 151, 250);
        waitUntil(() -> assertThat(feedRows).isEqualTo(Map.of(List.of(250L), 1L)));
        assertThatThrownBy(() -> command.run(restoreArguments)).hasMessageContaining("a restore needs a new cluster");
    }

    /** Commits one payment for each sequence number of an inclusive range, and returns the last timestamp. */
    private static long commitPayments(LockstepClient client, long firstSequence, long lastSequence) {
        TableDefinition table = client.getTable("payments");
        try (Producer producer = client.createProducer("payments", firstSequence)) {
            List<CompletableFuture<Commit>> commits = LongStream.rangeClosed(firstSequence, lastSequence)
                    .mapToObj(id -> producer.beginTransaction()
                            .insert(table)
                            .set("id", id)
                            .commit())
                    .toList();
            return commits.getLast().join().timestamp();
        }
    }

    private LockstepClient connect(RunningCluster cluster) {
        LockstepClient client =
                LockstepClient.connect(cluster.getUrl("client_url").toString());
        resources.add(client);
        return client;
    }

    private String createLocation() throws Exception {
        String programs = System.getenv("TEST_PROGRAMS_BIN");
        Path bucketDirectory = Files.createDirectories(directory.resolve("storage/backups"));
        if (programs == null) {
            return bucketDirectory.toString();
        }
        int port = PostgresServer.findFreePort();
        ProcessBuilder server = new ProcessBuilder(
                        programs + "/minio",
                        "server",
                        "--address",
                        "127.0.0.1:" + port,
                        bucketDirectory.getParent().toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        server.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        "backup",
                        "MINIO_ROOT_PASSWORD",
                        "backup-password",
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        Process process = server.start();
        resources.add(() -> process.destroyForcibly().waitFor());
        waitUntil(() -> URI.create("http://127.0.0.1:%d/minio/health/cluster".formatted(port))
                .toURL()
                .openStream()
                .close());
        command = new LockstepCommand(
                CHECKOUT.launcher(),
                "-Daws.endpointUrl=http://127.0.0.1:%d -Daws.region=us-east-1 -Daws.accessKeyId=backup -Daws.secretAccessKey=backup-password"
                        .formatted(port));
        return "s3://backups/bank";
    }
}
