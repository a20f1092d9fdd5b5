package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.plan.catalog.RetentionRamp;
import dev.lockstep.plan.catalog.TableRetention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ramp deletes rows at an even rate, however their times are distributed. */
class RampPlannerTest {
    private static final long START = 1_800_000_000_000L;
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long STEP_MILLIS = 20;
    private static final long RUN_ROW_COUNT = 100_000;
    private static final TableRetention RETENTION = new TableRetention(0, Duration.ofHours(1));

    @Test
    void boundsEachStepAcrossGapsAndOutliers() {
        List<TimeRange> ranges = new ArrayList<>(List.of(new TimeRange(Words.NEGATIVE_INFINITY, 0, 10)));
        for (int day = 30; day >= 0; day--) {
            ranges.addAll(createRuns(START * 1000 - (24L * day + 8) * HOUR_MICROS, 8 * HOUR_MICROS, 10 + day));
        }
        RetentionRamp ramp =
                planRamp(RETENTION, RetentionRamp.NO_PERIOD, ranges).orElseThrow();
        TableRetention ramped = RETENTION.withRamp(ramp);

        double previousCount = 0;
        for (long timestamp = START - STEP_MILLIS;
                timestamp < ramp.getEndTimestamp() + 1000;
                timestamp += STEP_MILLIS) {
            double count = countRowsUpTo(ranges, ramped.getCutoffMicros(timestamp));
            assertThat(count - previousCount).isBetween(0.0, 3.0 * STEP_MILLIS * RampPlanner.SHARD_ROWS_PER_MILLI);
            previousCount = count;
        }
        assertThat((double) (ramp.getEndTimestamp() - START))
                .isLessThan(1.01 * previousCount / RampPlanner.SHARD_ROWS_PER_MILLI);
        assertThat(ramped.getCutoffMicros(ramp.getEndTimestamp()))
                .isEqualTo(RETENTION.getCutoffMicros(ramp.getEndTimestamp()));
    }

    @Test
    void keepsThePreviousPeriodMeanwhile() {
        List<TimeRange> ranges = createRuns(START * 1000 - 2 * HOUR_MICROS, 1_000_000, 100);
        TableRetention previous = new TableRetention(0, Duration.ofHours(2));
        RetentionRamp ramp =
                planRamp(RETENTION, previous.period().toMillis(), ranges).orElseThrow();

        assertThat(RETENTION.withRamp(ramp).getCutoffMicros(START + 500))
                .isEqualTo(previous.getCutoffMicros(START + 500));
    }

    @Test
    void passesRowsThatAreInsertedMeanwhileAtTwiceTheClock() {
        TableRetention retention = new TableRetention(0, Duration.ofSeconds(1));
        RetentionRamp ramp = planRamp(retention, RetentionRamp.NO_PERIOD, createRuns(0, HOUR_MICROS, 100))
                .orElseThrow();
        TableRetention ramped = retention.withRamp(ramp);

        long end = ramp.getEndTimestamp();
        assertThat(ramped.getCutoffMicros(end) - ramped.getCutoffMicros(end - 10_000))
                .isBetween(19_900_000L, 20_100_000L);
    }

    @Test
    void hasNoRampForFewExpiredRowsOrUnorderedRuns() {
        List<TimeRange> recent = createRuns(START * 1000 - HOUR_MICROS - 1000, HOUR_MICROS, 100);
        List<TimeRange> unordered = Collections.nCopies(100, new TimeRange(0, HOUR_MICROS, RUN_ROW_COUNT));

        assertThat(planRamp(RETENTION, RetentionRamp.NO_PERIOD, List.of())).isEmpty();
        assertThat(planRamp(RETENTION, RetentionRamp.NO_PERIOD, recent)).isEmpty();
        assertThat(planRamp(RETENTION, RetentionRamp.NO_PERIOD, unordered)).isEmpty();
    }

    private static Optional<RetentionRamp> planRamp(
            TableRetention retention, long previousPeriodMillis, List<TimeRange> ranges) {
        return RampPlanner.planRamp(retention, previousPeriodMillis, List.of(ranges, ranges), START);
    }

    private static List<TimeRange> createRuns(long fromMicros, long lengthMicros, int count) {
        long width = lengthMicros / count;
        return IntStream.range(0, count)
                .mapToObj(index ->
                        new TimeRange(fromMicros + index * width, fromMicros + (index + 1) * width - 1, RUN_ROW_COUNT))
                .toList();
    }

    private static double countRowsUpTo(List<TimeRange> ranges, long cutoff) {
        return ranges.stream()
                .mapToDouble(range -> range.rowCount()
                        * Math.clamp(
                                ((double) cutoff - range.minimum()) / ((double) range.maximum() - range.minimum()),
                                0,
                                1))
                .sum();
    }
}
