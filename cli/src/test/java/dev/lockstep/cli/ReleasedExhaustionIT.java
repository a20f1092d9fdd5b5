package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the clusters whose workers exhaust their heap at every start of build 275f6512, which {@code write-exhausted-workers.sh} wrote, with the same heap. */
@Tag("fixed-ports")
@Timeout(600)
final class ReleasedExhaustionIT {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
            small-chunks; SELECT (SELECT count(*) FROM events), (TABLE totals); 0|0
            recursive-views; SELECT (SELECT count(*) FROM members_1), (SELECT count(*) FROM members_150); 1200|1200
            """)
    void appliesTheRecordsThatHaltedTheWorkers(String name, String query, String expectedRow, @TempDir Path directory)
            throws Exception {
        Path clusterDirectory = directory.resolve(name);
        try (FileChannel _ = ReleasedArchives.lockPorts()) {
            ReleasedArchives.extractArchive("exhausted-workers.tar.xz", directory);
            LockstepCommand command = ReleasedArchives.createCommand(clusterDirectory);
            try {
                LockstepCommand limited = new LockstepCommand(command.launcher(), "-Xmx256m", command.environment());
                limited.run("cluster start --data-directory " + clusterDirectory);
                RunningCluster cluster = RunningCluster.attach(clusterDirectory, limited);

                cluster.getDatabase().waitForRows(query, List.of(expectedRow));
                assertThat(cluster.readLogs()).doesNotContain("OutOfMemoryError");
            } finally {
                LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + clusterDirectory);
            }
        }
    }
}
