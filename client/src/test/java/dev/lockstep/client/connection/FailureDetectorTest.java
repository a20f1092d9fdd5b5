package dev.lockstep.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.protocol.Ticker;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final FailureDetector detector = new FailureDetector(false);

    private long measureSilenceTimeoutMillis() {
        while (!detector.isSilent(true)) {
            detector.recordTick(true);
        }
        return detector.getSilenceMillis();
    }

    private void receiveInput(long gapMillis, int count) {
        for (int index = 0; index < count; index++) {
            LongStream.range(0, gapMillis / Ticker.TICK_MILLIS).forEach(_ -> detector.recordTick(true));
            detector.recordInput();
            detector.recordProgress();
        }
    }

    @Test
    void keepsALongerTimeoutUntilAConnectionHasLasted() {
        assertThat(measureSilenceTimeoutMillis()).isEqualTo(600);
        detector.recordFailure();
        receiveInput(50, 10);
        assertThat(measureSilenceTimeoutMillis()).isEqualTo(1150);
        detector.recordFailure();
        receiveInput(50, 100);
        assertThat(measureSilenceTimeoutMillis()).isEqualTo(600);
    }

    @Test
    void toleratesAGatewayThatIsSlow() {
        receiveInput(500, 3);
        assertThat(measureSilenceTimeoutMillis()).isGreaterThan(700);
    }

    @Test
    void shortensTheTimeoutOfAnUnmergedFeedOnceItsConnectionIsStable() {
        FailureDetector feed = new FailureDetector(true);
        for (boolean isStable : new boolean[] {false, true}) {
            IntStream.range(0, 400 / Ticker.TICK_MILLIS).forEach(_ -> feed.recordTick(true));
            assertThat(feed.isSilent(true)).isEqualTo(isStable);
            IntStream.range(0, 5000 / Ticker.TICK_MILLIS).forEach(_ -> feed.recordTick(false));
        }
    }
}
