package dev.lockstep.verifier.actor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RequestRetrierTest {
    @Test
    void keepsCountingRefusalsWhileOneGatewayIsDown() {
        RequestRetrier.RefusalTimer timer = new RequestRetrier.RefusalTimer(0);

        assertThat(timer.addFailure(5, true, true)).isEqualTo(5);
        assertThat(timer.addFailure(15, false, true)).isEqualTo(5);
        assertThat(timer.addFailure(20, true, true)).isEqualTo(10);
        assertThat(timer.addFailure(30, false, false)).isZero();
    }
}
