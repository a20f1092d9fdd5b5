package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A bounded number of one view's rows in one format. */
record EncodedRows(int rowCount, byte[] bytes) {
    private static final int MAX_ROW_COUNT = 8192;
    static final int MAX_SIZE_BYTES = 1 << 20;

    static List<EncodedRows> encodeAll(FeedFormat format, FeedView view, long timestamp, Batch rows, ValuePool pool) {
        int rowCount = rows.getRowCount();
        if (rowCount <= 1 || (rowCount <= MAX_ROW_COUNT && rows.getSizeBytes(pool) <= MAX_SIZE_BYTES)) {
            return rowCount == 0
                    ? List.of()
                    : List.of(new EncodedRows(rowCount, format.encodeRows(view, timestamp, rows, pool)));
        }
        List<EncodedRows> parts = new ArrayList<>();
        int sliceRowCount = rowCount > MAX_ROW_COUNT ? MAX_ROW_COUNT : Math.ceilDiv(rowCount, 2);
        for (int start = 0; start < rowCount; start += sliceRowCount) {
            parts.addAll(encodeAll(
                    format, view, timestamp, copyRange(rows, start, Math.min(rowCount, start + sliceRowCount)), pool));
        }
        return parts;
    }

    FeedEvent.Part toPart(int viewIndex) {
        return new FeedEvent.Part(viewIndex, rowCount, bytes);
    }

    private static Batch copyRange(Batch rows, int start, int end) {
        long[][] columns = new long[rows.getColumnCount()][];
        Arrays.setAll(columns, index -> Arrays.copyOfRange(rows.getColumn(index), start, end));
        return new Batch(columns, Arrays.copyOfRange(rows.getWeights(), start, end), end - start);
    }
}
