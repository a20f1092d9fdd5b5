package dev.lockstep.dataflow.write;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.FixedPoint;
import java.util.BitSet;

/**
 * Hashes rows as the changes of one shape find them. The log holds sums of these hashes, so a replay needs the same function
 * of the same columns. An added column that has its initial value does not count, so ADD COLUMN changes no hash.
 */
final class RowHasher {
    private static final long ERROR_HASH = Hashing.SEED;

    private final TableDefinition table;
    private final ValuePool pool;
    private final BitSet allColumns = new BitSet();
    private final BitSet keyColumns = new BitSet();

    /** What identifies a row, and the columns whose concurrent change does not commute with the shape's. */
    private final BitSet overwrittenColumns = new BitSet();

    /** The hashes of the initial values of the added columns, which are the last ones. */
    private final long[] initialHashes;

    RowHasher(ChangeShape shape, TableDefinition table, long[] initialHashes, ValuePool pool) {
        this.initialHashes = initialHashes;
        this.table = table;
        this.pool = pool;
        int width = table.columns().size();
        allColumns.set(0, width);
        BitSet incrementedColumns = new BitSet();
        if (shape.getKind().hasRule()) {
            for (RowRule.Assignment assignment : shape.getRule().assignments()) {
                if (isIncrement(assignment, width)) {
                    incrementedColumns.set(assignment.columnIndex());
                } else {
                    overwrittenColumns.set(assignment.columnIndex());
                    overwrittenColumns.or(
                            Expressions.getReferencedColumns(assignment.value()).get(0, width));
                }
            }
        } else {
            for (int column : shape.getSetColumns()) {
                overwrittenColumns.set(column);
            }
        }
        table.primaryKey().forEach(keyColumns::set);
        overwrittenColumns.or(keyColumns);
        if (shape.getKind().isDelete() || !table.hasPrimaryKey()) {
            allColumns.stream()
                    .filter(column -> !incrementedColumns.get(column))
                    .forEach(overwrittenColumns::set);
        }
    }

    /** Adds the row by its key, or without one by all its values. */
    void lockRow(OverlayRow row, LockSet locks) {
        locks.addRow(table.id(), hashColumns(0, row, table.hasPrimaryKey() ? keyColumns : allColumns, false));
    }

    long hashWholeRow(int statementIndex, OverlayRow row, boolean hashesInitialValues) {
        return hashColumns(statementIndex, row, allColumns, hashesInitialValues);
    }

    long hashOverwrittenColumns(int statementIndex, OverlayRow row, boolean hashesInitialValues) {
        return hashColumns(statementIndex, row, overwrittenColumns, hashesInitialValues);
    }

    /** A lookup finds an overflowed cell's exact sum, and a scan its error, so both count as an error. */
    private long hashColumns(int statementIndex, OverlayRow row, BitSet columns, boolean hashesInitialValues) {
        int firstAddedColumn = table.columns().size() - (hashesInitialValues ? 0 : initialHashes.length);
        long hash = Hashing.combine(Hashing.SEED, statementIndex);
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            long word = row.words[column];
            DataType type = table.columns().get(column).type();
            if (type.isFixedPoint() && !Words.isNullOrError(word)) {
                word = FixedPoint.checkRange(word, type, pool);
            }
            long valueHash = Words.isError(word) ? ERROR_HASH : pool.hash(word);
            if (column < firstAddedColumn) {
                hash = Hashing.combine(hash, valueHash);
            } else if (valueHash != initialHashes[column - firstAddedColumn]) {
                hash = Hashing.combine(Hashing.combine(hash, column), valueHash);
            }
        }
        return hash;
    }

    /** Returns whether the assignment adds or subtracts an amount that does not depend on the stored row. */
    private static boolean isIncrement(RowRule.Assignment assignment, int width) {
        if (!(stripCasts(assignment.value()) instanceof Expression.Call call)
                || (call.function() != ScalarFunction.ADD && call.function() != ScalarFunction.SUBTRACT)) {
            return false;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        int column = assignment.columnIndex();
        return isColumnWithAmount(first, last, column, width)
                || (call.function() == ScalarFunction.ADD && isColumnWithAmount(last, first, column, width));
    }

    private static boolean isColumnWithAmount(Expression operand, Expression amount, int column, int width) {
        return stripCasts(operand) instanceof Expression.ColumnReference reference
                && reference.index() == column
                && Expressions.getReferencedColumns(amount).get(0, width).isEmpty();
    }

    private static Expression stripCasts(Expression expression) {
        return expression instanceof Expression.Cast cast ? stripCasts(cast.operand()) : expression;
    }
}
