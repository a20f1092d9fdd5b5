package dev.lockstep.worker.history;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Reads the format of {@link BlockCompressor}. One thread owns an instance. */
final class BlockDecompressor {
    private final DeltaCodec deltaCodec = new DeltaCodec();
    private final GolombColumnCodec codec = new GolombColumnCodec();
    private final RowDictionary dictionary = new RowDictionary();
    private final ByteWriter writer = new ByteWriter();
    private ValuePool pool = new ValuePool();
    private int operationCount;
    private int[] allRows = new int[0];
    private long[] indexes = new long[0];
    private long[] words = new long[0];
    private long[] rowNumbers = new long[0];

    /** Passes the deltas of the timestamps from {@code startIndex} on to {@code receiver}, with the timestamp's index. */
    void decompressBlock(int viewId, ByteReader reader, int startIndex, ObjIntConsumer<ViewDelta> receiver) {
        while (reader.hasRemaining()) {
            decompressSegment(viewId, reader, startIndex, receiver);
        }
    }

    private void decompressSegment(int viewId, ByteReader reader, int startIndex, ObjIntConsumer<ViewDelta> receiver) {
        Group group = new Group(reader.readVarintAsInt());
        pool = new ValuePool();
        dictionary.clear(group.rows.getColumnCount());
        for (int deltaCount; (deltaCount = reader.readCount()) > 0; ) {
            int[] deltaHeaders = new int[2 * deltaCount];
            Arrays.setAll(deltaHeaders, _ -> reader.readVarintAsInt());
            group.readOperations(reader);
            group.applyOperations();

            for (int position = 0, startRow = 0; position < deltaHeaders.length; position += 2) {
                int rowCount = deltaHeaders[position + 1];
                if (deltaHeaders[position] >= startIndex) {
                    writer.clear();
                    deltaCodec.encode(group.rows, allRows, startRow, startRow + rowCount, pool, writer);
                    receiver.accept(new ViewDelta(viewId, rowCount, 0, writer.toByteArray()), deltaHeaders[position]);
                }
                startRow += rowCount;
            }
        }
    }

    private void readSparseWords(ByteReader reader, long[] target) {
        scatterWords(reader, readIndexes(reader), target);
    }

    /** Reads into {@link #indexes}, and returns their count. */
    private int readIndexes(ByteReader reader) {
        int count = reader.readVarintAsInt();
        codec.decode(reader, indexes, count, pool);
        for (int position = 1; position < count; position++) {
            indexes[position] += indexes[position - 1] + 1;
        }
        return count;
    }

    /** Reads the words at the first {@code count} of {@link #indexes}, and sets the other operations' words to 0. */
    private void scatterWords(ByteReader reader, int count, long[] target) {
        codec.decode(reader, words, count, pool);
        Arrays.fill(target, 0, operationCount, 0);
        for (int position = 0; position < count; position++) {
            target[(int) indexes[position]] = words[position];
        }
    }

    private void reserveScratch() {
        if (words.length < operationCount) {
            indexes = new long[2 * operationCount];
            words = new long[2 * operationCount];
            rowNumbers = new long[2 * operationCount];
            allRows = IntStream.range(0, 4 * operationCount).toArray();
        }
    }

    /** The buffers of one group. An update's new word is {@code (old word & mask) + change}. */
    private final class Group {
        final Batch rows;
        private final Batch literals;
        private final Batch changes;
        private final Batch masks;

        Group(int columnCount) {
            rows = new Batch(columnCount);
            literals = new Batch(columnCount);
            changes = new Batch(columnCount);
            masks = new Batch(columnCount);
        }

        void readOperations(ByteReader reader) {
            operationCount = reader.readVarintAsInt();
            reserveScratch();
            List.of(literals, changes, masks).forEach(batch -> batch.ensureCapacity(operationCount));
            readSparseWords(reader, changes.getWeights());
            int numberedCount = readIndexes(reader);
            scatterWords(reader, numberedCount, rowNumbers);
            for (long[] column : literals.getColumns()) {
                codec.decode(reader, column, operationCount - numberedCount, pool);
            }
            for (int column = 0; column < rows.getColumnCount(); column++) {
                int count = readIndexes(reader);
                int replacedCount = count == 0 || reader.readBoolean() ? 0 : count;
                scatterWords(reader, count, changes.getColumn(column));
                Arrays.fill(masks.getColumn(column), 0, operationCount, -1);
                for (int position = 0; position < replacedCount; position++) {
                    masks.getColumn(column)[(int) indexes[position]] = 0;
                }
            }
        }

        void applyOperations() {
            rows.clear();
            rows.ensureCapacity(2 * operationCount);
            long[][] columns = rows.getColumns();
            for (int operation = 0, literalIndex = 0; operation < operationCount; operation++) {
                long weight = changes.getWeight(operation);
                int number = (int) rowNumbers[operation];
                if (number == RowDictionary.ABSENT) {
                    rows.appendRow(literals, literalIndex++, weight == 0 ? -1 : weight);
                } else {
                    dictionary.loadRow(number, columns, rows.addRow(weight == 0 ? -1 : weight));
                }
                if (weight == 0) {
                    int row = rows.addRow(1);
                    for (int column = 0; column < columns.length; column++) {
                        columns[column][row] = (columns[column][row - 1] & masks.getWord(column, operation))
                                + changes.getWord(column, operation);
                    }
                }
                if (weight >= 0) {
                    dictionary.putRow(number, columns, rows.getRowCount() - 1);
                }
            }
        }
    }
}
