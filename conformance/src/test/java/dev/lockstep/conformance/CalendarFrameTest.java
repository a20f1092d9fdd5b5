package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adding months, or days across a change of the zone's offset, does not preserve the order of times. */
class CalendarFrameTest {
    private static final int ROW_COUNT = 40;

    @ParameterizedTest
    @CsvSource({
        "UTC, timestamp, 1 month, 2026-01-27T00:00:00Z 2026-02-26T00:00:00Z 2026-03-27T00:00:00Z, 120",
        "Europe/Rome, timestamptz, 1 day, 2026-10-23T23:00:00Z 2026-10-24T23:00:00Z 2026-10-26T00:00:00Z, 4",
        "Europe/Rome, timestamptz, 1 day, 2026-03-28T00:00:00Z 2026-03-29T00:00:00Z 2026-03-29T23:00:00Z, 3"
    })
    void agreesWithPostgres(String zoneName, String type, String offset, String startTimes, int spanHours) {
        Random random = new Random(1);
        List<String> starts = List.of(startTimes.split(" ", -1));
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.setTimeZone(zoneName);
            comparison.execute("CREATE TABLE t (id integer PRIMARY KEY, at %s, amount integer)".formatted(type));
            for (String direction : List.of("ASC", "DESC")) {
                for (String frame : List.of(
                        "%s PRECEDING AND CURRENT ROW",
                        "CURRENT ROW AND %s FOLLOWING",
                        "UNBOUNDED PRECEDING AND %s PRECEDING",
                        "%s FOLLOWING AND UNBOUNDED FOLLOWING",
                        "%1$s PRECEDING AND %1$s FOLLOWING")) {
                    comparison.createView("""
                            SELECT id, sum(amount) OVER w, count(*) OVER w, max(amount) OVER w,
                                extract(epoch FROM first_value(at) OVER w), extract(epoch FROM last_value(at) OVER w)
                            FROM t WINDOW w AS (ORDER BY at %s RANGE BETWEEN %s)""".formatted(direction, frame.formatted("interval '" + offset + "'")));
                }
            }
            for (int step = 0; step < 40; step++) {
                StringBuilder script = new StringBuilder();
                for (int count = 1 + random.nextInt(4); count > 0; count--) {
                    int id = random.nextInt(ROW_COUNT);
                    Instant time = Instant.parse(starts.get(random.nextInt(starts.size())))
                            .plus(Duration.ofHours(spanHours)
                                    .multipliedBy(random.nextInt(24))
                                    .dividedBy(24));
                    script.append("DELETE FROM t WHERE id = %d;".formatted(id));
                    if (random.nextInt(5) > 0) {
                        script.append("INSERT INTO t VALUES (%d, %s, %d);"
                                .formatted(id, id == 0 ? "NULL" : "'" + time + "'", random.nextInt(1000)));
                    }
                }
                comparison.execute(script.toString());
                comparison.compareViews("after " + script);
            }
            comparison.compareAdHocQueries();
            comparison.execute("DELETE FROM t");
            comparison.compareViews("after all rows are deleted");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
