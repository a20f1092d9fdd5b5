package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** AS OF a timestamp between the last checkpoint of release 0.1.0 and the upgrade. */
@Tag("fixed-ports")
@Timeout(600)
final class AsOfBeforeUpgradeIT {
    @Test
    void readsAViewWhoseSemanticsHaveChanged(@TempDir Path directory) throws Exception {
        ReleasedArchives.extractArchive("0.1.0.tar.xz", directory);
        long timestamp = new ObjectMapper()
                .readTree(directory.resolve("expected/reply").toFile())
                .required("timestamp")
                .asLong();
        try (var _ = ReleasedArchives.lockPorts()) {
            try {
                Database lockstep = ReleasedArchives.startCluster(directory.resolve("cluster"))
                        .getDatabase();
                waitUntil(() -> assertThat(lockstep.queryRows("TABLE corrected_function"))
                        .isNotEmpty());
                waitUntil(() -> assertThat(lockstep.queryRows("SELECT * FROM category_totals AS OF " + timestamp))
                        .isNotEmpty());

                assertThat(lockstep.queryRows("SELECT * FROM corrected_function AS OF " + timestamp))
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(lockstep.queryRows(
                                "SELECT regexp_replace(name || 'x', '(.*?)(\\d+)(.*)', '\\2'), count(*) FROM items GROUP BY 1 AS OF "
                                        + timestamp));
            } finally {
                LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
            }
        }
    }
}
