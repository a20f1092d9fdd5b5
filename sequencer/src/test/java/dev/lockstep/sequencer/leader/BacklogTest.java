package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest {
    private static final long TIMESTAMP_BYTES = 4 << 20;
    private static final long LARGE_DISK_BYTES = 1L << 40;

    private final Backlog backlog = new Backlog(() -> TIMESTAMP_BYTES);
    private long latestTimestamp;

    @ParameterizedTest
    @CsvSource({TIMESTAMP_BYTES + ", 2, 2048", "1, 64, 16384"})
    void raisesItsLimitsOnlyInAnOutage(long inputBytes, long expectedCount, long expectedOutageCount) {
        fillBacklog(inputBytes);
        assertThat(latestTimestamp).isEqualTo(expectedCount);

        backlog.recordOutage(LARGE_DISK_BYTES);
        fillBacklog(inputBytes);
        assertThat(latestTimestamp).isEqualTo(expectedOutageCount);
    }

    @Test
    void reportsALongReplayUntilTheNextCheckpoint() {
        backlog.advanceCheckpointInterval(7 * TIMESTAMP_BYTES, false);
        assertThat(backlog.hasLongReplay()).isFalse();

        backlog.advanceCheckpointInterval(TIMESTAMP_BYTES, false);
        assertThat(backlog.hasLongReplay()).isTrue();

        backlog.advanceCheckpointInterval(TIMESTAMP_BYTES, true);
        assertThat(backlog.hasLongReplay()).isFalse();
    }

    @Test
    void leavesMostOfASmallDiskFree() {
        backlog.recordOutage(100 * TIMESTAMP_BYTES);
        fillBacklog(TIMESTAMP_BYTES);
        assertThat(latestTimestamp).isEqualTo(25);
    }

    @ParameterizedTest
    @CsvSource({TIMESTAMP_BYTES + ", 2", "1, 64"})
    void admitsInputAfterAnOutageAndReturnsToItsSmallLimitUnderOverload(long inputBytes, long expectedCount) {
        backlog.recordOutage(LARGE_DISK_BYTES);
        fillBacklog(inputBytes);
        long bufferedCount = latestTimestamp;

        for (long readyTimestamp = 1; readyTimestamp <= 4 * bufferedCount; readyTimestamp++) {
            backlog.removeThrough(readyTimestamp);
            fillBacklog(inputBytes);
            assertThat(latestTimestamp - bufferedCount).isGreaterThanOrEqualTo(readyTimestamp * 3 / 4);
        }

        assertThat(latestTimestamp - 4 * bufferedCount).isEqualTo(expectedCount);
        assertThat(backlog.isBuffering()).isFalse();
    }

    private void fillBacklog(long inputBytes) {
        while (!backlog.isFull()) {
            backlog.addTimestamp(++latestTimestamp, inputBytes, false);
        }
    }
}
