package dev.lockstep.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkBudgetTest {
    @Test
    void runsMonitorOncePerIntervalAndOnlyInScope() {
        AtomicInteger checkCount = new AtomicInteger();
        WorkBudget budget = new WorkBudget(checkCount::incrementAndGet);
        budget.run(() -> {
            for (int index = 0; index < 7; index++) {
                WorkBudget.chargeCurrent(WorkBudget.CHECK_INTERVAL_UNITS / 2);
            }
        });
        WorkBudget.chargeCurrent(WorkBudget.CHECK_INTERVAL_UNITS);
        assertThat(checkCount).hasValue(3);
        assertThat(budget.getChargedUnits()).isEqualTo(7 * WorkBudget.CHECK_INTERVAL_UNITS / 2);
    }

    @Test
    void abortsBeforeLongTextIsInterned() {
        LockstepException reason = new LockstepException(ErrorCode.QUERY_CANCELED, "canceled");
        WorkBudget budget = new WorkBudget(() -> {
            throw new AbortedException(reason);
        });
        ValuePool pool = new ValuePool();
        Throwable failure = catchThrowable(() -> budget.call(() -> TextWords.fromString("x".repeat(1 << 20), pool)));
        assertThat(LockstepException.from(failure)).isSameAs(reason);
        assertThat(pool.getValueCount()).isZero();
    }

    @Test
    void sharesMemoryLimitBetweenReservations() {
        MemoryAccount account = new MemoryAccount("test-memory", 100);
        MemoryAccount.Reservation first = account.openReservation();
        MemoryAccount.Reservation second = account.openReservation();
        assertThat(first.tryResize(60)).isTrue();
        assertThat(second.tryResize(41)).isFalse();
        assertThat(account.getUsedBytes()).isEqualTo(60);
        first.close();
        assertThat(second.tryResize(100)).isTrue();
    }
}
