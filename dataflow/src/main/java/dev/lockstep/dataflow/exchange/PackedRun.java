package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.ValuePool;
import java.util.Arrays;

/**
 * The rows of one chunk that an exchange sends to one shard. All runs of a chunk share its format:
 *
 * <pre>
 * format: channel | value count | measure count | has variable columns | field count | each field's bytes | each column
 * column: bit count, with DICTIONARY_FLAG | minimum       or: VARIABLE_SIZE
 * run:    row count | each field, for all rows | if there are variable columns: their length (4 bytes) | each of them
 * </pre>
 *
 * <p>The weights are the last column. A packed column holds each word, or its code in the payload's dictionary, less the
 * minimum. A field holds as many consecutive packed columns as fit 64 bits. Variable columns use {@link ColumnCodec}.
 */
public final class PackedRun {
    static final int DICTIONARY_FLAG = 0x80;
    static final int VARIABLE_SIZE = 0x7F;

    private final byte[] bytes;
    private final long[] dictionary;
    private final int destination;
    private final int channel;
    private final int valueCount;
    private final int measureCount;
    private final int fieldSizesOffset;
    private final int columnsOffset;
    private final int rowCount;
    private final int fieldsOffset;
    private final int variableOffset;
    private final int endOffset;

    /** Consumes a run from {@code body}. Its array also holds {@code format}, and at least 8 more bytes after the run. */
    PackedRun(int destination, ByteReader format, long[] dictionary, ByteReader body) {
        this.destination = destination;
        this.dictionary = dictionary;
        bytes = body.getArray();
        channel = format.readVarintAsInt();
        valueCount = format.readVarintAsInt();
        measureCount = format.readVarintAsInt();
        boolean hasVariableColumns = format.readBoolean();
        int fieldCount = format.readVarintAsInt();
        fieldSizesOffset = format.getPosition();
        long rowBytes = 0;
        for (int field = 0; field < fieldCount; field++) {
            rowBytes += format.readByte();
        }
        columnsOffset = format.getPosition();
        rowCount = body.readVarintAsInt();
        fieldsOffset = body.skip(rowBytes * rowCount);
        variableOffset = body.skip(hasVariableColumns ? body.readInt() : 0);
        endOffset = body.getPosition();
    }

    /** Returns the number that identifies the exchange on every shard. */
    public int getChannel() {
        return channel;
    }

    int getDestination() {
        return destination;
    }

    int getValueCount() {
        return valueCount;
    }

    int getMeasureCount() {
        return measureCount;
    }

    int getRowCount() {
        return rowCount;
    }

    int getSizeBytes() {
        return endOffset - fieldsOffset;
    }

    /** Appends the rows to the last columns of {@code chunk}, which has the capacity. {@code pool} is that of the dictionary. */
    void appendTo(Batch chunk, ColumnCodec codec, ValuePool pool) {
        ByteReader columns = new ByteReader(bytes, columnsOffset, bytes.length - columnsOffset);
        ByteReader variableColumns = new ByteReader(bytes, variableOffset, endOffset - variableOffset);
        int from = chunk.getRowCount();
        int to = from + rowCount;
        int nextSizeOffset = fieldSizesOffset;
        int fieldOffset = fieldsOffset;
        int fieldBytes = 0;
        int shift = Long.SIZE;
        for (int column = chunk.getColumnCount() - valueCount - measureCount;
                column <= chunk.getColumnCount();
                column++) {
            long[] words = column == chunk.getColumnCount() ? chunk.getWeights() : chunk.getColumn(column);
            int header = columns.readByte();
            if (header == VARIABLE_SIZE) {
                codec.decode(variableColumns, words, from, rowCount, pool);
                continue;
            }
            int bitCount = header & ~DICTIONARY_FLAG;
            long minimum = columns.readSignedVarint();
            if (bitCount == 0) {
                Arrays.fill(words, from, to, header == bitCount ? minimum : dictionary[(int) minimum]);
                continue;
            }
            if (shift + bitCount > Long.SIZE) {
                fieldOffset += fieldBytes * rowCount;
                fieldBytes = bytes[nextSizeOffset++];
                shift = 0;
            }
            long mask = -1L >>> (Long.SIZE - bitCount);
            if (header == bitCount) {
                unpackWords(fieldOffset, fieldBytes, shift, mask, minimum, words, from);
            } else {
                unpackCodes(fieldOffset, fieldBytes, shift, mask, minimum, words, from);
            }
            shift += bitCount;
        }
        chunk.setRowCount(to);
    }

    private void unpackWords(int offset, int stride, int shift, long mask, long minimum, long[] words, int from) {
        for (int row = from, position = offset; row < from + rowCount; row++, position += stride) {
            words[row] = minimum + (LittleEndian.getLong(bytes, position) >>> shift & mask);
        }
    }

    private void unpackCodes(int offset, int stride, int shift, long mask, long minimum, long[] words, int from) {
        for (int row = from, position = offset; row < from + rowCount; row++, position += stride) {
            words[row] = dictionary[(int) (minimum + (LittleEndian.getLong(bytes, position) >>> shift & mask))];
        }
    }
}
