package dev.lockstep.plan.logical;

/** The kinds of {@link LogicalPlan.Join}. The binder turns a RIGHT JOIN into a LEFT JOIN. */
public enum JoinKind {
    INNER,
    LEFT,
    FULL,
    /** Each left row that has a match, once. */
    SEMI,
    /** Each left row that has no match. */
    ANTI;

    /** Returns whether the right columns follow the left columns in the output. */
    public boolean hasRightColumns() {
        return this != SEMI && this != ANTI;
    }
}
