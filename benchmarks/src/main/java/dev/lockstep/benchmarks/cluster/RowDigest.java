package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.Rows;
import dev.lockstep.core.Hashing;
import java.util.Objects;

/** The row count and an order-independent hash of a multiset of rows, to which deltas can be added. */
record RowDigest(long rowCount, long hash) {
    static final RowDigest EMPTY = new RowDigest(0, 0);

    RowDigest addRows(Rows rows) {
        long newRowCount = rowCount;
        long newHash = hash;
        int columnCount = rows.getColumns().size();
        for (int row = 0; row < rows.getRowCount(); row++) {
            long rowHash = Hashing.SEED;
            for (int column = 0; column < columnCount; column++) {
                Object value = rows.getValue(row, column);
                // The 32-bit hash codes of numbers alone collide too easily.
                rowHash = Hashing.combine(
                        rowHash, value instanceof Number number ? Double.doubleToLongBits(number.doubleValue()) : 0);
                rowHash = Hashing.combine(rowHash, Objects.hashCode(value));
            }
            newRowCount += rows.getWeight(row);
            newHash += rows.getWeight(row) * rowHash;
        }
        return new RowDigest(newRowCount, newHash);
    }
}
