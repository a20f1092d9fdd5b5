package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import java.util.List;

/** Collects one view's delta for the current timestamp, encoding each chunk while it is still cached. */
final class DeltaWriter {
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final int viewId;
    private final DeltaCodec codec;
    private final ValuePool pool;
    private ByteWriter bytes = new ByteWriter();
    private int rowCount;
    private long checksum;

    DeltaWriter(int viewId, DeltaCodec codec, ValuePool pool) {
        this.viewId = viewId;
        this.codec = codec;
        this.pool = pool;
    }

    /** Adds the rows {@code selection[from..to)} of a chunk, given each of the chunk's rows' part of the checksum. */
    void addRows(Batch rows, long[] rowChecksums, int[] selection, int from, int to) {
        rowCount += to - from;
        for (int index = from; index < to; index++) {
            checksum += rowChecksums[selection[index]];
        }
        codec.encode(rows, selection, from, to, pool, bytes);
    }

    /** Appends the delta to {@code deltas} unless it is empty, and starts the next. */
    void takeDelta(List<ViewDelta> deltas) {
        if (rowCount == 0) {
            return;
        }
        deltas.add(new ViewDelta(viewId, rowCount, checksum, bytes.toByteArray()));
        if (bytes.getArray().length > MAX_RETAINED_BYTES) {
            bytes = new ByteWriter();
        }
        bytes.clear();
        rowCount = 0;
        checksum = 0;
    }
}
