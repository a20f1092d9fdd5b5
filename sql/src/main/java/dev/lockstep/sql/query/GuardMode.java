package dev.lockstep.sql.query;

/** The guards that the subqueries of a statement get. Guards only hide errors, so a statement that exceeds a limit takes the next mode. */
public enum GuardMode {
    ALL,
    /** Without {@link FailingRows}, which makes each subquery as deep as the subqueries of its guard. */
    WITHOUT_FAILING_ROWS,
    /** In addition, the operands of AND, OR and {@code coalesce} guard nothing. */
    WITHOUT_OPERANDS
}
