package dev.lockstep.dataflow.read;

import dev.lockstep.core.Words;
import dev.lockstep.dataflow.index.RowIndexes;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.state.RowIndex;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** Finds the current rows that come first by one stored column, without an index. It reads only that column, in storage order. */
final class ExtremeRowScan {
    private static final int SLICE_ROW_COUNT = 1 << 18;
    private static final int CHUNK_ROW_COUNT = 512;
    private static final int MAX_TIED_ROW_COUNT = 1 << 13;

    private final RowTable table;
    private final int column;
    private final SortKey sortKey;
    private final int count;
    private final LongArrayList ranks = new LongArrayList();
    private final LongArrayList rows = new LongArrayList();
    private long maxRank = Long.MAX_VALUE;
    private int nextRow;
    private boolean isAbandoned;

    /** The inline words of the sort key's type must be ordered. */
    ExtremeRowScan(RowTable table, int column, SortKey sortKey, int count) {
        this.table = table;
        this.column = column;
        this.sortKey = sortKey;
        this.count = count;
        // Rows are often stored in the order of the column. The last ones then reject all others.
        scanChunks(Math.max(0, table.getRowCount() - count), count);
        discardLaterRows();
        ranks.clear();
        rows.clear();
    }

    /** Scans for about a millisecond, and returns whether the scan has ended. */
    boolean advanceScan() {
        nextRow = scanChunks(nextRow, SLICE_ROW_COUNT);
        return nextRow == RowTable.ABSENT;
    }

    /** Returns the first rows as of {@code timestamp}, which precedes the scan, or null if the column has handles, errors or too many ties or changes. */
    RowIndexes.@Nullable FirstRows findFirstRows(long timestamp, int maxChangedCount) {
        discardLaterRows();
        IntSet changedRows = isAbandoned
                ? null
                : RowIndex.findChangedRows(table, timestamp, changed -> changed == column, maxChangedCount);
        return changedRows == null
                ? null
                : new RowIndexes.FirstRows(
                        IntOpenHashSet.toSet(rows.longStream()
                                .mapToInt(Math::toIntExact)
                                .filter(row -> !changedRows.contains(row) && table.contains(row))),
                        changedRows,
                        false);
    }

    /** Returns the row at which to continue, or {@link RowTable#ABSENT}. */
    private int scanChunks(int firstRow, int rowCount) {
        int[] rowIds = new int[CHUNK_ROW_COUNT];
        long[][] words = new long[1][CHUNK_ROW_COUNT];
        int fromRow = firstRow;
        for (int scannedCount = 0, chunkSize; scannedCount < rowCount; scannedCount += chunkSize) {
            chunkSize = table.scanColumns(fromRow, rowIds, new int[] {column}, words);
            if (chunkSize == 0 || isAbandoned) {
                return RowTable.ABSENT;
            }
            fromRow = rowIds[chunkSize - 1] + 1;
            for (int index = 0; index < chunkSize; index++) {
                addRow(rowIds[index], words[0][index]);
            }
            if (rows.size() > 2 * (count + MAX_TIED_ROW_COUNT)) {
                discardLaterRows();
            }
        }
        return fromRow;
    }

    private void addRow(int row, long word) {
        long rank = sortKey.descending() ? ~word : word;
        if (!Words.isInline(word)) {
            isAbandoned |= word != Words.NULL;
            rank = sortKey.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        if (rank <= maxRank) {
            ranks.add(rank);
            rows.add(row);
        }
    }

    private void discardLaterRows() {
        if (rows.size() >= count) {
            LongArrays.radixSort(ranks.elements(), rows.elements(), 0, rows.size());
            maxRank = ranks.getLong(count - 1);
            ranks.size(ranks.lastIndexOf(maxRank) + 1);
            rows.size(ranks.size());
            isAbandoned |= rows.size() > count + MAX_TIED_ROW_COUNT;
        }
    }
}
