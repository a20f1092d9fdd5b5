package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimeRangeTest {
    @ParameterizedTest
    @ValueSource(longs = {1, TimeRange.MAX_COUNT, 2 * TimeRange.MAX_COUNT - 1, 1_000_000})
    void mergesRangesAsTheyAreAdded(long rangeCount) {
        TimeRange.Merger merger = new TimeRange.Merger(rangeCount);
        int maxSize = 0;

        for (long time = 1; time <= rangeCount; time++) {
            merger.addRange(new TimeRange(time, time, 1));
            maxSize = Math.max(maxSize, merger.getRanges().size());
        }

        List<TimeRange> ranges = merger.getRanges();
        assertThat(maxSize).isLessThanOrEqualTo(TimeRange.MAX_COUNT);
        assertThat(ranges.stream().mapToLong(TimeRange::rowCount).sum()).isEqualTo(rangeCount);
        assertThat(ranges).allMatch(range -> range.maximum() - range.minimum() + 1 == range.rowCount());
    }
}
