package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.DeltaSplitter;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Views of (bigint, text, bigint) rows that change at random, with their whole history as the oracle. */
final class FakeFeedSource implements FeedSource {
    static final List<Column> COLUMNS = List.of(
            new Column("key", DataType.BIGINT, false),
            new Column("label", DataType.TEXT, false),
            new Column("amount", DataType.BIGINT, false));
    static final List<Integer> VIEW_IDS = List.of(1, 2, 3);
    static final int KEY_COUNT = 6;

    record Row(long key, String label, long amount) {}

    private record Step(CompletedTimestamp output, Map<Integer, Map<Row, Long>> contents) {}

    private final Environment environment;
    private final RandomGenerator random;
    private final NavigableMap<Long, Step> steps = new TreeMap<>();
    private final Set<Integer> viewsInError = new TreeSet<>();
    private ViewSelection liveSelection = ViewSelection.EMPTY;
    private long liveVersion;

    private Catalog catalog;
    private boolean hasFaults = true;
    int snapshotPageRowCount = 2;
    int historyReadCount;
    int snapshotReadCount;
    long oldestRetainedTimestamp;
    final Map<Integer, Long> oldestTimestampsByViewId = new TreeMap<>();

    /** The views that the next timestamps report as suspended. */
    final Map<Integer, FailureCause> failuresByViewId = new TreeMap<>();

    /** The views whose next deltas cannot be decoded. */
    final Set<Integer> malformedViewIds = new TreeSet<>();

    final List<ViewDelta> extraLiveDeltas = new ArrayList<>();

    /** If set, the only changes of view 1 at the next timestamps. */
    Deque<Map<Row, Long>> scriptedDeltas;

    FakeFeedSource(Environment environment) {
        this.environment = environment;
        this.random = environment.getRandom();
        Catalog.Builder builder =
                Catalog.EMPTY.buildNextVersion().putUser(new CatalogUser("reader", null, true, List.of()));
        var select = (Statement.Select)
                Binder.bind(Catalog.EMPTY, SqlParser.parse("SELECT 1").getFirst(), List.of())
                        .statement();
        for (int id : VIEW_IDS) {
            builder.putRelation(new CatalogView(
                    id, "view" + id, COLUMNS, true, select.plan(), List.of(), "", List.of(), Duration.ofMinutes(10)));
        }
        catalog = builder.build();
        Map<Integer, Map<Row, Long>> contents = VIEW_IDS.stream().collect(Collectors.toMap(id -> id, _ -> Map.of()));
        steps.put(
                1000L,
                new Step(
                        new CompletedTimestamp(1000, 0, 1, 1, OutputChecksum.UNKNOWN, 0, List.of(), List.of()),
                        contents));
    }

    /** Long enough to be a pool handle. */
    static String getLabel(long number) {
        return "a label that is not inline " + number;
    }

    Catalog getCatalog() {
        return catalog;
    }

    Catalog dropView(int viewId) {
        catalog = catalog.buildNextVersion().removeRelation(viewId).build();
        return catalog;
    }

    /** Gives a view other columns for the same words, as a replacement that changes a scale does. */
    Catalog replaceColumns(int viewId, List<Column> columns) {
        CatalogView view = (CatalogView) catalog.getRelation(viewId);
        catalog = catalog.buildNextVersion()
                .redefineView(view.withNames(view.name(), columns))
                .resetCreationVersion(viewId)
                .build();
        return catalog;
    }

    void stopFaults() {
        hasFaults = false;
        viewsInError.clear();
    }

    void setInError(int viewId) {
        viewsInError.add(viewId);
    }

    /** Makes the next timestamp replace the rows of view 1, which then changes only through {@link #scriptedDeltas}. */
    void replaceRows(Row... rows) {
        Map<Row, Long> delta = new LinkedHashMap<>();
        getContents(1, getLatestTimestamp()).forEach((row, weight) -> addWeight(delta, row, -weight));
        List.of(rows).forEach(row -> addWeight(delta, row, 1));
        scriptedDeltas = new ArrayDeque<>(List.of(delta));
    }

    long getLatestTimestamp() {
        return steps.lastKey();
    }

    long getPreviousTimestamp(long timestamp) {
        return steps.get(timestamp).output().previousTimestamp();
    }

    Map<Row, Long> getContents(int viewId, long timestamp) {
        return steps.floorEntry(timestamp).getValue().contents().get(viewId);
    }

    boolean isInError(int viewId, long timestamp) {
        return findError(viewId, timestamp) != null;
    }

    private ViewError findError(int viewId, long timestamp) {
        return steps.floorEntry(timestamp).getValue().output().errors().stream()
                .filter(error -> error.viewId() == viewId)
                .findFirst()
                .orElse(null);
    }

    boolean isFollowedByNewError(List<FeedView> views, long timestamp) {
        return views.stream()
                .map(FeedView::id)
                .anyMatch(id -> !isInError(id, timestamp) && isInError(id, steps.higherKey(timestamp)));
    }

    /** Computes the next timestamp and, unless a fault loses it, publishes it. */
    void advanceTimestamp(FeedHub hub) {
        Step previous = steps.lastEntry().getValue();
        Map<Integer, Map<Row, Long>> contents = new TreeMap<>();
        List<ViewDelta> deltas = new ArrayList<>();
        for (int viewId : VIEW_IDS) {
            Map<Row, Long> delta = viewId == 1 && scriptedDeltas != null
                    ? Objects.requireNonNullElse(scriptedDeltas.poll(), Map.of())
                    : createDelta(previous.contents().get(viewId));
            contents.put(viewId, new LinkedHashMap<>(previous.contents().get(viewId)));
            delta.forEach((row, weight) -> addWeight(contents.get(viewId), row, weight));
            if (!delta.isEmpty()) {
                ByteWriter writer = new ByteWriter();
                ValuePool pool = new ValuePool();
                new DeltaCodec().encode(toBatch(delta.entrySet(), pool), pool, writer);
                deltas.add(new ViewDelta(
                        viewId,
                        delta.size(),
                        0,
                        malformedViewIds.contains(viewId) ? new byte[] {-1} : writer.toByteArray()));
            }
            if (hasFaults
                    && random.nextInt(viewsInError.contains(viewId) ? 40 : 150) == 0
                    && !viewsInError.remove(viewId)) {
                viewsInError.add(viewId);
            }
        }
        long timestamp = steps.lastKey() + 1 + random.nextInt(40);
        List<ViewError> errors = Stream.concat(
                        viewsInError.stream().map(id -> new ViewError(id, ErrorCode.DIVISION_BY_ZERO, 1)),
                        failuresByViewId.keySet().stream()
                                .map(id -> new ViewError(id, ErrorCode.LIMIT_EXCEEDED, 1, failuresByViewId.get(id))))
                .toList();
        CompletedTimestamp output =
                new CompletedTimestamp(timestamp, steps.lastKey(), 1, 1, OutputChecksum.UNKNOWN, 0, deltas, errors);
        steps.put(timestamp, new Step(output, contents));
        if (!hasFaults || random.nextInt(100) != 0) {
            CompletedTimestamp live = selectRows(output, liveVersion, liveSelection);
            hub.publishTimestamp(live.withDeltas(
                    liveVersion,
                    Stream.concat(live.deltas().stream(), extraLiveDeltas.stream())
                            .toList()));
        }
    }

    static void addWeight(Map<Row, Long> rows, Row row, long weight) {
        rows.merge(row, weight, (left, right) -> left + right == 0 ? null : left + right);
    }

    @Override
    public void setLiveSelection(long version, ViewSelection selection) {
        environment.getScheduler().schedule(Duration.ofMillis(30), () -> {
            liveVersion = version;
            liveSelection = selection;
        });
    }

    ViewSelection getLiveSelection() {
        return liveSelection;
    }

    private static CompletedTimestamp selectRows(CompletedTimestamp output, long version, ViewSelection selection) {
        return output.withDeltas(
                version,
                new DeltaSplitter(List.of(selection))
                        .splitDeltas(output.deltas())
                        .getFirst());
    }

    @Override
    public CompletableFuture<Snapshot> acquireStrictSnapshot() {
        return reply(() -> new Snapshot(steps.lastKey(), catalog));
    }

    @Override
    public CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        historyReadCount++;
        return reply(() -> {
            if (afterTimestamp < oldestRetainedTimestamp
                    || Arrays.stream(selection.views().ids())
                            .anyMatch(id -> afterTimestamp < oldestTimestampsByViewId.getOrDefault(id, 0L))) {
                throw new LockstepException(ErrorCode.CURSOR_EXPIRED, "afterTimestamp=" + afterTimestamp);
            }
            if (hasFaults && random.nextInt(10) == 0) {
                throw new LockstepException(ErrorCode.UNAVAILABLE, "injected");
            }
            return steps.tailMap(afterTimestamp, false).values().stream()
                    .limit(50)
                    .map(step -> selectRows(step.output(), 0, selection))
                    .toList();
        });
    }

    @Override
    public CompletableFuture<Void> checkCursor(Cursor cursor) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long getLineageId(long timestamp) {
        return 1;
    }

    @Override
    public CompletableFuture<ViewState> getViewState(int viewId, long timestamp) {
        return reply(() -> timestamp < steps.firstKey()
                ? new ViewState(false, null)
                : new ViewState(true, findError(viewId, timestamp)));
    }

    @Override
    public CompletableFuture<Long> findLastGoodTimestamp(int viewId, long timestamp) {
        return reply(() -> steps.headMap(timestamp, true).descendingKeySet().stream()
                .filter(earlier -> !isInError(viewId, earlier))
                .findFirst()
                .orElseThrow());
    }

    @Override
    public CompletableFuture<RowPage> readSnapshot(FeedView view, long timestamp) {
        snapshotReadCount++;
        return readPage(getContents(view.id(), timestamp).entrySet().stream()
                .filter(entry -> (isInError(view.id(), timestamp)
                                && Interest.listInterests(view).contains(Interest.ofWholeView(view.id())))
                        || matchesFilter(view, entry.getKey()))
                .toList());
    }

    @Override
    public void renewSnapshot(int viewId, long timestamp) {}

    static boolean matchesFilter(FeedView view, Row row) {
        ValuePool pool = new ValuePool();
        return view.filter() == null
                || Evaluator.create(view.filter(), pool).evaluate(toWords(row, pool)) == Words.TRUE;
    }

    private CompletableFuture<RowPage> readPage(List<Map.Entry<Row, Long>> rows) {
        int rowCount = Math.min(rows.size(), snapshotPageRowCount);
        ValuePool pool = new ValuePool();
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(toBatch(rows.subList(0, rowCount), pool), pool, writer);
        return reply(() -> new RowPage(
                List.of(writer.toByteArray()),
                rowCount == rows.size() ? null : () -> readPage(rows.subList(rowCount, rows.size()))));
    }

    private Map<Row, Long> createDelta(Map<Row, Long> contents) {
        Map<Row, Long> delta = new LinkedHashMap<>();
        contents.keySet().stream().filter(_ -> random.nextInt(8) == 0).forEach(row -> addWeight(delta, row, -1));
        for (int count = random.nextInt(3); count > 0; count--) {
            addWeight(delta, new Row(random.nextInt(KEY_COUNT), getLabel(random.nextInt(3)), random.nextInt(4)), 1);
        }
        return delta;
    }

    private static Batch toBatch(Collection<Map.Entry<Row, Long>> rows, ValuePool pool) {
        Batch batch = new Batch(COLUMNS.size());
        rows.forEach(entry -> batch.appendRow(toWords(entry.getKey(), pool), entry.getValue()));
        return batch;
    }

    private static long[] toWords(Row row, ValuePool pool) {
        return new long[] {row.key(), TextWords.fromString(row.label(), pool), row.amount()};
    }

    private <T> CompletableFuture<T> reply(Supplier<T> answer) {
        return CompletableFuture.supplyAsync(
                answer, task -> environment.getScheduler().schedule(Duration.ofMillis(random.nextInt(20)), task));
    }
}
