package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import java.util.Arrays;

/** Sums the weights of equal rows in place and drops those that cancel. Holds scratch arrays, so one thread owns it. */
final class Consolidator {
    private static final int MAX_RETAINED_ROW_COUNT = 1 << 18;

    private long[] hashes = new long[0];
    /** Linear probing; a slot holds a row index plus 1, or 0 if it is empty. */
    private int[] slots = new int[0];

    private boolean areDeltasConsolidated = true;

    /** Notes that even the rows of a single timestamp need consolidation. */
    void expectUnconsolidatedDeltas() {
        areDeltasConsolidated = false;
    }

    boolean areDeltasConsolidated() {
        return areDeltasConsolidated;
    }

    void consolidate(Batch rows) {
        int rowCount = rows.getRowCount();
        int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount) + 1;
        prepareScratch(rowCount, 1 << slotBits);
        long[][] columns = rows.getColumns();
        for (long[] column : columns) {
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = Hashing.combine(hashes[row], column[row]);
            }
        }
        long[] weights = rows.getWeights();
        int mask = (1 << slotBits) - 1;
        for (int row = 0; row < rowCount; row++) {
            int slot = (int) (hashes[row] >>> (Long.SIZE - slotBits));
            int other;
            while ((other = slots[slot] - 1) >= 0 && !(hashes[other] == hashes[row] && areEqual(columns, row, other))) {
                slot = (slot + 1) & mask;
            }
            if (other < 0) {
                slots[slot] = row + 1;
            } else {
                weights[other] = Math.addExact(weights[other], weights[row]);
                weights[row] = 0;
            }
        }
        removeZeroWeights(rows);
    }

    private void prepareScratch(int rowCount, int slotCount) {
        if (slots.length < slotCount || (hashes.length > MAX_RETAINED_ROW_COUNT && rowCount < hashes.length / 8)) {
            hashes = new long[slotCount / 2];
            slots = new int[slotCount];
        }
        Arrays.fill(hashes, 0, rowCount, Hashing.SEED);
        Arrays.fill(slots, 0, slotCount, 0);
    }

    private static boolean areEqual(long[][] columns, int left, int right) {
        for (long[] column : columns) {
            if (column[left] != column[right]) {
                return false;
            }
        }
        return true;
    }

    private static void removeZeroWeights(Batch rows) {
        long[] weights = rows.getWeights();
        int keptCount = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (weights[row] != 0) {
                for (long[] column : rows.getColumns()) {
                    column[keptCount] = column[row];
                }
                weights[keptCount++] = weights[row];
            }
        }
        rows.setRowCount(keptCount);
    }
}
