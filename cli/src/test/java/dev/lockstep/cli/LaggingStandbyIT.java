package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class LaggingStandbyIT {
    private static final LockstepCommand COMMAND =
            new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx512m -XX:TieredStopAtLevel=1");

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory);
    }

    /** A view that the standby lacks may have been created before the client's cursor. */
    @Test
    void reportsItsLagInsteadOfAnUnknownName() throws Exception {
        Database standby = startStandby();

        String cursor = (System.currentTimeMillis() + 3_600_000) + "-1";
        for (String script : List.of(
                "SET min_timestamp = '%s'; TABLE later_view",
                "SET min_timestamp = '%s'; SELECT matviewname FROM pg_matviews",
                "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE later_view AFTER '%s'")) {
            assertThatThrownBy(() -> standby.execute(script.formatted(cursor)))
                    .hasMessageContaining("has not imported");
        }
        assertThatThrownBy(() -> standby.execute("TABLE later_view")).hasMessageContaining("does not exist");
    }

    @Test
    @KnownBug(id = "R594", failure = "later_view. does not exist")
    void reportsItsLagForATimestampThatIsAParameter() throws Exception {
        try (Connection connection = startStandby().factory().connect();
                PreparedStatement statement = connection.prepareStatement("TABLE later_view AS OF ?")) {
            statement.setLong(1, System.currentTimeMillis() + 3_600_000);
            assertThatThrownBy(statement::execute).hasMessageContaining("has not imported");
        }
    }

    private Database startStandby() throws Exception {
        startCluster("primary", "--node-option archive=");
        waitUntil(() -> COMMAND.run("backup --verify " + directory.resolve("archive")));
        return startCluster("standby", "--standby-of ");
    }

    private Database startCluster(String name, String archiveOption) throws Exception {
        COMMAND.run("cluster start --data-directory %s --sequencers 1 --log-nodes 1 --workers 1 --gateways 1 %s%s"
                .formatted(directory.resolve(name), archiveOption, directory.resolve("archive")));
        return RunningCluster.attach(directory.resolve(name), COMMAND).getDatabase();
    }
}
