package dev.lockstep.verifier.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TimingTest {
    @Test
    void restartsServingDurationAfterGapInStrictReads() {
        Timing timing = new Timing();
        long startNanos = System.nanoTime();
        LongStream.of(10, 14, 18)
                .forEach(seconds -> timing.recordStrictRead(startNanos + TimeUnit.SECONDS.toNanos(seconds)));
        assertThat(timing.getServingDuration()).hasSeconds(8);

        LongStream.of(24, 25)
                .forEach(seconds -> timing.recordStrictRead(startNanos + TimeUnit.SECONDS.toNanos(seconds)));
        assertThat(timing.getServingDuration()).hasSeconds(1);
    }
}
