package dev.lockstep.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadScheduleTest {
    @Test
    void startsSlowlyBesideExchangesUnlessAReplicaWaits() {
        UploadSchedule schedule = UploadSchedule.forGroup(1, 3, 9, 100);

        assertThat(schedule.getBytesPerSecond(0)).isEqualTo(25);
        assertThat(schedule.getBytesPerSecond(Duration.ofSeconds(3).toNanos())).isEqualTo(100);
        assertThat(schedule.asUrgent().getBytesPerSecond(0)).isEqualTo(100);
    }

    @Test
    void throttlesOnlyTheStartOfAnUpload() {
        UploadSchedule schedule = UploadSchedule.forGroup(0, 1, 3, 100);

        assertThat(schedule.getBytesPerSecond(0)).isEqualTo(100);
        assertThat(schedule.withLongThrottle().getBytesPerSecond(0)).isEqualTo(25);
        assertThat(schedule.withLongThrottle()
                        .getBytesPerSecond(Duration.ofSeconds(11).toNanos()))
                .isEqualTo(100);
    }

    @Test
    void uploadsTheOnlyGroupAtOnceAndAtTheFullRate() {
        assertThat(UploadSchedule.forGroup(0, 1, 3, 1_000))
                .isEqualTo(new UploadSchedule(Duration.ZERO, 1_000, Duration.ZERO));
    }

    @Test
    void staggersManyGroupsAndBoundsTheirTotalRate() {
        List<UploadSchedule> schedules = IntStream.range(0, 500)
                .mapToObj(group -> UploadSchedule.forGroup(group, 500, 30, 1_000))
                .toList();

        assertThat(schedules.stream().map(UploadSchedule::startDelay).toList())
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(delay -> delay.toSeconds() < 8);
        assertThat(schedules.stream().mapToLong(UploadSchedule::bytesPerSecond).sum())
                .isEqualTo(15 * 1_000);
    }
}
