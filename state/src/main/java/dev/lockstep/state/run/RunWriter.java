package dev.lockstep.state.run;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.checkpoint.PartBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Appends {@link RunPart}s to a run. No other writer may use the buffer between the first rows and {@link #endPart}. */
final class RunWriter {
    /** A lookup reads and decodes one block of each run. */
    private static final int TARGET_BLOCK_BYTES = 4 << 10;

    /** Each column has a header, so a block of wide rows is larger. */
    private static final int MIN_BLOCK_ROW_COUNT = 64;

    private static final int MAX_BLOCK_BYTES = 64 << 10;
    private static final int ESTIMATED_WORD_BYTES = 2;

    private final Run prefix;
    private final int width;
    private final ValuePool pool;
    private final PartBuffer buffer;
    private final BlockCodec codec = new BlockCodec();
    private final ByteWriter index = new ByteWriter();
    private final Map<Integer, RunPart> partsByIndex = new TreeMap<>();
    private long[] column = new long[0];
    private long firstPosition;
    private long lastPosition;
    private int partRowCount;
    private long retractionCount;

    RunWriter(Run prefix, int width, ValuePool pool, PartBuffer buffer) {
        this.prefix = prefix;
        this.width = width;
        this.pool = pool;
        this.buffer = buffer;
    }

    /** Writes rows in any order, all of whose positions follow those written so far. */
    void writeRows(RowList rows) {
        int[] order = rows.sortRows();
        boolean isInline = Handles.areInline(rows.getWords(), 0, rows.getRowCount() * width);
        for (int from = 0, to = 0; from < rows.getRowCount(); from = to) {
            long sizeBytes = 0;
            do {
                sizeBytes += (long) ESTIMATED_WORD_BYTES * width + (isInline ? 0 : sumHandleBytes(rows, order[to]));
                to++;
            } while (to < rows.getRowCount()
                    && (sizeBytes < (to - from < MIN_BLOCK_ROW_COUNT ? MAX_BLOCK_BYTES : TARGET_BLOCK_BYTES)
                            || rows.getPosition(order[to]) == rows.getPosition(order[to - 1])));
            writeBlock(rows, order, from, to);
        }
    }

    void endPart() {
        if (partRowCount == 0) {
            return;
        }
        int indexOffset = buffer.getWriter().getSize();
        int indexChecksum = Hashing.computeChecksum(index.getArray(), 0, index.getSize());
        int partIndex = buffer.getPartCount();
        buffer.getWriter().writeRaw(index.getArray(), 0, index.getSize());
        buffer.seal();
        partsByIndex.put(
                partIndex,
                new RunPart(
                        firstPosition,
                        lastPosition,
                        partRowCount,
                        indexOffset,
                        indexChecksum,
                        buffer.getPart(partIndex)));
        index.clear();
        partRowCount = 0;
    }

    Run describeRun(List<byte[]> locators, boolean countsRetractions) {
        List<RunPart> parts = new ArrayList<>(prefix.parts());
        partsByIndex.forEach((partIndex, part) -> parts.add(part.withPart(buffer.describePart(partIndex, locators))));
        return new Run(parts, 0, null, countsRetractions ? prefix.retractionCount() + retractionCount : 0);
    }

    private long sumHandleBytes(RowList rows, int row) {
        long[] words = rows.getWords();
        long sizeBytes = 0;
        for (int offset = row * width; offset < (row + 1) * width; offset++) {
            sizeBytes += Words.isHandle(words[offset]) ? pool.getByteCount(words[offset]) : 0;
        }
        return sizeBytes;
    }

    private void writeBlock(RowList rows, int[] order, int from, int to) {
        ByteWriter writer = buffer.getWriter();
        int offset = writer.getSize();
        int count = to - from;
        long[] words = rows.getWords();
        column = LongArrays.grow(column, count, 0);
        writer.writeVarint(count);
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            for (int row = 0; row < count; row++) {
                column[row] = words[order[from + row] * width + columnIndex];
            }
            codec.encodeColumn(column, 0, count, pool, writer);
        }
        // The last column is the weight.
        for (int row = 0; row < count; row++) {
            retractionCount += column[row] >>> (Long.SIZE - 1);
        }
        BlockIndex.writeEntry(rows.getPosition(order[from]), writer, offset, index);
        firstPosition = partRowCount == 0 ? rows.getPosition(order[from]) : firstPosition;
        lastPosition = rows.getPosition(order[to - 1]);
        partRowCount += count;
        if (buffer.isFull()) {
            endPart();
        }
    }
}
