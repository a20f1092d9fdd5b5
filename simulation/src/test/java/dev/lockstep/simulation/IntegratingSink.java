package dev.lockstep.simulation;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.gateway.feed.FeedViews;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sums the changes of views with integer columns, across connections. */
final class IntegratingSink implements FeedSink {
    final Map<String, Map<List<Long>, Long>> rowsByViewName = new HashMap<>();
    String cursor;
    int errorEventCount;
    LockstepException failure;
    private List<FeedView> views;
    private FeedService.Feed feed;

    /** Continues from the cursor, if there is one. */
    void connect(Gateway gateway, List<String> viewNames) {
        disconnect();
        failure = null;
        views = viewNames.stream()
                .map(name -> FeedViews.bindView(gateway.getCachedCatalog(), Gateway.SUPERUSER_NAME, name, null, false))
                .toList();
        Cursor start = cursor == null ? null : Cursor.parseText("cursor", cursor);
        feed = gateway.getFeeds().openFeed(new FeedRequest(Gateway.SUPERUSER_NAME, views, start, 0), this);
    }

    void disconnect() {
        if (feed != null) {
            feed.close();
        }
    }

    /** Returns the sum of {@code weights} and {@code rows}. */
    static Map<List<Long>, Long> addRows(Batch rows, Map<List<Long>, Long> weights) {
        Map<List<Long>, Long> sum = new HashMap<>(weights);
        IntStream.range(0, rows.getRowCount())
                .forEach(row -> sum.merge(
                        IntStream.range(0, rows.getColumnCount())
                                .mapToObj(column -> rows.getWord(column, row))
                                .toList(),
                        rows.getWeight(row),
                        Long::sum));
        sum.values().removeIf(weight -> weight == 0);
        return sum;
    }

    @Override
    public FeedFormat getFormat() {
        return ColumnarFormat.INSTANCE;
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void handleStart() {}

    @Override
    public void handleEvent(FeedEvent event) {
        for (FeedEvent.Part part : event.parts()) {
            FeedView view = views.get(part.viewIndex());
            Batch rows = new Batch(view.columns().size());
            new RowPage(List.of(part.bytes()), null).appendTo(rows, new ValuePool());
            rowsByViewName.put(view.name(), addRows(rows, rowsByViewName.getOrDefault(view.name(), Map.of())));
        }
        if (event.isComplete()) {
            cursor = event.getCursor().toString();
            errorEventCount += event.errors().isEmpty() ? 0 : 1;
        }
    }

    @Override
    public void handleFailure(LockstepException cause) {
        failure = cause;
    }
}
