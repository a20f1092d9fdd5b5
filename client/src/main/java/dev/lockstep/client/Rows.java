package dev.lockstep.client;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query result or of a view's delta, decoded on first access. Not thread-safe. Values have the classes
 * that {@link Values} lists. In a delta a negative weight retracts a row; in a query result each weight is 1.
 */
public final class Rows {
    private record Decoded(Batch batch, ValuePool pool) {}

    private final List<Column> columns;
    private final int index;
    private final List<Message.EncodedRows> pages;
    private @Nullable Decoded decoded;

    /** Selects the pages with this index. */
    Rows(List<Column> columns, int index, List<Message.EncodedRows> pages) {
        this.columns = columns;
        this.index = index;
        this.pages = pages;
    }

    public List<Column> getColumns() {
        return columns;
    }

    /** Returns the number of rows without decoding them. */
    public int getRowCount() {
        int rowCount = 0;
        for (Message.EncodedRows page : pages) {
            rowCount += page.index() == index ? page.rowCount() : 0;
        }
        return rowCount;
    }

    public long getWeight(int rowIndex) {
        Batch batch = decodePages().batch();
        return batch.getWeight(Objects.checkIndex(rowIndex, batch.getRowCount()));
    }

    public @Nullable Object getValue(int rowIndex, int columnIndex) {
        Decoded rows = decodePages();
        long word = rows.batch()
                .getWord(columnIndex, Objects.checkIndex(rowIndex, rows.batch().getRowCount()));
        return Values.toObject(word, columns.get(columnIndex).type(), rows.pool());
    }

    public List<@Nullable Object> getRow(int rowIndex) {
        List<@Nullable Object> row = new ArrayList<>(columns.size());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            row.add(getValue(rowIndex, columnIndex));
        }
        return row;
    }

    /**
     * Returns each row as many times as its weight.
     *
     * @throws IllegalStateException if a row is retracted, which a list cannot express
     */
    public List<List<@Nullable Object>> toList() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int rowIndex = 0, rowCount = getRowCount(); rowIndex < rowCount; rowIndex++) {
            long weight = getWeight(rowIndex);
            if (weight < 0) {
                throw new IllegalStateException(
                        "rowIndex=%d is a retraction with weight=%d; read a delta with applyTo, or with getRow and getWeight"
                                .formatted(rowIndex, weight));
            }
            rows.addAll(Collections.nCopies(Math.toIntExact(weight), Collections.unmodifiableList(getRow(rowIndex))));
        }
        return Collections.unmodifiableList(rows);
    }

    /** Adds the rows' weights to a multiset, and removes the rows whose weight becomes zero. */
    public void applyTo(Map<List<@Nullable Object>, Long> weightsByRow) {
        for (int rowIndex = 0, rowCount = getRowCount(); rowIndex < rowCount; rowIndex++) {
            weightsByRow.merge(
                    getRow(rowIndex), getWeight(rowIndex), (left, right) -> left + right == 0 ? null : left + right);
        }
    }

    /**
     * Returns a hash of the weighted rows that does not depend on their order. The checksums of a feed's snapshot and
     * deltas add up, with wraparound, to that of the view at the last timestamp, which verifies a copy cheaply.
     */
    public long getChecksum() {
        Decoded rows = decodePages();
        long checksum = 0;
        for (int rowIndex = 0; rowIndex < rows.batch().getRowCount(); rowIndex++) {
            long hash = Hashing.SEED;
            for (long[] column : rows.batch().getColumns()) {
                hash = Hashing.combine(hash, rows.pool().hash(column[rowIndex]));
            }
            checksum += rows.batch().getWeight(rowIndex) * hash;
        }
        return checksum;
    }

    private Decoded decodePages() {
        if (decoded == null) {
            decoded = new Decoded(new Batch(columns.size(), getRowCount()), new ValuePool());
            ColumnCodec codec = new ColumnCodec();
            for (Message.EncodedRows page : pages) {
                if (page.index() == index) {
                    codec.decodeBatch(new ByteReader(page.bytes()), decoded.batch(), decoded.pool());
                }
            }
        }
        return decoded;
    }
}
