package dev.lockstep.dataflow.write;

import dev.lockstep.change.RowRule;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import java.util.List;

/** The committed rows of one table, below a {@link TableOverlay}. */
public interface StoredRows {
    /** Returns the literals that the table's added columns, which are its last ones, have in the rows from before their addition. */
    List<Expression> listInitialValues();

    /** Receives rows in the table's column order, which are valid only during the call. */
    interface RowConsumer {
        /** Returns false to end a scan. */
        boolean acceptRows(Batch rows, ValuePool pool);
    }

    /** Passes on the rows that have one of the distinct, normalized {@code keys}. An overflowed cell holds its exact sum. */
    void lookUpRows(Batch keys, ValuePool keyPool, RowConsumer consumer);

    /** Like {@link #lookUpRows}, for the rows that have one of {@code keys} after their varchar columns lose their trailing spaces. Keys and rows may repeat. */
    void lookUpTrimmedKeys(Batch keys, ValuePool keyPool, RowConsumer consumer);

    /**
     * Passes on at least the rows that the {@code rules} from {@code firstRuleIndex} on may match or fail for, after the
     * earlier rules have been applied.
     *
     * @param isMetered whether the other rows count too, so that replicas must pass on the same batches
     */
    void scanRows(List<RowRule> rules, int firstRuleIndex, boolean isMetered, RowConsumer consumer);

    /** Returns the approximate number of rows that a scan passes on, or 0 if it is unknown. */
    long estimateScanSize();
}
