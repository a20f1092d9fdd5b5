package dev.lockstep.dataflow.table;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The exact sums of a keyed table's cells that additions have taken out of their column's range. Such a cell holds
 * {@link #OVERFLOW} until a later addition brings the sum back, or the cell is replaced. The state exists only once a
 * cell has overflowed; its key is the row's key and the stored column.
 */
public final class OverflowSums {
    public static final String STATE_PREFIX = "overflows/";

    static final long OVERFLOW = Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE);

    private final StateStore store;
    private final ValuePool pool;
    private final RowTable rows;
    private final String stateName;
    private final long[] sumKey;

    /** The last timestamp at which a cell lost its overflow, or 0 if none has since the state was restored. */
    private long lastRemovalTimestamp;

    OverflowSums(StateStore store, int tableId, RowTable rows) {
        this.store = store;
        this.pool = store.getPool();
        this.rows = rows;
        stateName = getStateName(tableId);
        sumKey = new long[rows.getLayout().keyWidth() + 1];
    }

    /** Returns the name under which the state store and the checkpoints hold a table's sums. */
    public static String getStateName(int tableId) {
        return STATE_PREFIX + tableId;
    }

    /** Adds {@code amount} to a cell that has overflowed or overflows now, and returns the cell's new word. */
    long addAmount(int row, int column, DataType type, long amount) {
        long cell = rows.get(row, column);
        long oldSum = cell == OVERFLOW ? findSum(row, column) : cell;
        if (oldSum == OVERFLOW) {
            return OVERFLOW;
        }
        if (type.isFixedPoint()) {
            long sum = FixedPoint.add(oldSum, amount, pool);
            putSum(row, column, sum);
            return FixedPoint.checkRange(sum, type, pool);
        }
        if (type.isFloatingPoint() && !Double.isFinite(Words.toDouble(amount))) {
            return amount;
        }
        BigDecimal sum = (cell == OVERFLOW ? new BigDecimal(TextWords.toString(oldSum, pool)) : toDecimal(cell, type))
                .add(toDecimal(amount, type));
        putSum(row, column, TextWords.fromString(sum.toString(), pool));
        try {
            return TextInput.parse(sum.toString(), type, pool);
        } catch (LockstepException _) {
            return OVERFLOW;
        }
    }

    /**
     * Returns a cell's sum: a word of unlimited range for a fixed-point column, and decimal text for another. Returns
     * {@link #OVERFLOW} if the cell's error is not from an addition.
     */
    long findSum(int row, int column) {
        RowTable sums = store.findTable(stateName);
        int sumRow = sums == null ? RowTable.ABSENT : sums.find(loadKey(row, column));
        return sumRow == RowTable.ABSENT ? OVERFLOW : requireNonNull(sums).get(sumRow, sumKey.length);
    }

    /** Passes the row and the stored column of each overflowed cell to {@code visitor}, which may replace that cell. */
    void forEachCell(BiConsumer<Integer, Integer> visitor) {
        RowTable sums = store.findTable(stateName);
        if (sums == null) {
            return;
        }
        long[] key = new long[sumKey.length - 1];
        for (int sumRow = sums.getNextRow(0); sumRow != RowTable.ABSENT; sumRow = sums.getNextRow(sumRow + 1)) {
            for (int column = 0; column < key.length; column++) {
                key[column] = sums.get(sumRow, column);
            }
            visitor.accept(rows.find(key), (int) sums.get(sumRow, key.length));
        }
    }

    /** Returns the ids of at least the rows that had an overflowed cell at {@code timestamp}, or null if they are unknown or exceed {@code maxCount} cells. */
    @Nullable
    IntSet findRows(long timestamp, int maxCount) {
        RowTable sums = store.findTable(stateName);
        if (timestamp < lastRemovalTimestamp || (sums != null && sums.getRowCount() > maxCount)) {
            return null;
        }
        IntSet found = new IntOpenHashSet();
        forEachCell((row, _) -> found.add((int) row));
        return found;
    }

    /** Returns the sum of the hashes of all keys and sums, each of which starts with {@code seed}. */
    long computeChecksum(long seed) {
        RowTable sums = store.findTable(stateName);
        if (sums == null) {
            return 0;
        }
        long checksum = 0;
        for (int sumRow = sums.getNextRow(0); sumRow != RowTable.ABSENT; sumRow = sums.getNextRow(sumRow + 1)) {
            long hash = seed;
            for (int column = 0; column <= sumKey.length; column++) {
                hash = Hashing.combine(hash, pool.hash(sums.get(sumRow, column)));
            }
            checksum += hash;
        }
        return checksum;
    }

    /** Forgets the sum of a cell that is about to lose its error. */
    void removeSum(int row, int column) {
        if (findSum(row, column) != OVERFLOW) {
            RowTable sums = requireNonNull(store.findTable(stateName));
            sums.remove(sums.find(sumKey));
            lastRemovalTimestamp = store.getTimestamp();
        }
    }

    /** Drops all sums. The table's rows stay readable at earlier timestamps. */
    void dropState() {
        if (store.findTable(stateName) != null) {
            store.dropTable(stateName);
            lastRemovalTimestamp = store.getTimestamp();
        }
    }

    private void putSum(int row, int column, long sum) {
        RowTable sums = store.openTable(
                stateName,
                TableLayout.of(sumKey.length, 1)
                        .withPartitioning(rows.getLayout().partitioning()));
        sums.set(sums.findOrInsert(loadKey(row, column)), sumKey.length, sum);
    }

    private BigDecimal toDecimal(long word, DataType type) {
        return type.isFloatingPoint() ? new BigDecimal(Words.toDouble(word)) : Values.toBigDecimal(word, type, pool);
    }

    private long[] loadKey(int row, int column) {
        Arrays.setAll(sumKey, index -> index < sumKey.length - 1 ? rows.get(row, index) : column);
        return sumKey;
    }
}
