package dev.lockstep.query.write;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.write.InputMeter;
import dev.lockstep.query.Waiter;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/**
 * Limits the work of one table's statements to what the workers may spend on them, while all views wait. Their vote must
 * be reproducible by every release, so it cannot abort by a cost model; the gateway evaluates such statements first,
 * and the vote only checks by an {@link InputMeter} that their rows have not grown much since.
 */
final class WorkLimit {
    /** The rows of one shard times the scanning statements beyond {@link InputMeter#FREE_SCAN_COUNT}. */
    private static final long MAX_SHARD_SCAN_UNITS = 64 << 20;

    private static final long MAX_EXTRA_UNITS = 256 << 20;
    private static final long UNITS_PER_ROW = 512;
    private static final long UNITS_PER_BYTE = 8;

    private long allowedUnits;

    /** Allows the work of a few passes over rows that the current evaluation reads or writes. */
    void allowRows(long rowCount, long sizeBytes) {
        allowedUnits += UNITS_PER_ROW * rowCount + UNITS_PER_BYTE * sizeBytes;
    }

    /**
     * Throws LIMIT_EXCEEDED if the scanning statements would take too long, whichever rows they match. Otherwise returns their
     * {@link InputMeter} units.
     */
    static long checkScans(TableDefinition table, int scanCount, LongSummaryStatistics shardRowCounts) {
        long extraCount = (long) scanCount - InputMeter.FREE_SCAN_COUNT;
        if (extraCount * Math.max(0, shardRowCounts.getMax()) > MAX_SHARD_SCAN_UNITS) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%d statements that each scan the %d rows of table \"%s\" exceed max_write_work, and would delay all views; name primary keys, or combine the conditions with IN",
                    scanCount,
                    shardRowCounts.getSum(),
                    table.name());
        }
        return extraCount * shardRowCounts.getSum();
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
