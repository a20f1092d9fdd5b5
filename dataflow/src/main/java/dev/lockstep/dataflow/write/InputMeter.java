package dev.lockstep.dataflow.write;

import dev.lockstep.change.CommitConditions.InputLimit;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts what a transaction's expensive statements read, against an {@link InputLimit}. The count depends only on the rows, so
 * the counts of several shards add up, and a replay repeats it. One unit is one row that passes one cheap scanning statement.
 *
 * <p>The work per unit differs widely between expressions, so each statement's predicate and assignments have their own counters.
 */
public final class InputMeter {
    /** The scanning statements on one table that count nothing, unless they are costly. */
    public static final int FREE_SCAN_COUNT = 32;

    /** The counter of the rows that pass scanning statements. */
    public static final int SCAN_COUNTER = 0;

    private static final long UNITS_PER_COSTLY_BYTE = 4096;
    private static final long COSTLY_ROW_OVERHEAD_BYTES = 64;

    /** Statements that are this far apart share their counters, which bounds the size of a limit and of a vote. */
    private static final int COUNTED_STATEMENT_COUNT = 1024;

    private final InputLimit limit;
    private final Map<Integer, Long> unitsByCounter = new HashMap<>();
    private long excessUnits;

    /** The expressions of a rule that are counted together. */
    enum Clause {
        PREDICATE,
        ASSIGNMENTS
    }

    public InputMeter(InputLimit limit) {
        this.limit = limit;
    }

    static InputMeter createUnlimited() {
        return new InputMeter(new InputLimit(new BitSet(), new BitSet(), Map.of(), Long.MAX_VALUE));
    }

    /** Returns the counters that are not zero. */
    public Map<Integer, Long> getUnitsByCounter() {
        return Collections.unmodifiableMap(unitsByCounter);
    }

    boolean exceedsLimit() {
        return excessUnits > limit.slackUnits();
    }

    boolean isCostly(int statementIndex, Clause clause) {
        return (clause == Clause.PREDICATE ? limit.costlyPredicates() : limit.costlyAssignments()).get(statementIndex);
    }

    void addCostlyRow(int statementIndex, Clause clause, long sizeBytes) {
        addCostlyBytes(statementIndex, clause, COSTLY_ROW_OVERHEAD_BYTES + sizeBytes);
    }

    void addCostlyBytes(int statementIndex, Clause clause, long sizeBytes) {
        addUnits(
                SCAN_COUNTER
                        + 1
                        + 2 * (statementIndex % COUNTED_STATEMENT_COUNT)
                        + (clause == Clause.PREDICATE ? 0 : 1),
                UNITS_PER_COSTLY_BYTE * sizeBytes);
    }

    /** Counts rows that pass the transaction's scanning statement number {@code scanIndex} on their table. */
    void addScannedRows(int scanIndex, int rowCount) {
        addUnits(SCAN_COUNTER, scanIndex < FREE_SCAN_COUNT ? 0 : rowCount);
    }

    void writeVote(ByteWriter writer) {
        InputLimit.writeUnits(unitsByCounter, writer);
    }

    void addVote(ByteReader reader) {
        InputLimit.readUnits(reader).forEach(this::addUnits);
    }

    private void addUnits(int counter, long units) {
        if (units > 0) {
            long excess = unitsByCounter.merge(counter, units, Long::sum)
                    - limit.allowedUnitsByCounter().getOrDefault(counter, 0L);
            excessUnits += Math.clamp(excess, 0, units);
        }
    }
}
