package dev.lockstep.pgwire.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.JsonOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.statement.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows of a subscription: {@code timestamp, kind, view_name, weight}, and then the view's columns, or for several
 * views one JSON array. {@code kind} is {@code change}, {@code error: <code>} (the view's changes are withheld) or {@code end}
 * (the timestamp is complete; {@code end: not_resumable} if no feed can resume there). An end row has its cursor in {@code view_name}.
 */
public record FeedRows(List<Column> columns, boolean isJson) {
    private static final List<Column> PREFIX = List.of(
            new Column("timestamp", DataType.BIGINT, false),
            new Column("kind", DataType.TEXT, false),
            new Column("view_name", DataType.TEXT, true),
            new Column("weight", DataType.BIGINT, true));
    private static final Column JSON_ROW = new Column("row", DataType.TEXT, true);

    public static FeedRows forViews(List<CatalogView> views) {
        boolean isJson = views.size() > 1;
        List<Column> payload = isJson ? List.of(JSON_ROW) : views.getFirst().columns();
        return new FeedRows(Stream.concat(PREFIX.stream(), payload.stream()).toList(), isJson);
    }

    public static FeedRows forStatement(Statement.Subscribe statement) {
        return forViews(
                statement.views().stream().map(Statement.SubscribedView::view).toList());
    }

    /** Converts a view's delta, whose words belong to {@code sourcePool}, to rows whose words belong to {@code pool}. */
    Batch createChangeRows(
            FeedView view, long timestamp, Batch delta, SqlTimeZone zone, ValuePool sourcePool, ValuePool pool) {
        Batch rows = new Batch(columns.size(), delta.getRowCount());
        long[] row = createRow(timestamp, "change", view.name(), pool);
        ByteWriter json = new ByteWriter();
        for (int rowIndex = 0; rowIndex < delta.getRowCount(); rowIndex++) {
            row[PREFIX.size() - 1] = delta.getWeight(rowIndex);
            if (isJson) {
                json.clear();
                JsonOutput.writeRow(delta, rowIndex, view.columns(), zone, sourcePool, json);
                row[PREFIX.size()] = TextWords.fromUtf8(json.getArray(), 0, json.getSize(), pool);
            } else {
                for (int index = 0; index < view.columns().size(); index++) {
                    row[PREFIX.size() + index] = pool.importWord(delta.getWord(index, rowIndex), sourcePool);
                }
            }
            rows.appendRow(row, 1);
        }
        return rows;
    }

    /** Appends the rows that follow a complete event's changes: one for each view in error, and the end. */
    void appendClosingRows(FeedEvent event, List<FeedView> views, ValuePool pool, Batch rows) {
        for (FeedEvent.ViewError error : event.errors()) {
            String kind = "error: " + error.code().getWireName();
            rows.appendRow(
                    createRow(
                            event.timestamp(),
                            kind,
                            views.get(error.viewIndex()).name(),
                            pool),
                    1);
        }
        String kind = event.isResumable() ? "end" : "end: not_resumable";
        rows.appendRow(createRow(event.timestamp(), kind, event.getCursor().toString(), pool), 1);
    }

    private long[] createRow(long timestamp, String kind, String viewName, ValuePool pool) {
        long[] row = new long[columns.size()];
        Arrays.fill(row, Words.NULL);
        row[0] = timestamp;
        row[1] = TextWords.fromString(kind, pool);
        row[2] = Values.toWord(viewName, DataType.TEXT, pool);
        return row;
    }
}
