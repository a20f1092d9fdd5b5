package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Rows of a view at one timestamp, from which many filtered snapshots are cut. Confined to one thread. */
final class SharedRows {
    private static final int MAX_MATCH_COUNT = 4 << 20;

    private final Batch rows;
    private final ValuePool pool = new ValuePool();
    private long matchCount;

    SharedRows(int columnCount) {
        this.rows = new Batch(columnCount);
    }

    void appendPage(RowPage page) {
        page.appendTo(rows, pool);
    }

    long getSizeBytes() {
        return (long) rows.getRowCount() * (rows.getColumnCount() + 1) * Long.BYTES + pool.getSizeBytes();
    }

    /** Returns the indexes of the rows that pass each view's filter. Throws if one fails, or if their keys overlap too much. */
    List<IntList> selectRows(List<FeedView> views) {
        TopicIndex index = new TopicIndex(pool);
        Map<Topic, IntList> selections = new LinkedHashMap<>();
        ObjIntConsumer<Topic> selector = (topic, rowIndex) -> {
            if (topic.matchesRow(rows, rowIndex, pool)) {
                requireNonNull(selections.get(topic)).add(rowIndex);
            }
        };
        for (FeedView view : views) {
            Topic topic = index.createTopic(view);
            selections.put(topic, new IntArrayList());
            if (topic.key == null) {
                IntStream.range(0, rows.getRowCount()).forEach(rowIndex -> selector.accept(topic, rowIndex));
            } else {
                index.addTopic(topic);
            }
        }
        index.forEachMatch(rows, (topics, rowIndex) -> {
            matchCount += topics.size();
            if (matchCount > MAX_MATCH_COUNT) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED, "matchCount=%d exceeds %d", matchCount, MAX_MATCH_COUNT);
            }
            topics.forEach(topic -> selector.accept(topic, rowIndex));
        });
        return List.copyOf(selections.values());
    }

    List<EncodedRows> encodeRows(IntList rowIndexes, FeedView view, FeedFormat format, long timestamp) {
        Batch selected = new Batch(rows.getColumnCount());
        rowIndexes.intStream().forEach(rowIndex -> selected.appendRow(rows, rowIndex, rows.getWeight(rowIndex)));
        return EncodedRows.encodeAll(format, view, timestamp, selected, pool);
    }
}
