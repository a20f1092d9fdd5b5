package dev.lockstep.state.checkpoint;

import dev.lockstep.state.RowBlock;
import dev.lockstep.state.RowCapture;
import dev.lockstep.state.TableSummary;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the blocks of one table, each after the table's name, to parts of its own or to shared ones. */
final class TableWriter {
    private final RowCapture capture;
    private final PartBuffer buffer;
    private final boolean hasOwnChain;

    /** The entry that this checkpoint extends, or null if it is full. */
    private final @Nullable Table base;

    private int firstPartIndex = -1;
    private int partLimit;
    private long writtenRowCount;
    private long writtenBytes;

    TableWriter(RowCapture capture, ChainPolicy policy, PartBuffer buffer) {
        this.capture = capture;
        this.buffer = buffer;
        this.hasOwnChain = policy.hasOwnChain(capture.getSummary());
        this.base = capture.isFull()
                ? null
                : policy.findBaseTable(capture.getSummary().name());
    }

    boolean hasOwnChain() {
        return hasOwnChain;
    }

    /** Writes the next block and returns its size, or returns -1 if the table is complete. */
    int writeBlock() {
        if (hasOwnChain && firstPartIndex < 0) {
            buffer.seal();
            firstPartIndex = buffer.getPartCount();
        }
        RowBlock block = capture.readBlock();
        if (block == null && !capture.releaseValues()) {
            return 0;
        }
        if (block == null) {
            capture.close();
            if (hasOwnChain) {
                buffer.seal();
                partLimit = buffer.getPartCount();
            }
            return -1;
        }
        int startOffset = buffer.getWriter().getSize();
        block.writeTo(buffer.getWriter().writeString(capture.getSummary().name()));
        writtenBytes += buffer.getWriter().getSize() - startOffset;
        writtenRowCount += block.rowCount();
        if (buffer.isFull()) {
            buffer.seal();
        }
        return block.bytes().length;
    }

    Table describe(long timestamp, List<byte[]> locators) {
        List<Part> parts = new ArrayList<>(base == null ? List.of() : base.parts());
        if (hasOwnChain) {
            parts.addAll(buffer.describeParts(firstPartIndex, partLimit, locators));
        }
        TableSummary table = capture.getSummary();
        return new Table(
                table.name(),
                table.layout(),
                table.isDeltaTable(),
                base == null ? timestamp : base.fullTimestamp(),
                table.rowCount(),
                writtenRowCount + (base == null ? 0 : base.storedRowCount()),
                parts,
                writtenBytes + (base == null ? 0 : base.estimateLiveBytes(table.rowCount())),
                null);
    }
}
