package dev.lockstep.connectors.postgres.source;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A row, by the columns of the table in Lockstep.
 *
 * @param values each is null, the bytes of PostgreSQL's text format, or the error code of a saved cell
 * @param missingColumns the columns whose values PostgreSQL did not send, which are unchanged TOAST values
 */
record Tuple(@Nullable Object[] values, BitSet missingColumns) {
    boolean isComplete() {
        return missingColumns.isEmpty();
    }

    /**
     * Takes the missing values that an earlier version of the row has. A TOAST value is never NULL, so a NULL in earlier
     * stands for a column outside the replica identity, whatever kind of tuple pgoutput has declared.
     */
    void fillFrom(Tuple earlier) {
        for (int column = missingColumns.nextSetBit(0); column >= 0; column = missingColumns.nextSetBit(column + 1)) {
            values[column] = earlier.values[column];
            missingColumns.set(column, values[column] == null);
        }
    }
}
