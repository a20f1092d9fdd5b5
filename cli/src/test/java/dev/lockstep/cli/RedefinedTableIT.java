package dev.lockstep.cli;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens a cluster of build 275f6512 with halted workers, which {@code write-redefined-table.sh} wrote. */
@Tag("fixed-ports")
@Timeout(600)
final class RedefinedTableIT {
    @Test
    void replaysTheInsertThatHaltedTheWorkers(@TempDir Path directory) throws Exception {
        try (FileChannel _ = ReleasedArchives.lockPorts()) {
            ReleasedArchives.extractArchive("redefined-table.tar.xz", directory);
            try {
                Database lockstep = ReleasedArchives.startCluster(directory.resolve("cluster"))
                        .getDatabase();
                lockstep.waitForRows("SELECT count(*), sum(value) FROM events", List.of("3|6"));
                lockstep.waitForRows("TABLE answer", List.of("2"));
            } finally {
                LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
            }
        }
    }
}
