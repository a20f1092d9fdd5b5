package dev.lockstep.plan.logical;

/** The kinds of {@link LogicalPlan.Join}. The binder turns a RIGHT JOIN into a LEFT JOIN. */
public enum JoinKind {
    INNER,
    LEFT,
    FULL,
    /** Each left row that has a match, once. */
    SEMI,
    /** Each left row that has no match. */
    ANTI,
    /**
     * A left join that keeps only each left row's nearest matches: those whose operand of the condition's first order comparison
     * between the two sides is closest to the other operand. Only the optimizer creates it.
     */
    AS_OF;

    /** Returns whether a left row without a match is in the output. */
    public boolean keepsUnmatchedRows() {
        return this != INNER && this != SEMI;
    }

    /** Returns whether the right columns follow the left columns in the output. */
    public boolean hasRightColumns() {
        return this != SEMI && this != ANTI;
    }
}
