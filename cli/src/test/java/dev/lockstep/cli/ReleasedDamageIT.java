package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens a cluster of build 275f6512 with a wrong pool and halted workers, which {@code write-damaged-workers.sh} wrote, with the same heap. */
@Tag("fixed-ports")
@Timeout(600)
final class ReleasedDamageIT {
    private static Path directory;
    private static FileChannel portLock;
    private static RunningCluster cluster;
    private static Database lockstep;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        portLock = ReleasedArchives.lockPorts();
        ReleasedArchives.extractArchive("damaged-workers.tar.xz", directory);
        LockstepCommand command = ReleasedArchives.createCommand(directory.resolve("cluster"));
        cluster = new RunningCluster(
                directory.resolve("cluster"),
                new LockstepCommand(command.launcher(), "-Xmx256m", command.environment()),
                "");
        lockstep = cluster.getDatabase();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
        portLock.close();
    }

    @Test
    void seedsTheWrongPoolAgainAndExpiresItsCursors() throws Exception {
        List<String> expectedTotal = Files.readAllLines(directory.resolve("expected/total"));
        String cursor = Files.readString(directory.resolve("expected/cursor")).strip();

        lockstep.waitForRows("SELECT sum(balance) FROM accounts", expectedTotal);
        lockstep.waitForRows("TABLE pooled_total", expectedTotal);

        waitUntil(() -> assertThatThrownBy(() -> lockstep.execute(
                        "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE pooled_total AFTER '%s'; FETCH 1 FROM feed"
                                .formatted(cursor)))
                .hasFieldOrPropertyWithValue("SQLState", ErrorCode.CURSOR_EXPIRED.getSqlState()));
    }

    @Test
    void finishesTheStoredBackfillWithThePublishedRows() throws Exception {
        lockstep.waitForRows("SELECT count(*), count(DISTINCT id) FROM deposit_values", List.of("20000|20000"));

        assertThat(cluster.readLogs()).doesNotContain("contradicts published output");
    }

    @Test
    void appliesTheRecordsThatHaltedTheWorkers() throws Exception {
        lockstep.waitForRows("SELECT id FROM contracts WHERE term > '1 day'", List.of("1"));
        for (int index = 1; index <= 8; index++) {
            lockstep.waitForRows(
                    "SELECT count(*) FROM copy_%1$d WHERE right(body, 2) = 'b%1$d'".formatted(index), List.of("1500"));
        }

        assertThat(cluster.readLogs()).doesNotContain("OutOfMemoryError");
    }
}
