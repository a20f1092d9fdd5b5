package dev.lockstep.optimizer;

import dev.lockstep.expression.Expression;
import java.util.List;

/**
 * A read of a table or materialized view that an ad hoc query needs.
 *
 * @param filter a predicate over all columns of the relation; the reader applies it, and its error fails the query
 * @param columns the columns to return, possibly none
 * @param rowLimit the number of rows that suffices; the reader may return more
 */
public record ScanRequest(int relationId, Expression filter, List<Integer> columns, long rowLimit) {}
