package dev.lockstep.dataflow.table;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeList;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.state.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows of a table. Each row has a position, on which replicas agree and which survives a restore into the
 * same shard count, so a backfill can scan the table by ranges of positions while it changes.
 */
public abstract sealed class BaseTable permits KeyedTable, KeylessTable {
    public static final String STATE_PREFIX = "table/";

    /** The weights, addresses and row ids of the working memory take as much as this many columns. */
    private static final int BUFFER_OVERHEAD_COLUMN_COUNT = 3;

    final StateStore store;
    final Prescans prescans = new Prescans(this);

    private TableDefinition definition;

    /** The values of the columns that an insert omits. The input of an ALTER TABLE's timestamp precedes it, and so has the earlier ones. */
    private List<Expression> defaults = List.of();

    private List<Expression> declaredDefaults = List.of();
    private List<Expression> initialValues = List.of();
    private long[] nullTimestamps = {};
    private @Nullable TableRetention retention;

    /** Derived from the rows when it is first needed, so it is not part of a checkpoint. */
    private @Nullable ExpiryQueue expiryQueue;

    BaseTable(StateStore store, TableDefinition definition) {
        this.store = store;
        this.definition = definition;
    }

    /** Returns the name under which the state store and the checkpoints hold a table's rows. */
    public static String getStateName(int tableId) {
        return STATE_PREFIX + tableId;
    }

    public final TableDefinition getDefinition() {
        return definition;
    }

    /** See {@link dev.lockstep.plan.catalog.TableEvolution#initialValues}. */
    public final List<Expression> getInitialValues() {
        return initialValues;
    }

    /** Returns for each column a timestamp after which no row with NULL in it has changed. */
    public final List<Long> listNullTimestamps() {
        return List.copyOf(Longs.asList(nullTimestamps));
    }

    /** Must see each of the table's deltas. */
    public final void recordNulls(Batch delta) {
        for (int column = 0; column < nullTimestamps.length; column++) {
            if (nullTimestamps[column] != store.getTimestamp()
                    && definition.columns().get(column).nullable()
                    && Words.containsNullOrError(delta.getColumn(column), delta.getRowCount())) {
                nullTimestamps[column] = store.getTimestamp();
            }
        }
    }

    public abstract long getRowCount();

    public abstract long getSizeBytes();

    /** Returns an exclusive upper bound of the rows' positions. It may grow with the table. */
    public abstract long getPositionLimit();

    /** Returns the end of a range that starts at {@code fromPosition} and holds about {@code rowCount} rows. */
    public abstract long getRangeEnd(long fromPosition, int rowCount);

    /** Passes on the current rows in a range of positions, in chunks of at most {@link TableDelta#MAX_ROW_COUNT}. */
    public abstract void scanRange(long fromPosition, long toPosition, Consumer<Batch> consumer);

    /** Estimates the distribution of a timestamp column, without NULLs. It reads no offloaded rows, and replicas may differ. */
    public abstract List<TimeRange> listTimeRanges(int column);

    public final Prescans getPrescans() {
        return prescans;
    }

    /** Continues {@code scan} while {@code continues}, which gets the row count of each chunk, and returns whether it has reached the end. */
    abstract boolean advancePrescan(Prescan scan, IntPredicate continues);

    /** Returns whether an index finds the rows of {@code predicate}, so that it needs no prescan. */
    boolean hasIndexFor(Expression predicate) {
        return false;
    }

    abstract void applyChanges(TableChanges changes, ApplyContext context);

    /** Deletes the rows that have expired by {@code column} at {@code cutoff}, among those that the queue has due. */
    abstract void deleteExpiredRows(ExpiryQueue queue, int column, long cutoff, ApplyContext context);

    abstract void fillExpiryQueue(ExpiryQueue queue, int column);

    /** Returns about the number of entries that the expiry queue needs. */
    long countExpiryEntries() {
        return getRowCount();
    }

    abstract void drop();

    /** Returns whether the table holds working memory, of about {@link #estimateBufferBytes}. */
    abstract boolean hasBuffers();

    /** Frees the working memory of {@link #applyChanges} until its next call. */
    abstract void releaseBuffers();

    /** Drops the references to the changes of earlier calls of {@link #applyChanges}. */
    void forgetChanges() {}

    final long estimateBufferBytes() {
        int columnCount = definition.columns().size() + definition.primaryKey().size() + BUFFER_OVERHEAD_COLUMN_COUNT;
        return (long) columnCount * TableDelta.MAX_ROW_COUNT * Long.BYTES;
    }

    /** Computes the defaults that a group of inserts has left to the workers, with {@code timestamp} as {@code now()}. */
    final void fillDefaults(ChangeList.Group inserts, long timestamp, ValuePool pool) {
        for (int column : inserts.shape().getSetColumns()) {
            long word = Evaluator.evaluateConstant(Expressions.bindNow(defaults.get(column), timestamp), pool);
            boolean violatesNotNull =
                    word == Words.NULL && !definition.columns().get(column).nullable();
            Arrays.fill(
                    inserts.words().getColumn(column),
                    0,
                    inserts.words().getRowCount(),
                    violatesNotNull ? Words.fromError(ErrorCode.NOT_NULL_VIOLATION) : word);
        }
    }

    /** Adapts the rows to the current definition, whose columns after those of {@code previous} are new. */
    abstract void alterColumns(TableDefinition previous, CatalogTable table);

    final List<Expression> getDefaults() {
        return defaults;
    }

    /** Returns a view of the defaults in which, as in {@link #fillDefaults}, an expression of {@code now()} yields an error instead of a forbidden NULL. */
    final List<Expression> getCheckedDefaults() {
        return Lists.transform(ContiguousSet.closedOpen(0, defaults.size()).asList(), column -> {
            Expression value = defaults.get(column);
            return definition.columns().get(column).nullable() || !Expressions.containsNow(value)
                    ? value
                    : new Expression.Coalesce(
                            List.of(value, new Expression.Failure(ErrorCode.NOT_NULL_VIOLATION, value.type())),
                            value.type());
        });
    }

    /** Returns the words of the initial values of the added columns from {@code firstColumn} on. */
    final long[] evaluateInitialValues(CatalogTable table, int firstColumn) {
        return IntStream.range(firstColumn, table.columns().size())
                .mapToLong(column -> Evaluator.evaluateConstant(table.getInitialValue(column), store.getPool()))
                .toArray();
    }

    /** Must precede the changes of the table's creation, whose inserts lack an added column only if they preceded it. */
    final void useInitialValues(CatalogTable table) {
        defaults = Stream.concat(
                        defaults.stream().limit(table.getOriginalColumnCount()),
                        table.evolution().initialValues().stream())
                .toList();
    }

    /** Must follow the changes of the timestamp of {@link #setCatalogTable}. */
    final void adoptDefaults(CatalogTable table) {
        defaults = table.defaults();
        declaredDefaults = table.declaredDefaults();
    }

    final void setCatalogTable(CatalogTable table) {
        initialValues = table.evolution().initialValues();
        int knownCount = nullTimestamps.length;
        nullTimestamps = Arrays.copyOf(nullTimestamps, table.columns().size());
        Arrays.fill(nullTimestamps, knownCount, nullTimestamps.length, store.getTimestamp());
        if (defaults.isEmpty() || declaredDefaults.equals(table.declaredDefaults())) {
            adoptDefaults(table);
        } else {
            defaults = Stream.concat(
                            defaults.stream(),
                            IntStream.range(defaults.size(), table.columns().size())
                                    .mapToObj(table::getInitialValue))
                    .toList();
        }
        if (!definition.equals(table.definition())) {
            TableDefinition previous = definition;
            definition = table.definition();
            alterColumns(previous, table);
        }
        TableRetention newRetention = table.retention();
        if (!Objects.equals(retention, newRetention)) {
            retention = newRetention;
            discardExpiryQueue();
        }
    }

    final void expireRows(ApplyContext context) {
        if (retention == null) {
            return;
        }
        // Updates leave stale entries behind, which a rebuild discards.
        if (expiryQueue == null || expiryQueue.getSize() > 2 * countExpiryEntries() + TableDelta.MAX_ROW_COUNT) {
            discardExpiryQueue();
            expiryQueue = new ExpiryQueue(store.createWordArray());
            fillExpiryQueue(expiryQueue, retention.columnIndex());
        }
        deleteExpiredRows(expiryQueue, retention.columnIndex(), getCutoff(context.timestamp()), context);
    }

    final void discardExpiryQueue() {
        if (expiryQueue != null) {
            expiryQueue.free();
            expiryQueue = null;
        }
    }

    /** Returns the latest time of the retention column that has expired at {@code timestamp}. */
    final long getCutoff(long timestamp) {
        return retention == null ? Long.MIN_VALUE : retention.getCutoffMicros(timestamp);
    }

    /** Returns the cutoff at which to examine a row whose retention column is {@code time}; the row has expired if that has been reached. */
    final long getDueTime(long time, long cutoff) {
        if (retention == null || !Words.isInline(time)) {
            return Long.MAX_VALUE;
        }
        return time > cutoff ? time : retention.getDueMicros(time);
    }

    /** Returns the column that rows expire by, or -1. */
    final int getRetentionColumn() {
        return retention == null ? -1 : retention.columnIndex();
    }

    /** Asks for a row or chunk to be examined once the cutoff reaches {@code time}. */
    final void scheduleExpiry(long time, long id) {
        if (expiryQueue != null) {
            expiryQueue.add(time, id);
        }
    }
}
