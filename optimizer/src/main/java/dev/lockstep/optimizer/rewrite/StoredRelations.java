package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.Relation;
import java.util.List;

/** How a plan reads tables and materialized views: as streams of the shared dataflow, or as scans of an ad hoc query. */
public interface StoredRelations {
    /** Returns whether a join of scans is evaluated once, so that each conjunct on one scan should filter that scan. */
    boolean filtersScans();

    /** Returns whether a joined scan must return the rows for which its filter fails, because a join may drop them. */
    default boolean defersScanErrors() {
        return false;
    }

    /**
     * Returns a table or materialized view.
     *
     * @param predicates conjuncts over all its columns; empty unless {@link #filtersScans}
     * @param columns the columns to return if {@link #filtersScans}; otherwise all are returned
     * @param rowLimit the number of rows that suffices
     */
    Relation open(int relationId, List<Expression> predicates, List<Integer> columns, long rowLimit);
}
