package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows of a view at one timestamp, from which many filtered snapshots are cut. Confined to one thread. */
final class SharedRows {
    private final Batch rows;
    private final ValuePool pool = new ValuePool();
    private final Map<Integer, Long2ObjectOpenHashMap<IntArrayList>> indexesByColumn = new HashMap<>();

    SharedRows(int columnCount) {
        this.rows = new Batch(columnCount);
    }

    void appendPage(RowPage page) {
        page.appendTo(rows, pool);
    }

    long getSizeBytes() {
        return (long) rows.getRowCount() * (rows.getColumnCount() + 1) * Long.BYTES + pool.getSizeBytes();
    }

    /** Encodes the rows that pass the view's filter. */
    List<EncodedRows> encodeRows(FeedView view, FeedFormat format, long timestamp) {
        Topic topic = new Topic(view, pool);
        Batch selected = new Batch(rows.getColumnCount());
        findCandidates(topic.key)
                .filter(rowIndex -> topic.matchesRow(rows, rowIndex, pool))
                .forEach(rowIndex -> selected.appendRow(rows, rowIndex, rows.getWeight(rowIndex)));
        return EncodedRows.encodeAll(format, view, timestamp, selected, pool);
    }

    private IntStream findCandidates(Topic.@Nullable Key key) {
        if (key == null) {
            return IntStream.range(0, rows.getRowCount());
        }
        IntArrayList rowIndexes = indexesByColumn
                .computeIfAbsent(key.columnIndex(), this::buildIndex)
                .get(key.word());
        return rowIndexes == null ? IntStream.empty() : rowIndexes.intStream();
    }

    private Long2ObjectOpenHashMap<IntArrayList> buildIndex(int columnIndex) {
        Long2ObjectOpenHashMap<IntArrayList> index = new Long2ObjectOpenHashMap<>();
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            index.computeIfAbsent(rows.getWord(columnIndex, rowIndex), (long _) -> new IntArrayList(2))
                    .add(rowIndex);
        }
        return index;
    }
}
