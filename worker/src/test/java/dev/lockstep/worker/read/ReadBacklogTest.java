package dev.lockstep.worker.read;

import static dev.lockstep.worker.read.ReadBacklog.MAX_UNEXPIRING_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadBacklogTest {
    private static final long EXPIRY_MILLIS = 3_000;

    private Duration elapsed = Duration.ZERO;
    private final ReadBacklog backlog = new ReadBacklog(new Clock() {
        @Override
        public long getNanos() {
            return elapsed.toNanos();
        }

        @Override
        public long getWallMillis() {
            return elapsed.toMillis();
        }
    });

    @Test
    void answersAShortQueueAfterAStall() {
        assertThat(countExpiredReads(MAX_UNEXPIRING_READ_COUNT, 10 * EXPIRY_MILLIS, 10))
                .isZero();
    }

    @Test
    void shortensALongQueueThatHasWaitedForSeveralSteps() {
        assertThat(countExpiredReads(100, EXPIRY_MILLIS + 1, 4)).isEqualTo(100 - MAX_UNEXPIRING_READ_COUNT);
    }

    @Test
    void answersALongQueueBeforeBothLimitsHavePassed() {
        assertThat(countExpiredReads(100, EXPIRY_MILLIS, 100)).isZero();
        assertThat(countExpiredReads(100, 10 * EXPIRY_MILLIS, 3)).isZero();
    }

    private long countExpiredReads(int readCount, long waitMillis, int stepCount) {
        List<ReadBacklog.Deadline> deadlines = Stream.generate(() -> backlog.addRead(EXPIRY_MILLIS))
                .limit(readCount)
                .toList();
        elapsed = elapsed.plusMillis(waitMillis);
        for (int step = 0; step < stepCount; step++) {
            backlog.countStep();
        }
        return deadlines.stream().filter(backlog::removeRead).count();
    }
}
