package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.LockstepDatabase;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.conformance.database.ViewComparison;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionZoneTest {
    @ParameterizedTest
    @CsvSource({
        "America/New_York, timestamp, 2024-07-01T12:00:00Z, 240",
        "Asia/Tokyo, timestamp, 2024-07-01T12:00:00Z, 240",
        "Asia/Tokyo, timestamptz, 2024-07-01T12:00:00Z, 240",
        // The first and the second 01:30 of the night in which daylight saving time ends, and just before it starts.
        "America/New_York, timestamp, 2024-11-03T05:30:00Z, 300",
        "America/New_York, timestamp, 2024-11-03T06:30:00Z, 240",
        "America/New_York, timestamp, 2025-03-09T06:30:00Z, 240"
    })
    void expiresRowsInTheZoneOfTheCreatingSession(
            String zoneName, String type, Instant insertTime, int lifetimeMinutes) {
        try (ViewComparison comparison = new ViewComparison(1)) {
            LockstepDatabase database = comparison.getLockstep();
            comparison.setTimeZone(zoneName);
            database.execute(
                    "CREATE TABLE t (at %s) WITH (retention = '1 hour', retention_column = at)".formatted(type));
            database.execute("SET TIME ZONE 'UTC'; ALTER TABLE t SET (retention = '4 hours')");
            database.advanceTime(
                    Duration.between(database.getTime(), insertTime).toMillis());
            database.execute("INSERT INTO t VALUES (timestamptz '%s')".formatted(insertTime));

            database.advanceTime(Duration.ofMinutes(lifetimeMinutes - 1).toMillis());
            assertThat(((Succeeded) database.query("SELECT * FROM t")).rows()).hasSize(1);
            database.advanceTime(Duration.ofMinutes(2).toMillis());
            assertThat(((Succeeded) database.query("SELECT * FROM t")).rows()).isEmpty();
        }
    }

    /** The night has no 02:30, which PostgreSQL reads as 03:30. */
    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void expiresASkippedLocalTimeByItsInstant(String constraint) {
        try (ViewComparison comparison = new ViewComparison(1)) {
            LockstepDatabase database = comparison.getLockstep();
            comparison.setTimeZone("America/New_York");
            database.execute("CREATE TABLE t (at timestamp %s) WITH (retention = '1 hour', retention_column = at)"
                    .formatted(constraint));
            database.advanceTime(Duration.between(database.getTime(), Instant.parse("2025-03-09T07:50:00Z"))
                    .toMillis());
            database.execute("INSERT INTO t VALUES ('2025-03-09 02:30'), ('2025-03-09 03:15'), ('2025-03-09 03:45')");

            for (int expectedCount = 3; expectedCount >= 0; expectedCount--) {
                database.advanceTime(Duration.ofMinutes(15).toMillis());
                assertThat(((Succeeded) database.query("SELECT * FROM t")).rows())
                        .hasSize(expectedCount);
            }
        }
    }
}
