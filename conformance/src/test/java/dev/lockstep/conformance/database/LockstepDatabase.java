package dev.lockstep.conformance.database;

import dev.lockstep.conformance.database.QueryResult.Failed;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.EmbeddedBackend;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** An embedded engine with several shards. */
public final class LockstepDatabase implements SqlDatabase {
    private static final Instant START_TIME = Instant.parse("2024-06-01T12:00:00Z");

    private final FeedChecker feedChecker = new FeedChecker();
    private final EmbeddedBackend backend;
    private final ShardConfiguration configuration;
    private final Deque<Runnable> backfillActions = new ArrayDeque<>();
    private boolean isRunningAction;
    private String timeZone = "UTC";

    public LockstepDatabase(ShardConfiguration configuration) {
        this.configuration = configuration;
        backend = new EmbeddedBackend(new LocalEngine(configuration, false), START_TIME.toEpochMilli());
        backend.setOutputListener(this::handleStep);
    }

    /** Runs {@code action} between the steps of later backfills, at most {@code count} times. */
    public void runDuringBackfill(int count, Runnable action) {
        backfillActions.addAll(Collections.nCopies(count, action));
    }

    public void cancelBackfillActions() {
        backfillActions.clear();
    }

    /** Replaces the engine by one with {@code shardCount} shards, restored from a checkpoint. */
    public void restoreFromCheckpoint(int shardCount) {
        backend.replaceEngine(engine -> Checkpoints.restoreCopy(
                engine,
                ShardConfiguration.of(0, shardCount).withBackfillRowsPerStep(configuration.backfillRowsPerStep())));
    }

    private void handleStep(List<StepOutput> outputs) {
        feedChecker.recordStep(outputs);
        if (!isRunningAction
                && !backfillActions.isEmpty()
                && outputs.stream().anyMatch(output -> output.backfillProgress() < 1)) {
            isRunningAction = true;
            backfillActions.pop().run();
            isRunningAction = false;
        }
    }

    /** Returns the latest timestamp as an instant, which is the value of {@code now()}. */
    public Instant getTime() {
        return Instant.ofEpochMilli(backend.getTimestamp());
    }

    public Catalog getCatalog() {
        return backend.getCachedCatalog();
    }

    public void advanceTime(long millis) {
        backend.advanceTime(millis);
    }

    /** Sets the zone of later sessions. Results still print a timestamptz in UTC. */
    void setTimeZone(String name) {
        timeZone = name;
    }

    private SqlSession openSession() {
        SqlSession session = backend.openSession();
        session.executeScript("SET TIME ZONE '%s'".formatted(timeZone), _ -> {});
        return session;
    }

    /** Reads a view, which fails unless its published deltas lead from the previous read to this one. */
    public QueryResult readView(String name) {
        QueryResult result = query("SELECT * FROM " + name);
        if (result instanceof Succeeded contents
                && !feedChecker.matchesDeltas(backend.getCachedCatalog().getMaterializedView(name), contents)) {
            return new Failed("XX000", "the published deltas do not add up to " + contents);
        }
        return result;
    }

    @Override
    public void execute(String script) {
        openSession().executeScript(script, _ -> {});
    }

    /** Only a categorized error is a result; an internal one throws. */
    @Override
    public QueryResult query(String sql) {
        List<QueryResult> results = new ArrayList<>();
        try {
            openSession().executeScript(sql, rows -> results.add(readRows(rows)));
            return results.getLast();
        } catch (LockstepException exception) {
            return toFailure(exception);
        }
    }

    /** Returns a refusal or runtime error as a result, and throws any other failure again. */
    public static Failed toFailure(LockstepException exception) {
        if (exception.getCode().getCategory() != ErrorCode.Category.INPUT) {
            throw exception;
        }
        return new Failed(exception.getCode().getSqlState(), exception.getMessage());
    }

    private static Succeeded readRows(StatementResult.Rows result) {
        List<Column> columns = result.columns();
        RowCursor cursor = result.cursor();
        List<List<String>> rows = new ArrayList<>();
        for (Batch batch = cursor.fetchBatch(); batch != null; batch = cursor.fetchBatch()) {
            for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                rows.add(formatRow(batch, rowIndex, columns, cursor.getPool()));
            }
        }
        return new Succeeded(
                columns.stream().map(Column::name).toList(),
                columns.stream().map(column -> column.type().kind()).toList(),
                rows);
    }

    static List<String> formatRow(Batch batch, int rowIndex, List<Column> columns, ValuePool pool) {
        List<String> row = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            long word = batch.getWord(column, rowIndex);
            row.add(
                    word == Words.NULL
                            ? null
                            : TextOutput.format(word, columns.get(column).type(), pool));
        }
        return row;
    }

    @Override
    public void close() {
        backend.close();
    }
}
