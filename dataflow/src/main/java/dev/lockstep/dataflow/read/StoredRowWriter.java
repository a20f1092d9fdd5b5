package dev.lockstep.dataflow.read;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.chunk.ColumnBounds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the pages of a scan of all columns into {@link StoredRelation}. It sorts one buffer at a time, and a lookup reads at most about one block of each. */
public final class StoredRowWriter {
    private static final int MAX_KEY_COLUMN_COUNT = 4;
    private static final int MAX_BOUNDED_COLUMN_COUNT = 24;
    private static final int MAX_BLOCK_VALUE_BYTES = 128 << 10;
    private static final int TARGET_PART_BYTES = 1 << 20;

    /** Bounds the index of a part whose rows compress well. */
    private static final int MAX_PART_ROW_COUNT = 256 * TableDelta.MAX_ROW_COUNT;

    private final List<Integer> keyColumns;
    private final long bufferBytes;
    private final Function<byte[], Extent> output;
    private ValuePool pool = new ValuePool();
    private final BlockCodec codec = new BlockCodec();
    private final Batch buffer;
    private final List<StoredRelation.Part> parts = new ArrayList<>();
    private final List<SharedRun> sharedRuns = new ArrayList<>();
    private long rowCount;

    /** The first row of the sorted buffer that is not written yet, or -1 while the buffer fills. */
    private int nextRow = -1;

    public StoredRowWriter(Catalog catalog, int relationId, long bufferBytes, Function<byte[], Extent> output) {
        int columnCount = catalog.getRelation(relationId).columns().size();
        List<Integer> key = findKey(catalog, relationId);
        this.keyColumns = (key.isEmpty() ? IntStream.range(0, columnCount).boxed() : key.stream())
                .limit(MAX_KEY_COLUMN_COUNT)
                .toList();
        this.bufferBytes = bufferBytes;
        this.output = output;
        this.buffer = new Batch(columnCount);
    }

    /** Requires that {@link #writeNextPart} has returned false since the last page. */
    public void addPage(ReadPage page) {
        checkState(nextRow < 0, "the sorted buffer is unwritten from nextRow=%s", nextRow);
        page.appendTo(buffer, pool);
        sharedRuns.addAll(SharedRun.decodeList(page.sharedRuns()));
        long wordCount = buffer.getRowCount() * (buffer.getColumnCount() + keyColumns.size() + 2L);
        if (wordCount * Long.BYTES + pool.getSizeBytes() >= bufferBytes) {
            closeBuffer();
        }
    }

    /** Makes the buffered rows available to {@link #writeNextPart}. */
    public void closeBuffer() {
        sortBuffer();
        nextRow = 0;
    }

    /**
     * Writes one part of a closed buffer, or returns false if none is left. Each block stores its own texts, so the parts together
     * can be far larger than the buffer.
     */
    public boolean writeNextPart() {
        if (nextRow == buffer.getRowCount()) {
            rowCount += buffer.getRowCount();
            buffer.clear();
            pool = new ValuePool();
            nextRow = -1;
        }
        if (nextRow < 0) {
            return false;
        }
        nextRow = writePart(nextRow);
        return true;
    }

    public StoredRelation finishRows() {
        checkState(buffer.isEmpty(), "rowCount=%s rows are unwritten", buffer.getRowCount());
        return new StoredRelation(keyColumns, parts, sharedRuns);
    }

    /** Returns the number of rows that were written. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns the columns by which users most likely look rows up. They need not be unique. */
    private static List<Integer> findKey(Catalog catalog, int relationId) {
        return switch (catalog.findRelation(relationId)) {
            case CatalogTable table -> table.definition().primaryKey();
            case CatalogView view -> findKey(catalog, view.plan());
            case null -> List.of();
        };
    }

    /** Follows the first inputs, without recursion, because views can be stacked to any depth. */
    private static List<Integer> findKey(Catalog catalog, LogicalPlan plan) {
        List<Integer> sourceColumns =
                IntStream.range(0, plan.getColumnCount()).boxed().toList();
        LogicalPlan node = plan;
        while (!(node instanceof LogicalPlan.Aggregate)
                && (node instanceof LogicalPlan.ViewScan || !node.getInputs().isEmpty())) {
            if (node instanceof LogicalPlan.Project project) {
                sourceColumns = sourceColumns.stream()
                        .map(index -> index >= 0
                                        && index < project.expressions().size()
                                        && project.expressions().get(index) instanceof Expression.ColumnReference column
                                ? column.index()
                                : -1)
                        .toList();
            }
            node = node instanceof LogicalPlan.ViewScan scan
                    ? ((CatalogView) catalog.getRelation(scan.viewId())).plan()
                    : node.getInputs().getFirst();
        }
        Stream<Integer> sourceKey = switch (node) {
            case LogicalPlan.Aggregate aggregate ->
                IntStream.range(0, aggregate.groupKeys().size()).boxed();
            case LogicalPlan.TableScan scan -> findKey(catalog, scan.tableId()).stream();
            default -> Stream.empty();
        };
        return sourceKey.map(sourceColumns::indexOf).filter(index -> index >= 0).toList();
    }

    private void sortBuffer() {
        int count = buffer.getRowCount();
        long[][] keys = new long[keyColumns.size()][count];
        for (int index = 0; index < keys.length; index++) {
            long[] words = buffer.getColumn(keyColumns.get(index));
            Arrays.setAll(keys[index], row -> SortKeyRange.toSortValue(words[row], pool));
        }
        int[] order = IntStream.range(0, count).toArray();
        // A merge sort takes linear time for the runs of rows that each shard has inserted in key order.
        IntArrays.mergeSort(order, (left, right) -> {
            for (long[] values : keys) {
                if (values[left] != values[right]) {
                    return Long.compare(values[left], values[right]);
                }
            }
            return 0;
        });
        long[] sorted = new long[count];
        for (long[] words : listArrays(buffer)) {
            Arrays.setAll(sorted, row -> words[order[row]]);
            System.arraycopy(sorted, 0, words, 0, count);
        }
    }

    /** Returns the columns and then the weights, as a block stores them. */
    static long[][] listArrays(Batch rows) {
        long[][] arrays = Arrays.copyOf(rows.getColumns(), rows.getColumnCount() + 1);
        arrays[rows.getColumnCount()] = rows.getWeights();
        return arrays;
    }

    /** Returns the index of the first row after the part. */
    private int writePart(int firstRow) {
        ByteWriter blocks = new ByteWriter();
        ByteWriter index = new ByteWriter();
        int limit = Math.min(buffer.getRowCount(), firstRow + MAX_PART_ROW_COUNT);
        int row = firstRow;
        while (row < limit && blocks.getSize() < TARGET_PART_BYTES) {
            int endRow = Handles.findSizeLimit(
                    buffer.getColumns(),
                    row,
                    Math.min(limit, row + TableDelta.MAX_ROW_COUNT),
                    MAX_BLOCK_VALUE_BYTES,
                    pool);
            int startOffset = blocks.getSize();
            blocks.writeVarint(endRow - row);
            for (long[] words : listArrays(buffer)) {
                codec.encodeColumn(words, row, endRow - row, pool, blocks);
            }
            getKeyRange(row, endRow).writeTo(index.writeVarint(blocks.getSize() - startOffset));
            row = endRow;
        }
        parts.add(new StoredRelation.Part(
                output.apply(blocks.toByteArray()),
                output.apply(index.toByteArray()),
                getKeyRange(firstRow, row),
                computeBounds(firstRow, row)));
        return row;
    }

    private SortKeyRange getKeyRange(int firstRow, int endRow) {
        return new SortKeyRange(getSortKey(firstRow), getSortKey(endRow - 1));
    }

    private long[] getSortKey(int row) {
        return keyColumns.stream()
                .mapToLong(column -> SortKeyRange.toSortValue(buffer.getWord(column, row), pool))
                .toArray();
    }

    private ColumnBounds computeBounds(int firstRow, int endRow) {
        ColumnBounds.Builder bounds = new ColumnBounds.Builder();
        for (int column = 0; column < Math.min(buffer.getColumnCount(), MAX_BOUNDED_COLUMN_COUNT); column++) {
            LongSummaryStatistics words = Arrays.stream(buffer.getColumn(column), firstRow, endRow)
                    .filter(word -> word != Words.NULL)
                    .summaryStatistics();
            if (Words.isInline(words.getMin())) {
                bounds.addColumn(column, words.getMin(), words.getMax(), words.getCount() < endRow - firstRow);
            }
        }
        return bounds.buildBounds();
    }
}
