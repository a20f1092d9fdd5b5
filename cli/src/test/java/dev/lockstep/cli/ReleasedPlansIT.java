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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens a cluster of build 5d6bf181 with wrong views and halted workers, which {@code write-wrong-plans.sh} wrote. */
@Tag("fixed-ports")
@Timeout(600)
final class ReleasedPlansIT {
    private static Path directory;
    private static FileChannel portLock;
    private static Database lockstep;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        portLock = ReleasedArchives.lockPorts();
        ReleasedArchives.extractArchive("wrong-plans.tar.xz", directory);
        lockstep = ReleasedArchives.startCluster(directory.resolve("cluster")).getDatabase();
        lockstep.waitForRows("TABLE colliding", List.of("3"));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
        portLock.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            TABLE first_desk;                1|7
            TABLE colliding_count;           1
            TABLE rank_bound;                1
            TABLE calendar_frame;            1|1001.00 2|10.40 3|30.65 4|75.65 5|35.65
            TABLE zoned;                     2026-04-02|2
            TABLE zoned_constant;            4 5
            TABLE zoned_capped;              2026-02-01|1001.00 2026-03-01|30.65 2026-04-01|45.00
            TABLE first_day;                 north|100
            SELECT day_1 FROM cost_pivot;    60
            SELECT day_1 FROM tax_pivot;     19
            """)
    void servesTheRightRows(String query, String expectedRows) throws Exception {
        lockstep.waitForRows(query, List.of(expectedRows.split(" ", -1)));
    }

    @Test
    void refusesAViewThatHasNoRightPlan() throws Exception {
        waitUntil(() -> assertThatThrownBy(() -> lockstep.queryRows("TABLE ambiguous_key"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000"));
    }

    @Test
    void replaysTransactionsWithTheirOriginalOutcome() throws Exception {
        lockstep.waitForRows(
                "SELECT * FROM accounts WHERE id <> 50", Files.readAllLines(directory.resolve("expected/accounts")));
    }

    @Test
    void expiresTheCursorsOfOnlyTheRebuiltViews() throws Exception {
        String cursor = lockstep.upgradeCursor(
                Files.readString(directory.resolve("expected/cursor")).strip());
        String script = "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE %s AFTER '" + cursor + "'; FETCH 1 FROM feed";

        waitUntil(() -> lockstep.execute(script.formatted("branch_totals")));
        for (String name : List.of("colliding", "colliding_count", "rank_bound", "calendar_frame", "zoned_capped")) {
            waitUntil(() -> assertThatThrownBy(() -> lockstep.execute(script.formatted(name)))
                    .as(name)
                    .hasFieldOrPropertyWithValue("SQLState", ErrorCode.CURSOR_EXPIRED.getSqlState()));
        }
    }
}
