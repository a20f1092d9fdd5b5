package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** AS OF a timestamp between the last checkpoint of release 0.1.0 and the upgrade. */
@Tag("fixed-ports")
@Timeout(600)
final class AsOfBeforeUpgradeIT {
    @ParameterizedTest
    @ValueSource(strings = {"PT2H", "P3D"})
    void readsAViewWhoseSemanticsHaveChanged(Duration outage, @TempDir Path directory) throws Exception {
        ReleasedArchives.extractArchive("0.1.0.tar.xz", directory);
        Path clusterDirectory = directory.resolve("cluster");
        long timestamp = new ObjectMapper()
                .readTree(directory.resolve("expected/reply").toFile())
                .required("timestamp")
                .asLong();
        try (var _ = ReleasedArchives.lockPorts()) {
            try {
                Database lockstep = new RunningCluster(
                                clusterDirectory, ReleasedArchives.createCommand(clusterDirectory, outage), "")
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

                waitUntil(() -> assertThat(lockstep.queryLong("SELECT extract(epoch FROM now())::bigint"))
                        .as("the cluster's time has crossed the outage")
                        .isGreaterThan(Duration.ofMillis(timestamp).plus(outage).toSeconds()));
                lockstep.execute("INSERT INTO items (id, category) VALUES (500, 'last')");
                assertThat(lockstep.queryLong("SELECT count(*) FROM category_totals WHERE category = 'last'"))
                        .isOne();
            } finally {
                LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + clusterDirectory);
            }
        }
    }
}
