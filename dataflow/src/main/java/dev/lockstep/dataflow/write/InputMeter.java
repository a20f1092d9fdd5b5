package dev.lockstep.dataflow.write;

import dev.lockstep.change.CommitConditions.InputLimit;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.BitSet;

/**
 * Counts what a transaction's expensive statements read, against an {@link InputLimit}. The count depends only on the rows, so
 * the counts of several shards add up, and a replay repeats it. One unit is one row that passes one cheap scanning statement.
 */
public final class InputMeter {
    /** The scanning statements on one table that count nothing, unless they are costly. */
    public static final int FREE_SCAN_COUNT = 32;

    private static final long UNITS_PER_COSTLY_BYTE = 4096;
    private static final long COSTLY_ROW_OVERHEAD_BYTES = 64;

    private final InputLimit limit;
    private long units;

    public InputMeter(InputLimit limit) {
        this.limit = limit;
    }

    static InputMeter createUnlimited() {
        return new InputMeter(new InputLimit(new BitSet(), new BitSet(), Long.MAX_VALUE));
    }

    public long getUnits() {
        return units;
    }

    boolean exceedsLimit() {
        return units > limit.maxUnits();
    }

    boolean isCostly(int statementIndex) {
        return limit.costlyStatements().get(statementIndex);
    }

    boolean hasCostlyPredicate(int statementIndex) {
        return limit.costlyPredicates().get(statementIndex);
    }

    void addCostlyRow(long sizeBytes) {
        units += UNITS_PER_COSTLY_BYTE * (COSTLY_ROW_OVERHEAD_BYTES + sizeBytes);
    }

    /** Counts rows that pass the transaction's scanning statement number {@code scanIndex} on their table. */
    void addScannedRows(int scanIndex, int rowCount) {
        units += scanIndex < FREE_SCAN_COUNT ? 0 : rowCount;
    }

    void writeVote(ByteWriter writer) {
        writer.writeVarint(units);
    }

    void addVote(ByteReader reader) {
        units += reader.readVarint();
    }
}
