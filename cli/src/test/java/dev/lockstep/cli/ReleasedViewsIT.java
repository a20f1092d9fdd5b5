package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens a cluster of build 275f6512 with wrong views, which {@code write-wrong-views.sh} wrote. */
@Tag("fixed-ports")
@Timeout(600)
final class ReleasedViewsIT {
    private static Path directory;
    private static FileChannel portLock;
    private static Database lockstep;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        portLock = ReleasedArchives.lockPorts();
        ReleasedArchives.extractArchive("wrong-views.tar.xz", directory);
        lockstep = ReleasedArchives.startCluster(directory.resolve("cluster")).getDatabase();
        lockstep.waitForRows("TABLE trade_count", List.of("2"));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
        portLock.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            converted;       *;                            1|5
            converted_count; *;                            1
            reachable;       *;                            1 2
            fees;            *;                            10.00 2.50
            paired;          *;                            1,2|USD,GBP
            deposit_values;  count(*), count(DISTINCT id); 20000|20000
            """)
    void rebuildsAWrongViewAndExpiresItsCursors(String name, String outputs, String expectedRows) throws Exception {
        lockstep.waitForRows("SELECT %s FROM %s".formatted(outputs, name), List.of(expectedRows.split(" ", -1)));

        waitUntil(() -> assertThatThrownBy(() -> resumeFeed(name))
                .hasFieldOrPropertyWithValue("SQLState", ErrorCode.CURSOR_EXPIRED.getSqlState()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"trade_count", "largest_trades", "latest_rates"})
    void keepsTheCursorsOfARightView(String name) throws Exception {
        waitUntil(() -> resumeFeed(name));
    }

    private static void resumeFeed(String name) throws Exception {
        lockstep.execute("BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE %s AFTER '%s'; FETCH 1 FROM feed"
                .formatted(
                        name,
                        Files.readString(directory.resolve("expected/cursor")).strip()));
    }
}
