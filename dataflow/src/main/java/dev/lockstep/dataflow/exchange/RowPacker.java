package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Handles;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.ArrayList;
import java.util.List;

/** Encodes one chunk at a time as {@link PackedRun}s. It chooses the format once, whatever the number of runs. */
final class RowPacker {
    /** A column with a smaller range is packed without a dictionary. */
    private static final int MIN_DICTIONARY_BITS = 33;

    private final ValuePool pool;
    private final ColumnCodec codec = new ColumnCodec();
    private final ByteWriter columnFormats = new ByteWriter();
    private final List<Field> fields = new ArrayList<>();

    /** The columns that are not packed, in the order of {@link #sortedRows}. */
    private final List<long[]> variableColumns = new ArrayList<>();

    private int[] sortedRows = {};
    private int rowCount;
    private long minimum;
    private int rangeBits;

    /** Consecutive columns that are packed into one word for each row. */
    private static final class Field {
        final long[] words;
        int bitCount;

        Field(long[] words) {
            this.words = words;
        }

        int getSizeBytes() {
            return Math.ceilDiv(bitCount, Byte.SIZE);
        }
    }

    RowPacker(ValuePool pool) {
        this.pool = pool;
    }

    /** Packs {@code rows} into arrays of {@code scratch}. A run is then a range of {@code rowOrder}. */
    void packRows(Batch rows, int[] rowOrder, WordDictionary dictionary, Scratch scratch) {
        sortedRows = rowOrder;
        rowCount = rows.getRowCount();
        columnFormats.clear();
        fields.clear();
        variableColumns.clear();
        long[] codes = scratch.allocateColumn();
        for (long[] words : rows.getColumns()) {
            addColumn(words, dictionary, codes, scratch);
        }
        addColumn(rows.getWeights(), dictionary, codes, scratch);
    }

    /** Returns the size of the values that the runs will contain once for each occurrence. */
    long getValueBytes() {
        return variableColumns.isEmpty()
                ? 0
                : Handles.sumByteCounts(
                        new Batch(variableColumns.toArray(long[][]::new), variableColumns.getFirst(), rowCount), pool);
    }

    void writeFormat(int channel, int valueCount, int measureCount, ByteWriter writer) {
        writer.writeVarint(channel).writeVarint(valueCount).writeVarint(measureCount);
        writer.writeBoolean(!variableColumns.isEmpty()).writeVarint(fields.size());
        for (Field field : fields) {
            writer.writeByte(field.getSizeBytes());
        }
        writer.writeRaw(columnFormats.getArray(), 0, columnFormats.getSize());
    }

    void writeRun(int from, int to, ByteWriter writer) {
        writer.writeVarint(to - from);
        for (Field field : fields) {
            writeField(field.words, field.getSizeBytes(), sortedRows, from, to, writer);
        }
        if (!variableColumns.isEmpty()) {
            int bodyOffset = writer.writeInt(0).getSize();
            for (long[] words : variableColumns) {
                codec.encode(words, from, to - from, pool, writer);
            }
            Section.writeLength(writer, bodyOffset);
        }
    }

    private static void writeField(long[] words, int sizeBytes, int[] rows, int from, int to, ByteWriter writer) {
        byte[] bytes = writer.reserve((to - from) * sizeBytes + Long.BYTES);
        int position = writer.getSize();
        for (int index = from; index < to; index++, position += sizeBytes) {
            LittleEndian.setLong(bytes, position, words[rows[index]]);
        }
        writer.setSize(position);
    }

    private void addColumn(long[] words, WordDictionary dictionary, long[] codes, Scratch scratch) {
        measureRange(words);
        boolean isInline = Words.isInline(minimum);
        boolean isWide = rangeBits >= MIN_DICTIONARY_BITS;
        if ((isWide || !isInline) && dictionary.tryEncodeWords(words, rowCount, codes)) {
            measureRange(codes);
            packColumn(codes, PackedRun.DICTIONARY_FLAG, scratch);
        } else if (isInline) {
            packColumn(words, 0, scratch);
        } else {
            columnFormats.writeByte(PackedRun.VARIABLE_SIZE);
            variableColumns.add(scratch.gatherWords(words, sortedRows, 0, rowCount));
        }
    }

    /** Sets {@link #minimum} and {@link #rangeBits}. */
    private void measureRange(long[] words) {
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int row = 0, count = rowCount; row < count; row++) {
            lowest = Math.min(lowest, words[row]);
            highest = Math.max(highest, words[row]);
        }
        minimum = lowest;
        rangeBits = Long.SIZE - Long.numberOfLeadingZeros(highest - lowest);
    }

    private void packColumn(long[] words, int flags, Scratch scratch) {
        columnFormats.writeByte(flags | rangeBits).writeSignedVarint(minimum);
        if (rangeBits == 0) {
            return;
        }
        if (fields.isEmpty() || fields.getLast().bitCount + rangeBits > Long.SIZE) {
            fields.add(new Field(scratch.allocateZeros(rowCount)));
        }
        Field field = fields.getLast();
        insertBits(words, rowCount, minimum, field.bitCount, field.words);
        field.bitCount += rangeBits;
    }

    private static void insertBits(long[] words, int count, long base, int shift, long[] target) {
        for (int row = 0; row < count; row++) {
            target[row] |= (words[row] - base) << shift;
        }
    }
}
