package dev.lockstep.dataflow.table;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.chunk.ChunkEncoder;
import dev.lockstep.state.chunk.ColumnBounds;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Re-encodes the bytes of a {@link KeylessTable}'s chunk for a {@link ChunkReader}. A step encodes the columns with the fast
 * {@link dev.lockstep.core.ColumnCodec}, and a checkpoint again with the smaller {@link BlockCodec}, which decodes both.
 */
final class ChunkCompressor implements ChunkEncoder {
    /** Bounds stay on the heap, so a wider table has them for its timestamp columns and then for its first ones. */
    private static final int MAX_BOUNDED_COLUMN_COUNT = 24;

    private final BlockCodec codec = new BlockCodec();
    private final ValuePool pool = new ValuePool();
    private final ByteWriter writer = new ByteWriter();
    private final ByteWriter columnWriter = new ByteWriter();
    private final int[] timestampColumns;
    private final ColumnRange[] ranges;
    private long[] words = new long[0];

    private static final class ColumnRange {
        long minimum = Long.MAX_VALUE;
        long maximum = Words.NULL;
        boolean hasNull;

        /** Whether a chunk lacks the column. */
        boolean isIncomplete;

        void addWords(long[] words, int count) {
            for (int index = 0; index < count; index++) {
                long word = words[index];
                hasNull |= word == Words.NULL;
                minimum = Math.min(minimum, word == Words.NULL ? Long.MAX_VALUE : word);
                maximum = Math.max(maximum, word);
            }
        }
    }

    ChunkCompressor(int columnCount, int[] timestampColumns) {
        this.timestampColumns = timestampColumns;
        this.ranges = new ColumnRange[columnCount];
        Arrays.setAll(ranges, _ -> new ColumnRange());
    }

    @Override
    public byte[] encodeChunk(byte[] bytes) {
        ChunkReader reader = new ChunkReader(bytes, codec, pool);
        int rowCount = reader.getRowCount();
        words = LongArrays.grow(words, rowCount, 0);
        writer.clear();
        writer.writeVarint(ChunkReader.PACKED_MARKER).writeVarint(rowCount);
        for (ColumnRange range : ranges) {
            if (!reader.tryReadColumn(words, 0, true)) {
                range.isIncomplete = true;
                continue;
            }
            range.addWords(words, rowCount);
            columnWriter.clear();
            codec.encodeColumn(words, 0, rowCount, pool, columnWriter);
            writer.writeVarint(columnWriter.getSize()).writeRaw(columnWriter.getArray(), 0, columnWriter.getSize());
        }

        pool.sweep();
        return writer.toByteArray();
    }

    @Override
    public ColumnBounds takeBounds() {
        ColumnBounds.Builder builder = new ColumnBounds.Builder();
        IntStream.concat(Arrays.stream(timestampColumns), IntStream.range(0, ranges.length))
                .distinct()
                .filter(column -> Words.isInline(ranges[column].minimum) && !ranges[column].isIncomplete)
                .limit(MAX_BOUNDED_COLUMN_COUNT)
                .forEach(column -> builder.addColumn(
                        column, ranges[column].minimum, ranges[column].maximum, ranges[column].hasNull));
        Arrays.setAll(ranges, _ -> new ColumnRange());
        return builder.buildBounds();
    }
}
