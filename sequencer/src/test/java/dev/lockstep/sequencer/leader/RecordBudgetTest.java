package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecordBudgetTest {
    private static final Duration RETENTION = Duration.ofMinutes(10);
    private static final int INTERVAL_MILLIS = 20;

    private final RecordBudget budget = new RecordBudget(RETENTION, RecordBudget.MAX_RETAINED_BYTES);

    @Test
    void neverDelaysSmallRecords() {
        for (long nowMillis = 0; nowMillis < 2 * RETENTION.toMillis(); nowMillis += INTERVAL_MILLIS) {
            assertThat(budget.getAdmissionMillis()).isLessThanOrEqualTo(nowMillis);
            budget.chargeRecord(5_000, nowMillis);
        }
    }

    @Test
    void spreadsLargeRecordsOverTheRetentionWithShortDelays() {
        int sizeBytes = 30_000;
        long totalBytes = 0;
        for (long nowMillis = 0; nowMillis < RETENTION.toMillis(); totalBytes += sizeBytes) {
            budget.chargeRecord(sizeBytes, nowMillis);
            assertThat(budget.getAdmissionMillis()).isLessThan(nowMillis + 100);
            nowMillis = Math.max(nowMillis + INTERVAL_MILLIS, budget.getAdmissionMillis());
        }

        assertThat(totalBytes).isBetween(RecordBudget.MAX_RETAINED_BYTES * 3 / 4, RecordBudget.MAX_RETAINED_BYTES);
    }
}
