package dev.lockstep.plan.physical;

import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import java.util.List;

/**
 * What a {@link PhysicalNode} computes from the deltas of its inputs.
 *
 * <p>A stream's row has value columns, then measure columns, and a weight. It denotes an element of the group of maps
 * from value tuples to (weight, measures), so rows with equal values add up. A measure is a total: it is already
 * multiplied by the weight, and it is never NULL. A delta may hold a row of weight 0 with nonzero measures; in an
 * integral, weight 0 implies that all measures are 0. Only the operators that say so accept measures.
 *
 * <p>Expressions and column indexes refer to value columns. Keys compare by word equality, so NULL equals NULL. An
 * error word is an ordinary value in projections, group keys and exchange keys. In a predicate, right join key or ordering it
 * moves the row to the operator's retractable error collection, unless the operator has {@code keepErrors}.
 *
 * <p>Each stateful operator places its state by the {@link Distribution} of its inputs, which is hashed on a subset of
 * the operator's key columns; the two inputs of a join are hashed on corresponding keys. Only {@link TemporalFilter}
 * accepts any distribution.
 */
public sealed interface Operator {
    /** The given columns of a base table, in stage 1. An update that leaves them unchanged emits nothing. */
    record Scan(int tableId, List<Integer> columns) implements Operator {}

    /** The rows that the caller of an ad hoc query supplies for its scan number {@code index}. */
    record Input(int index) implements Operator {}

    /** Fixed rows of {@code Literal} and {@code Failure} cells, emitted once by the shard that owns the empty key. */
    record Constant(List<List<Expression>> rows) implements Operator {}

    /**
     * dOut = the rows of dIn for which {@code predicate} is true. Measures pass through.
     *
     * @param keepErrors whether a row whose predicate is an error passes; a later operator then raises the error for
     *     only the views that depend on the row
     */
    record Filter(Expression predicate, boolean keepErrors) implements Operator {}

    /** dOut = dIn with one value column per expression. Measures pass through. */
    record Project(List<Expression> expressions) implements Operator {}

    /**
     * Stateless partial aggregation: each row of dIn becomes ({@code keys}, {@code measures}) with its weight. Accepts
     * measures. The operator may add up rows with equal keys and drop rows whose weight and measures are all 0. It
     * always does so for adjacent rows, which turns the retraction and insertion of an update into at most one row.
     *
     * @param hashed whether an exchange follows, so that summing all of a timestamp's rows in a hash table saves
     *     traffic and pre-aggregates hot keys; the runtime stops while that merges few rows
     */
    record Combine(List<Expression> keys, List<Measure> measures, boolean hashed) implements Operator {}

    /**
     * Sends each row to the shard that owns the hash of {@code columns}, where it arrives in the next stage. The hash is
     * the one that places a base table's rows by their primary key. Measures pass through.
     */
    record Exchange(List<Integer> columns) implements Operator {}

    /** dOut = the sum of the inputs' deltas. Measures pass through. */
    record Union() implements Operator {}

    /**
     * Integrates its input, which may have measures, with all value columns as the group key. The output has no
     * measures; its columns are the keys, the total weight as a bigint, and each measure's sum (0 if empty, never NULL).
     * dOut = new row - old row for each changed group, once per timestamp. A group exists while its weight is not 0,
     * except that without value columns the only group always exists, on the shard that owns the empty key. An error in a key
     * replaces the group's weight and sums, because the rows may belong to any group.
     */
    record Aggregate() implements Operator {}

    /**
     * The aggregates other than COUNT and SUM (never with {@code distinct}), grouped by the first {@code keyCount} columns. The state
     * is the whole input, so that a retracted extremum has a successor. The output is the keys followed by the calls;
     * dOut = new row - old row for each changed group. An empty group has no row, even if {@code keyCount} is 0. An
     * error in a call's argument makes that call's result the error.
     */
    record OrderedAggregate(int keyCount, List<AggregateCall> calls) implements Operator {}

    /**
     * An equijoin with a residual predicate; without keys, a nested-loop join on one shard. The left input may have
     * measures, which follow the output columns, multiplied by the right row's weight.
     *
     * <p>INNER: dOut = dLeft ⋈ (right + dRight) + left ⋈ dRight. SEMI and ANTI emit a left row while it has a match or
     * has none, and LEFT is INNER plus ANTI padded with NULLs. The optimizer lowers FULL to LEFT plus ANTI.
     *
     * <p>Every kind emits a left row with an error in a key once, with that error in all right columns, and INNER emits a pair
     * whose residual is an error. Later operators raise these errors for the views that depend on the rows.
     *
     * @param residual a predicate over the left value columns followed by the right columns, usually TRUE
     * @param outputColumns indexes into the same concatenation followed by the comparisons; only left columns for SEMI and ANTI
     * @param rightAccess how the right side is stored
     * @param comparisons predicates like the residual, whose results can be output. A join that has any can keep its sides sorted
     */
    record Join(
            JoinKind kind,
            List<Integer> leftKeys,
            List<Integer> rightKeys,
            Expression residual,
            List<Integer> outputColumns,
            RightAccess rightAccess,
            List<Expression> comparisons)
            implements Operator {
        /** Creates a join without comparisons. */
        public Join(
                JoinKind kind,
                List<Integer> leftKeys,
                List<Integer> rightKeys,
                Expression residual,
                List<Integer> outputColumns,
                RightAccess rightAccess) {
            this(kind, leftKeys, rightKeys, residual, outputColumns, rightAccess, List.of());
        }
    }

    /** How a {@link Join} finds the right rows of a key. */
    enum RightAccess {
        /** In the join's own state, which has any number of rows per key. */
        MULTIMAP,
        /** In the right input, an {@link Index} on the right keys, which several joins may share. */
        UNIQUE,
        /**
         * In the base table itself. The right input is a {@link Scan}, and the right keys are the table's primary key in
         * its declared order.
         */
        TABLE,
        /**
         * As {@link #UNIQUE}, where the index is computed from a base table and has exactly its primary keys. The left input
         * is a {@link Scan} of that table or a {@link Combine} of one, and the left keys are the primary key in its declared
         * order. The join has no state, because it finds left rows in the table.
         */
        EXTENSION;

        boolean usesIndex() {
            return this == UNIQUE || this == EXTENSION;
        }
    }

    /**
     * Stores an input that has at most one row per key between timestamps, for joins to probe. dOut = dIn, consolidated,
     * without the rows that have an error in a key.
     */
    record Index(List<Integer> keyColumns) implements Operator {}

    /**
     * In each partition, the {@code limit} rows after the first {@code offset}, with ties broken on the whole row. The
     * state is the whole input; dOut = new selection - old selection. Sort keys are column references.
     *
     * <p>If the input is hashed on other columns than the partition's, each shard selects from its own rows. The offset is then
     * 0, and the only consumer is an exchange to a top-k of at most as many rows.
     *
     * @param keepErrors whether a row with an error in a sort key passes to the output, beside the selection
     */
    record TopK(List<Integer> partitionColumns, List<SortKey> ordering, long offset, long limit, boolean keepErrors)
            implements Operator {}

    /**
     * The input columns followed by one column per call, with ties in {@code ordering} broken on the whole row. dOut =
     * new rows - old rows of the changed partitions. Sort keys are column references.
     */
    record Window(List<Integer> partitionColumns, List<SortKey> ordering, List<WindowCall> calls) implements Operator {}

    /**
     * The rows for which {@code now() comparison bound} holds. dOut = the rows of dIn that qualify at this timestamp,
     * plus or minus the stored rows whose bound this timestamp crosses. Only rows with a future crossing are stored.
     *
     * @param bound a timestamp or timestamptz; a row whose bound is NULL never qualifies, and one whose bound is an
     *     error always does
     */
    record TemporalFilter(Comparison comparison, Expression bound) implements Operator {}

    /** The comparison of a {@link TemporalFilter}, with {@code now()} on its left. */
    enum Comparison {
        LESS,
        LESS_OR_EQUAL,
        GREATER,
        GREATER_OR_EQUAL
    }

    /**
     * The start of a loop: the rows that its {@link Recursion} has found, each preceded by the number of its iteration.
     *
     * @param loopId differs between loops, because the state of every operator in a loop depends on all of the loop
     */
    record WorkingTable(String loopId) implements Operator {}

    /**
     * The end of a loop, which computes a {@link dev.lockstep.plan.logical.LogicalPlan.Recursion}. Its inputs are the seed, the step and the
     * {@link WorkingTable}. The operators that depend on the working table are on one shard, contain no exchange and no index, and
     * feed only this loop. They are flushed once for each iteration that changes. A row with an error in any column moves to the error collection.
     *
     * @param maxIterationCount a row of a later iteration is an error
     * @param maxSizeBytes so is the first iteration with which the rows are larger, and the recursion ends before it
     */
    record Recursion(boolean isDistinct, List<Integer> keyColumns, int maxIterationCount, long maxSizeBytes)
            implements Operator {}

    /**
     * Publishes a family of views that differ only in constants; a single view has no route columns and one route. An
     * input row belongs to the view whose route has its values in {@code routeColumns}, or to none. It is then
     * filtered and projected, and an error in either step is an error of that view alone. An error in a route column
     * is an error of each view that the other route columns and the predicate allow.
     * No two routes have the same values. The input is hashed on columns that are route
     * columns or are projected unchanged, so equal output rows of a view are on one shard.
     *
     * @param uniqueKey output columns on which no two rows of one view agree, or empty if none are known
     * @param readsInputState whether the input is an {@link Aggregate} whose state serves the views' reads through the
     *     same routing, filter and projection; otherwise the sink stores the views' rows
     */
    record Sink(
            List<Integer> routeColumns,
            List<Route> routes,
            Expression predicate,
            List<Expression> expressions,
            List<Integer> uniqueKey,
            boolean readsInputState)
            implements Operator {}

    /** One view of a {@link Sink}, with a non-null {@code Literal} for each route column. */
    record Route(int viewId, List<Expression> values) {}
}
