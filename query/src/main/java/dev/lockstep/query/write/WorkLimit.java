package dev.lockstep.query.write;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.query.Waiter;
import java.util.function.Supplier;

/**
 * Limits the work of one table's statements to what the workers may spend on them, while all views wait. Their vote must
 * be reproducible by every release, so it cannot abort by a cost model; the gateway evaluates such statements first.
 */
final class WorkLimit {
    /** More scanning statements on one table are metered even if each is cheap, since a row passes through all of them. */
    static final int MAX_UNMETERED_SCAN_COUNT = 32;

    private static final long MAX_EXTRA_UNITS = 256 << 20;
    private static final long UNITS_PER_ROW = 512;
    private static final long UNITS_PER_BYTE = 8;

    private long allowedUnits;

    /** Allows the work of a few passes over rows that the current evaluation reads or writes. */
    void allowRows(long rowCount, long sizeBytes) {
        allowedUnits += UNITS_PER_ROW * rowCount + UNITS_PER_BYTE * sizeBytes;
    }

    /** Runs {@code evaluation}, and throws LIMIT_EXCEEDED as soon as it exceeds the limit. */
    boolean runEvaluation(Waiter waiter, TableDefinition table, Supplier<Boolean> evaluation) {
        allowedUnits = MAX_EXTRA_UNITS;
        return waiter.runComputation(evaluation, _ -> {
            if (WorkBudget.getCurrentChargedUnits() > allowedUnits) {
                throw new AbortedException(LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the transaction's statements on table \"%s\" exceed max_write_work=%d units, about bytes processed, and would delay all views; change fewer rows at a time",
                        table.name(),
                        MAX_EXTRA_UNITS));
            }
        });
    }
}
