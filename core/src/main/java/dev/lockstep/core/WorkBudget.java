package dev.lockstep.core;

import java.util.function.Supplier;

/**
 * Counts the work of one computation, and runs its owner's monitor after every {@link #CHECK_INTERVAL_UNITS}. The monitor
 * holds the policy: it may read the clock, measure memory, block to yield the processor, or throw an {@link
 * AbortedException}. One thread at a time uses a budget.
 *
 * <p>A unit is about one nanosecond, one byte read or one byte allocated; an error of a factor of ten does no harm. Every
 * loop whose length input decides must charge its work, so that both the time and the memory between two checks are bounded.
 */
public final class WorkBudget {
    public static final long CHECK_INTERVAL_UNITS = 1 << 18;

    /** The cost of one row in a simple loop, or of one comparison in a sort. */
    public static final long UNITS_PER_ROW = 32;

    private static final ScopedValue<WorkBudget> CURRENT = ScopedValue.newInstance();

    private final Runnable monitor;
    private long remainingUnits = CHECK_INTERVAL_UNITS;
    private long checkedUnits;
    private long retainedBytes;

    public WorkBudget(Runnable monitor) {
        this.monitor = monitor;
    }

    /** Charges the budget of the innermost {@link #run} or {@link #call} on this thread, if there is one. */
    public static void chargeCurrent(long units) {
        if (CURRENT.isBound()) {
            CURRENT.get().charge(units);
        }
    }

    /** Like {@link #chargeCurrent}, for memory that stays in use until the computation ends, such as a syntax tree. */
    public static void chargeRetainedBytes(long sizeBytes) {
        if (CURRENT.isBound()) {
            WorkBudget budget = CURRENT.get();
            budget.retainedBytes += sizeBytes;
            budget.charge(sizeBytes);
        }
    }

    /** Returns the sum of the {@link #chargeRetainedBytes} calls on the current budget, which must exist. */
    public static long getCurrentRetainedBytes() {
        return CURRENT.get().retainedBytes;
    }

    /** Returns the {@linkplain #getChargedUnits charges} of the current budget, which must exist. */
    public static long getCurrentChargedUnits() {
        return CURRENT.get().getChargedUnits();
    }

    /** Counts {@code units} of work, and runs the monitor if a check is due. */
    public void charge(long units) {
        remainingUnits -= units;
        if (remainingUnits <= 0) {
            runMonitor();
        }
    }

    /** Runs the monitor now, and starts the next interval. */
    public void runMonitor() {
        checkedUnits = getChargedUnits();
        remainingUnits = CHECK_INTERVAL_UNITS;
        monitor.run();
    }

    /** Returns the sum of all charges, which does not depend on the machine or the clock. */
    public long getChargedUnits() {
        return checkedUnits + CHECK_INTERVAL_UNITS - remainingUnits;
    }

    /** Runs {@code task} on this thread with this budget as the current one. */
    public void run(Runnable task) {
        ScopedValue.where(CURRENT, this).run(task);
    }

    /** Returns the result of {@code task}, which runs on this thread with this budget as the current one. */
    public <T> T call(Supplier<T> task) {
        return ScopedValue.where(CURRENT, this).call(task::get);
    }
}
