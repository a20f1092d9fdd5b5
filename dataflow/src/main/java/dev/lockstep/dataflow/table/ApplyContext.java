package dev.lockstep.dataflow.table;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Words;
import java.util.function.Consumer;

/**
 * What the tables share while they apply one timestamp's changes.
 *
 * @param hasPermanentOverflows see {@link dev.lockstep.change.ChangeSegment#hasPermanentOverflows}
 */
record ApplyContext(
        long timestamp, Consumer<TableDelta> consumer, MissedUpdates missedUpdates, boolean hasPermanentOverflows) {
    private static final long DATETIME_OVERFLOW = Words.fromError(ErrorCode.DATETIME_OUT_OF_RANGE);

    ApplyContext withConsumer(Consumer<TableDelta> newConsumer) {
        return new ApplyContext(timestamp, newConsumer, missedUpdates, hasPermanentOverflows);
    }

    /** Returns whether an update may replace {@code cell}. */
    boolean isAssignable(long cell) {
        return !hasPermanentOverflows || (cell != OverflowSums.OVERFLOW && cell != DATETIME_OVERFLOW);
    }
}
