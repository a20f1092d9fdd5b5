package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.Rows;

/** The row count and an order-independent hash of a multiset of rows, to which deltas can be added. */
record RowDigest(long rowCount, long hash) {
    static final RowDigest EMPTY = new RowDigest(0, 0);

    RowDigest addRows(Rows rows) {
        if (rows.getRowCount() == 0) {
            return this;
        }
        long newRowCount = rowCount;
        for (int row = 0, limit = rows.getRowCount(); row < limit; row++) {
            newRowCount += rows.getWeight(row);
        }
        return new RowDigest(newRowCount, hash + rows.getChecksum());
    }
}
