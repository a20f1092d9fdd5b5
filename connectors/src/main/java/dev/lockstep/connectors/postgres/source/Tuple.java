package dev.lockstep.connectors.postgres.source;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A row as text, by the columns of the table in Lockstep.
 *
 * @param missingColumns the columns whose values PostgreSQL did not send, such as unchanged TOAST values
 */
record Tuple(@Nullable String[] values, BitSet missingColumns) {
    boolean isComplete() {
        return missingColumns.isEmpty();
    }

    /** Takes the missing values that an earlier version of the row has. */
    void fillFrom(Tuple earlier) {
        for (int column = missingColumns.nextSetBit(0); column >= 0; column = missingColumns.nextSetBit(column + 1)) {
            values[column] = earlier.values[column];
        }
        missingColumns.and(earlier.missingColumns);
    }
}
