package dev.lockstep.connectors.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReleaseBackoffTest {
    private static final Duration DAY = Duration.ofDays(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesEachMinuteForADayAndThenHourly(boolean isLoginRefused) {
        ReleaseBackoff backoff = new ReleaseBackoff(true);
        Duration elapsedTime = Duration.ZERO;
        Duration delay = Duration.ZERO;
        while (elapsedTime.compareTo(DAY) < 0) {
            delay = requireNonNull(backoff.computeDelay(!isLoginRefused, isLoginRefused, elapsedTime));
            assertThat(delay).isBetween(Duration.ofMillis(500), Duration.ofMinutes(1));
            elapsedTime = elapsedTime.plus(delay);
        }

        assertThat(delay).hasMinutes(1);
        assertThat(backoff.computeDelay(!isLoginRefused, isLoginRefused, elapsedTime))
                .isEqualTo(Duration.ofHours(1));
        assertThat(backoff.computeDelay(!isLoginRefused, isLoginRefused, Duration.ofDays(1000)))
                .isEqualTo(Duration.ofHours(1));
    }

    @Test
    void givesUpAtAPermanentFailure() {
        assertThat(new ReleaseBackoff(true).computeDelay(false, false, Duration.ZERO))
                .isNull();
    }

    @Test
    void givesUpAtARefusedLoginOrAfterADayIfNothingWasCopied() {
        assertThat(new ReleaseBackoff(false).computeDelay(false, true, Duration.ZERO))
                .isNull();
        assertThat(new ReleaseBackoff(false).computeDelay(true, false, DAY.minusSeconds(1)))
                .isNotNull();
        assertThat(new ReleaseBackoff(false).computeDelay(true, false, DAY)).isNull();
    }
}
