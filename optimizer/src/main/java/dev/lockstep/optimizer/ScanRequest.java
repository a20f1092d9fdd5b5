package dev.lockstep.optimizer;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import java.util.List;
import java.util.Map;

/**
 * A read of a table or materialized view that an ad hoc query needs.
 *
 * @param filter a predicate over all columns of the relation; the reader applies it, and its error fails the query
 * @param columns the columns to return, possibly none
 * @param fixedValues the constant that {@code filter} requires of a column, by column index. If they cover a key, the read
 *     is a lookup on one shard.
 * @param rowLimit the number of rows that suffices; the reader may return more
 */
public record ScanRequest(
        int relationId, Expression filter, List<Integer> columns, Map<Integer, Literal> fixedValues, long rowLimit) {}
