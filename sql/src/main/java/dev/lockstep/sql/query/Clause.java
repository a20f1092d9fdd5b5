package dev.lockstep.sql.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.SqlErrors;

/** The part of a statement in which an expression stands, which decides what it may contain. */
enum Clause {
    FROM("FROM"),
    WHERE("WHERE"),
    GROUP_BY("GROUP BY"),
    HAVING("HAVING"),
    /** The select list, ORDER BY and DISTINCT ON. */
    SELECT_LIST("the select list"),
    /** An expression over at most one row, outside any query. */
    ROW_EXPRESSION("a write, a row filter, a default or a constant");

    private final String description;

    Clause(String description) {
        this.description = description;
    }

    void checkAllowsAggregates() {
        if (this != HAVING && this != SELECT_LIST) {
            throw LockstepException.format(
                    ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed in %s", description);
        }
    }

    void checkAllowsWindows() {
        if (this != SELECT_LIST) {
            throw LockstepException.format(
                    ErrorCode.WINDOWING_ERROR, "window functions are not allowed in %s", description);
        }
    }

    void checkAllowsSubqueries() {
        if (this == ROW_EXPRESSION) {
            throw SqlErrors.createUnsupported("a subquery in " + description);
        }
    }
}
