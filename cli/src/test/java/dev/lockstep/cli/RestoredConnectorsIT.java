package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class RestoredConnectorsIT {
    @Test
    void pausesASinkAfterARestoreButNotAfterARestart(@TempDir Path parent) throws Exception {
        Path directory = parent.resolve("cluster");
        Path backup = parent.resolve("backup");
        RunningCluster cluster = new RunningCluster(directory);
        try (PostgresServer server = PostgresServer.start()) {
            Database lockstep = cluster.getDatabase();
            Database postgres = new Database(() -> server.connect("postgres"));
            lockstep.execute("CREATE TABLE postings (amount int)");
            lockstep.execute(
                    "CREATE MATERIALIZED VIEW total AS SELECT coalesce(sum(amount), 0) AS amount FROM postings");
            lockstep.execute("""
                    CREATE SINK reports FROM total INTO postgres
                    WITH (host = '127.0.0.1', port = %d, database = postgres, user = postgres)""".formatted(server.getPort()));
            postgres.waitForRows("SELECT amount FROM total", List.of("0"));
            cluster.stopNodes();
            LockstepCommand.runProgram(List.of("cp", "-a", directory.toString(), backup.toString()));
            cluster.startNodes();
            lockstep.execute("INSERT INTO postings VALUES (150)");
            postgres.waitForRows("SELECT amount FROM total", List.of("150"));

            cluster.stopNodes();
            Files.move(directory, parent.resolve("discarded"));
            Files.move(backup, directory);
            cluster.startNodes();
            lockstep.waitForRows(
                    "SELECT state FROM lockstep.connectors WHERE last_error LIKE '%was restored or copied%'",
                    List.of("paused"));
            assertThat(postgres.queryRows("SELECT amount FROM total")).containsExactly("150");
            lockstep.execute("ALTER SINK reports RESUME");
            postgres.waitForRows("SELECT amount FROM total", List.of("0"));

            cluster.stopNodes();
            cluster.startNodes();
            lockstep.execute("INSERT INTO postings VALUES (7)");
            postgres.waitForRows("SELECT amount FROM total", List.of("7"));
        } finally {
            cluster.stopNodes();
        }
    }
}
