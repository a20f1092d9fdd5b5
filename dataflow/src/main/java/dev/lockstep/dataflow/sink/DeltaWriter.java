package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaChecksum;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.List;

/** Collects one view's delta for the current timestamp, encoding each chunk while it is still cached. */
final class DeltaWriter {
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final int viewId;
    private ByteWriter bytes = new ByteWriter();
    private int rowCount;
    private long checksum;

    DeltaWriter(int viewId) {
        this.viewId = viewId;
    }

    void addRows(Batch rows, DeltaCodec codec, ValuePool pool, Scratch scratch) {
        if (!rows.isEmpty()) {
            rowCount += rows.getRowCount();
            checksum += DeltaChecksum.compute(rows, pool, scratch.allocateColumn());
            codec.encode(rows, pool, bytes);
        }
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
