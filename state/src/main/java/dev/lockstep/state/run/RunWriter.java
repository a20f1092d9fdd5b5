package dev.lockstep.state.run;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.SharedValues;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.PartBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Appends {@link RunPart}s to a run. No other writer may use the buffer between the first rows and {@link #finishRun}. */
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
    private final BlockIndexWriter index;
    private final LongValueWriter values;
    private final ByteWriter references = new ByteWriter();
    private final LongSet blockValues = new LongOpenHashSet();
    private final Map<Integer, RunPart> partsByIndex = new TreeMap<>();
    private long[] column = new long[0];

    private long lastPosition;
    private int partRowCount;
    private long retractionCount;
    private long digest;

    /** The rows of {@link #addRows}, whose handles are retained until all are written. */
    private @Nullable RowList pendingRows;

    private int[] pendingOrder = new int[0];
    private int writtenCount;

    RunWriter(Run prefix, int width, StateStore store, PartBuffer buffer) {
        this.prefix = prefix;
        this.width = width;
        this.pool = store.getPool();
        this.buffer = buffer;
        this.index = new BlockIndexWriter(buffer);
        this.values = new LongValueWriter(store, buffer, prefix.valueParts());
        this.digest = prefix.digest();
    }

    /** Takes rows in any order, all of whose positions follow those so far. The list must not change while rows are pending. */
    void addRows(RowList rows) {
        RowList.retainHandles(rows.getWords(), rows.getRowCount() * width, pool);
        pendingRows = rows;
        pendingOrder = rows.sortRows();
        writtenCount = 0;
    }

    boolean hasPendingRows() {
        return pendingRows != null;
    }

    /** Writes pending rows, but not much more than a part. */
    void writePendingRows() {
        RowList rows = requireNonNull(pendingRows);
        boolean isInline = Handles.areInline(rows.getWords(), 0, rows.getRowCount() * width);
        long maxTotalBytes = buffer.getTotalBytes() + PartBuffer.TARGET_PART_BYTES;
        while (writtenCount < rows.getRowCount() && buffer.getTotalBytes() < maxTotalBytes) {
            int end = findBlockEnd(rows, isInline);
            writeBlock(rows, pendingOrder, writtenCount, end);
            writtenCount = end;
        }
        if (writtenCount == rows.getRowCount()) {
            releasePendingRows();
        }
    }

    long getDigest() {
        return digest;
    }

    /** Ends the last parts. Call it until it returns true. */
    boolean finishRun() {
        endPart();
        return values.finishValues();
    }

    void close() {
        releasePendingRows();
        values.close();
    }

    private void releasePendingRows() {
        if (pendingRows != null) {
            RowList.releaseHandles(pendingRows.getWords(), pendingRows.getRowCount() * width, pool);
            pendingRows = null;
        }
    }

    private int findBlockEnd(RowList rows, boolean isInline) {
        blockValues.clear();
        long sizeBytes = 0;
        int end = writtenCount;
        do {
            sizeBytes += (long) ESTIMATED_WORD_BYTES * width + (isInline ? 0 : sumHandleBytes(rows, pendingOrder[end]));
            end++;
        } while (end < rows.getRowCount()
                && (sizeBytes < (end - writtenCount < MIN_BLOCK_ROW_COUNT ? MAX_BLOCK_BYTES : TARGET_BLOCK_BYTES)
                        || rows.getPosition(pendingOrder[end]) == rows.getPosition(pendingOrder[end - 1])));
        return end;
    }

    private void endPart() {
        if (partRowCount > 0) {
            partsByIndex.put(buffer.getPartCount(), index.endPart(lastPosition, partRowCount));
            partRowCount = 0;
        }
    }

    Run describeRun(List<byte[]> locators, boolean countsRetractions) {
        List<RunPart> parts = new ArrayList<>(prefix.parts());
        partsByIndex.forEach((partIndex, part) -> parts.add(part.withPart(buffer.describePart(partIndex, locators))));
        return new Run(
                parts,
                values.describeParts(locators),
                0,
                RowPositions.LIMIT,
                null,
                countsRetractions ? prefix.retractionCount() + retractionCount : 0,
                digest);
    }

    /** Returns the bytes of the values of {@code row} that are new to the block. */
    private long sumHandleBytes(RowList rows, int row) {
        long[] words = rows.getWords();
        long sizeBytes = 0;
        for (int offset = row * width; offset < (row + 1) * width; offset++) {
            sizeBytes += Words.isHandle(words[offset]) && blockValues.add(words[offset])
                    ? pool.getByteCount(words[offset])
                    : 0;
        }
        return sizeBytes;
    }

    private void writeBlock(RowList rows, int[] order, int from, int to) {
        ByteWriter writer = buffer.getWriter();

        int count = to - from;
        long[] words = rows.getWords();
        column = LongArrays.grow(column, count, 0);
        writer.writeVarint(count);
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            for (int row = 0; row < count; row++) {
                column[row] = words[order[from + row] * width + columnIndex];
            }
            writeColumn(count, writer);
        }
        // The last column is the weight.
        for (int row = 0; row < count; row++) {
            retractionCount += column[row] >>> (Long.SIZE - 1);
            digest += Run.computeRowDigest(rows.getPosition(order[from + row]), column[row]);
        }
        index.endBlock(rows.getPosition(order[from]));
        lastPosition = rows.getPosition(order[to - 1]);
        partRowCount += count;
        if (buffer.isFull()) {
            endPart();
        }
    }

    private void writeColumn(int count, ByteWriter writer) {
        references.clear();
        int referenceCount = 0;
        for (int row = Handles.areInline(column, 0, count) ? count : 0; row < count; row++) {
            if (SharedValues.getSharedByteCount(column[row], pool) > 0) {
                values.writeValue(column[row]).writeTo(references.writeVarint(row));
                column[row] = Words.NULL;
                referenceCount++;
            }
        }
        codec.encodeColumn(column, 0, count, pool, writer);
        writer.writeVarint(referenceCount).writeRaw(references.getArray(), 0, references.getSize());
    }
}
