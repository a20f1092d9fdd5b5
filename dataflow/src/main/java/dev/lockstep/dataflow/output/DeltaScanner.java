package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ColumnGatherer;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Finds rows by one column in the format of {@link DeltaCodec}. Only that column is decoded whole. An instance holds
 * scratch arrays, so one thread owns it.
 */
public final class DeltaScanner {
    /** The load factor for a set of key hashes. Most rows do not match, and a sparse table rejects them in one probe. */
    public static final float KEY_LOAD_FACTOR = 0.1f;

    private final ColumnCodec codec = new ColumnCodec();
    private final ColumnGatherer gatherer = new ColumnGatherer();
    private final ValuePool pool;
    private int[] matches = new int[0];
    private long[] oldWords = new long[0];
    private long[] newWords = new long[0];

    /** Interns the values of the matching rows in {@code pool}. */
    public DeltaScanner(ValuePool pool) {
        this.pool = pool;
    }

    /** Returns the number of columns of a nonempty delta. */
    public static int getColumnCount(byte[] delta) {
        return new ByteReader(delta).readVarintAsInt();
    }

    /**
     * Appends the rows whose word at {@code columnIndex} has one of {@code keyHashes} as its {@link ValuePool#hash}. An
     * update is appended whole if either of its rows matches.
     */
    public void appendMatches(byte[] delta, int columnIndex, LongSet keyHashes, Batch rows) {
        ByteReader reader = new ByteReader(delta);
        while (reader.hasRemaining()) {
            reader.readVarint();
            scanUpdates(reader, columnIndex, keyHashes, rows);
            scanOtherRows(reader, columnIndex, keyHashes, rows);
        }
    }

    private void scanUpdates(ByteReader reader, int columnIndex, LongSet keyHashes, Batch rows) {
        int count = readRowCount(reader);
        if (count == 0) {
            return;
        }
        int start = reader.getPosition();
        skipUpdateColumns(reader, columnIndex, count);
        int matchCount = matchUpdates(reader, count, keyHashes);
        if (matchCount == 0) {
            skipUpdateColumns(reader, rows.getColumnCount() - columnIndex - 1, count);
            return;
        }
        reader.rewind(start);
        int offset = rows.getRowCount();
        rows.ensureCapacity(offset + 2 * matchCount);
        for (long[] column : rows.getColumns()) {
            gatherer.gatherWords(reader, count, matches, matchCount, oldWords, pool);
            int mode = reader.readByte();
            if (mode != DeltaDecoder.UNCHANGED) {
                gatherer.gatherWords(reader, count, matches, matchCount, newWords, pool);
            }
            DeltaDecoder.interleaveUpdates(oldWords, newWords, mode, matchCount, column, offset);
        }
        DeltaDecoder.finishUpdates(rows, matchCount);
    }

    private int matchUpdates(ByteReader reader, int count, LongSet keyHashes) {
        codec.decode(reader, oldWords, 0, count, pool);
        int mode = reader.readByte();
        if (mode == DeltaDecoder.UNCHANGED) {
            return matchWords(count, keyHashes);
        }
        codec.decode(reader, newWords, 0, count, pool);
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            long newWord = newWords[index] + (mode == DeltaDecoder.REPLACEMENTS ? 0 : oldWords[index]);
            if (keyHashes.contains(pool.hash(oldWords[index])) || keyHashes.contains(pool.hash(newWord))) {
                matches[matchCount++] = index;
            }
        }
        return matchCount;
    }

    private void scanOtherRows(ByteReader reader, int columnIndex, LongSet keyHashes, Batch rows) {
        int count = readRowCount(reader);
        if (count == 0) {
            return;
        }
        int start = reader.getPosition();
        skipColumns(reader, columnIndex, count);
        codec.decode(reader, oldWords, 0, count, pool);
        int matchCount = matchWords(count, keyHashes);
        if (matchCount == 0) {
            // The weights follow the columns.
            skipColumns(reader, rows.getColumnCount() - columnIndex, count);
            return;
        }
        reader.rewind(start);
        int offset = rows.getRowCount();
        rows.ensureCapacity(offset + matchCount);
        for (int index = 0; index <= rows.getColumnCount(); index++) {
            gatherer.gatherWords(reader, count, matches, matchCount, oldWords, pool);
            long[] target = index < rows.getColumnCount() ? rows.getColumn(index) : rows.getWeights();
            System.arraycopy(oldWords, 0, target, offset, matchCount);
        }
        rows.setRowCount(offset + matchCount);
    }

    private int matchWords(int count, LongSet keyHashes) {
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            if (keyHashes.contains(pool.hash(oldWords[index]))) {
                matches[matchCount++] = index;
            }
        }
        return matchCount;
    }

    private void skipUpdateColumns(ByteReader reader, int columnCount, int count) {
        for (int remaining = columnCount; remaining > 0; remaining--) {
            gatherer.skipColumn(reader, count);
            if (reader.readByte() != DeltaDecoder.UNCHANGED) {
                gatherer.skipColumn(reader, count);
            }
        }
    }

    private void skipColumns(ByteReader reader, int columnCount, int count) {
        for (int remaining = columnCount; remaining > 0; remaining--) {
            gatherer.skipColumn(reader, count);
        }
    }

    /** Also makes the scratch arrays that long. */
    private int readRowCount(ByteReader reader) {
        int count = reader.readVarintAsInt();
        if (matches.length < count) {
            matches = new int[2 * count];
            oldWords = new long[2 * count];
            newWords = new long[2 * count];
        }
        return count;
    }
}
