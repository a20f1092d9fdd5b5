package dev.lockstep.sql.statement;

import com.google.common.base.CharMatcher;
import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names are resolved against one catalog version and whose expressions are typed. Parameters are
 * already replaced by their values and constants are folded; {@code Expression.Now} may remain.
 */
public sealed interface Statement {
    /** Returns the columns of the result rows if the catalog determines them; otherwise an empty list. */
    default List<Column> getResultColumns() {
        return List.of();
    }

    /**
     * An ad hoc query. The first {@code columns.size()} columns of {@code plan} are the result. Later columns exist only
     * for {@code ordering}, whose expressions are references to the plan's columns. The plan applies OFFSET and LIMIT.
     */
    record Select(
            LogicalPlan plan,
            List<Column> columns,
            List<SortKey> ordering,
            @Nullable Long asOfTimestamp) implements Statement {
        /** Returns a query with the same rows and order, whose result is {@code values} over the columns of {@code plan}. */
        public Select withResult(List<Expression> values, List<Column> newColumns) {
            List<Expression> expressions = new ArrayList<>(values);
            List<SortKey> newOrdering = new ArrayList<>();
            for (SortKey key : ordering) {
                newOrdering.add(
                        key.mapExpression(column -> new Expression.ColumnReference(expressions.size(), column.type())));
                expressions.add(key.expression());
            }
            return new Select(new LogicalPlan.Project(plan, expressions), newColumns, newOrdering, asOfTimestamp);
        }

        public Select withPlan(LogicalPlan newPlan) {
            return new Select(newPlan, columns, ordering, asOfTimestamp);
        }

        @Override
        public List<Column> getResultColumns() {
            return columns;
        }
    }

    /** A new value for a column that is not part of the primary key; {@code value} has the column's type. */
    record Assignment(int columnIndex, Expression value) {}

    /**
     * What an INSERT does to an existing row. The expressions refer to the existing row's columns followed by the proposed
     * row's. DO NOTHING has no assignments and the predicate FALSE.
     */
    record ConflictAction(List<Assignment> assignments, Expression predicate) {}

    /**
     * Inserts rows that have a value of the right type for every column; NOT NULL is not checked yet. Without
     * {@code onConflict}, an existing key is an error.
     */
    record Insert(
            CatalogTable table,
            List<List<Expression>> rows,
            @Nullable ConflictAction onConflict) implements Statement {}

    /** Inserts the result of {@code query}, which has a value of the right type for every column of the table. */
    record InsertSelect(
            CatalogTable table, Select query, @Nullable ConflictAction onConflict) implements Statement {}

    /** CREATE TABLE AS. {@code query} has the columns of {@code definition}. */
    record CreateTableAs(StatementSyntax.CreateTable definition, Select query, boolean withData) implements Statement {}

    /**
     * The new rows of a table whose primary key or column types an ALTER TABLE has changed.
     *
     * @param values for each column, its value for a row of the earlier definition
     */
    record TableRewrite(int tableId, List<Expression> values) {}

    /**
     * The primary keys that a predicate names. No row with another key satisfies it, unless {@code omitsPaddedKeys}.
     *
     * @param keys distinct keys, each with its values in key order; a value of type bpchar matches with any trailing spaces
     * @param isExact whether every row with one of {@code keys} satisfies the predicate
     * @param omitsPaddedKeys whether {@code keys} with trailing spaces can satisfy it too
     */
    record KeySelection(List<List<Literal>> keys, boolean isExact, boolean omitsPaddedKeys) {
        public KeySelection(List<List<Literal>> keys, boolean isExact) {
            this(keys, isExact, false);
        }

        public static String trimPadding(String text) {
            return CharMatcher.is(' ').trimTrailingFrom(text);
        }

        /** Returns the distinct keys without the trailing spaces of their varchar columns, except those that {@linkplain #exceedsScale exceed a scale}. */
        public List<List<Literal>> listTrimmedKeys(TableDefinition table) {
            Set<List<Literal>> trimmedKeys = new LinkedHashSet<>();
            for (List<Literal> key : keys) {
                List<Literal> trimmedKey = new ArrayList<>();
                for (int index = 0; index < key.size(); index++) {
                    DataType type =
                            table.columns().get(table.primaryKey().get(index)).type();
                    if (type.kind() == TypeKind.VARCHAR && key.get(index).value() instanceof String text) {
                        trimmedKey.add(new Literal(trimPadding(text), DataType.TEXT));
                    } else if (!exceedsScale(key.get(index), type)) {
                        trimmedKey.add(key.get(index));
                    }
                }
                if (trimmedKey.size() == key.size()) {
                    trimmedKeys.add(trimmedKey);
                }
            }
            return List.copyOf(trimmedKeys);
        }

        /** Returns whether {@code value} has more decimal places than a key of {@code type}, so that it keeps its own type. */
        public static boolean exceedsScale(Literal value, DataType type) {
            return type.isFixedPoint()
                    && value.value() instanceof BigDecimal number
                    && number.scale() > Math.max(0, type.scale())
                    && number.setScale(Math.max(0, type.scale()), RoundingMode.DOWN)
                                    .compareTo(number)
                            != 0;
        }
    }

    /** Updates the rows for which {@code predicate} is true. All expressions refer to the old row. */
    record Update(
            CatalogTable table,
            List<Assignment> assignments,
            Expression predicate,
            @Nullable KeySelection selection) implements Statement {}

    /** Deletes the rows for which {@code predicate} is true. */
    record Delete(
            CatalogTable table,
            Expression predicate,
            @Nullable KeySelection selection) implements Statement {}

    record Truncate(List<CatalogTable> tables) implements Statement {}

    /** COPY FROM STDIN. The input has the columns {@code columnIndexes}; the others take the table's defaults. */
    record CopyFrom(CatalogTable table, List<Integer> columnIndexes, CopyOptions options) implements Statement {}

    /** COPY TO STDOUT of a {@link Select} or a {@link Subscribe}. */
    record CopyTo(Statement source, CopyOptions options) implements Statement {}

    /** One view of a feed; {@code filter} refers to the view's columns. */
    record SubscribedView(CatalogView view, @Nullable Expression filter) {}

    /** A feed; {@code minIntervalMillis} is 0 unless timestamps are merged. */
    record Subscribe(List<SubscribedView> views, @Nullable Cursor cursor, long minIntervalMillis)
            implements Statement {}

    /** A cursor over a {@link Select} or a {@link Subscribe}. */
    record DeclareCursor(String name, boolean withHold, Statement source) implements Statement {}

    record Fetch(String cursorName, long rowCount) implements Statement {
        public static final long ALL_ROWS = Long.MAX_VALUE;
    }

    /** Closes a cursor, or all of them if {@code name} is null. */
    record CloseCursor(@Nullable String name) implements Statement {}

    /** Explains the dataflow that {@code plan} would have as a materialized view. */
    record ExplainQuery(LogicalPlan plan, List<Column> columns) implements Statement {}

    /** Explains a materialized view's operators, or the whole dataflow if {@code view} is null. */
    record ExplainView(@Nullable CatalogView view, boolean analyzes) implements Statement {}

    /** EXPLAIN ANALYZE of a query, which runs it. */
    record AnalyzeQuery(ExplainQuery explanation, Select query) implements Statement {}

    /**
     * Any DDL statement.
     *
     * @param catalog the next version, still with the previous physical plan; null if there is nothing to change
     * @param notices messages for the client, such as the objects that IF EXISTS skipped
     * @param rewrite if present, the table in {@code catalog} does not fit its stored rows
     */
    record ChangeCatalog(
            String commandTag,
            @Nullable Catalog catalog,
            List<String> notices,
            @Nullable TableRewrite rewrite) implements Statement {
        public ChangeCatalog(String commandTag, @Nullable Catalog catalog, List<String> notices) {
            this(commandTag, catalog, notices, null);
        }
    }

    /** BEGIN; {@code modes} set {@code transaction_isolation} and {@code transaction_read_only}. */
    record Begin(List<SetVariable> modes) implements Statement {}

    /** SET TRANSACTION or SET SESSION CHARACTERISTICS, as the settings that it changes. */
    record SetTransactionModes(List<SetVariable> modes) implements Statement {}

    record Commit() implements Statement {}

    record Rollback() implements Statement {}

    /** SET, or RESET if {@code value} is null. {@code name} is in lower case, and is {@code all} for RESET ALL. */
    record SetVariable(String name, @Nullable String value, boolean isLocal) implements Statement {}

    /** SHOW; {@code name} is in lower case. */
    record ShowVariable(String name) implements Statement {}

    /** Drops a prepared statement, or all of them if {@code name} is null. */
    record Deallocate(@Nullable String name) implements Statement {}

    record DiscardAll() implements Statement {}

    /** SET ROLE; {@code name} is null for NONE. */
    record SetRole(@Nullable String name) implements Statement {}

    record CreateSavepoint(String name) implements Statement {}

    record ReleaseSavepoint(String name) implements Statement {}

    record RollbackToSavepoint(String name) implements Statement {}

    /** {@code SELECT set_config(...)}, whose result is the new value. */
    record SetConfig(SetVariable assignment, String columnName) implements Statement {
        @Override
        public List<Column> getResultColumns() {
            return List.of(new Column(columnName, DataType.TEXT, true));
        }
    }

    /** CREATE SNAPSHOT. Without a {@code retention}, the snapshot stays until it is dropped. */
    record CreateSnapshot(
            String name, boolean ifNotExists, @Nullable Duration retention) implements Statement {}

    /** DROP SNAPSHOT. */
    record DropSnapshot(String name, boolean ifExists) implements Statement {}

    /** A statement that has nothing to do, and is allowed in a read-only transaction. */
    record NoOperation(String commandTag) implements Statement {}
}
