package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows near the limit of a segment. */
final class LargeRowTest extends MirrorFixture {
    @BeforeEach
    void startMirror() throws SQLException {
        createTables("CREATE TABLE $t (id int PRIMARY KEY, %s)".formatted(joinColumns("part_%d text")));
        createSource();
        waitForStreaming();
    }

    @Test
    void savesAGapAtARowThatExceedsASegment() throws Exception {
        executeUpstream("INSERT INTO $t VALUES (1, %s)".formatted(joinColumns("repeat('%d', 4050000)")));

        waitForState("failed", "RESNAPSHOT");
        assertUnavailable("TABLE $t");
    }

    @Test
    void appliesRowsThatExceedASegmentOnlyTogether() throws Exception {
        executeWhileDisconnected(
                "INSERT INTO $t VALUES (0)",
                "INSERT INTO $t SELECT id, %s FROM generate_series(1, 2) AS id"
                        .formatted(joinColumns("repeat(id || '%d', 1000000)")));

        waitForRows("SELECT id FROM $t", List.of("0", "1", "2"));
        assertThat(queryLocally("SELECT last_error FROM lockstep.connectors WHERE name = '$t'"))
                .containsExactly("null");
    }

    private static String joinColumns(String format) {
        return IntStream.range(0, 8).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }
}
