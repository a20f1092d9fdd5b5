package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.ColumnUsage;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps migrating a table while it writes to it: it adds a column, replaces a subscribed view by one that shows that column, renames
 * it and drops its predecessor. Row 0 counts the applied transactions, so each feed event and read names the state that it must equal.
 */
final class TableMigrator extends BankClient {
    private static final String TABLE = "migrated";
    private static final String VIEW = "migrated_rows";
    private static final int ROW_COUNT = 30;
    private static final int COUNTER_COLUMN = 1;
    private static final long DEFAULT_VALUE = 5;
    private static final int MAX_UNACKNOWLEDGED_COUNT = 10;

    /** A row and column of the table. */
    private record Cell(long id, int column) {}

    private final List<ChangeSegment> transactions = new ArrayList<>();

    /** By number of applied transactions, the cells that have been written. */
    private final List<Map<Cell, Long>> states = new ArrayList<>(List.of(Map.of()));

    private final NavigableMap<Long, Integer> appliedCountsByTimestamp = new TreeMap<>();
    private final Map<List<Long>, Long> feedRows = new HashMap<>();
    private @Nullable Connection connection;
    private int acknowledgedCount;
    private int maxColumnCount;
    private long shownColumn;

    /** The producer's stream and the feed on one gateway. */
    private final class Connection implements CommitListener, FeedSink {
        final IngestStream stream;
        final FeedService.Feed feed;
        final Batch eventRows = new Batch(4);
        int sentCount = acknowledgedCount;
        int repliedCount = acknowledgedCount;

        Connection(Gateway gateway, CatalogRelation view) {
            stream = gateway.getIngest().openProducer(TABLE, sentCount + 1, this);
            Long cursor = appliedCountsByTimestamp.isEmpty() ? null : appliedCountsByTimestamp.lastKey();
            feed = gateway.getFeeds()
                    .openFeed(
                            new FeedRequest(
                                    Gateway.SUPERUSER_NAME,
                                    List.of(new FeedView(view.id(), VIEW, view.columns(), null)),
                                    cursor,
                                    0),
                            this);
        }

        @Override
        public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
            repliedCount += transactionCount;
            acknowledgedCount = Math.max(acknowledgedCount, repliedCount);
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
            deliver(() -> {
                event.parts()
                        .forEach(part -> new ColumnCodec()
                                .decodeBatch(new ByteReader(part.bytes()), eventRows, new ValuePool()));
                if (connection == this && event.isComplete()) {
                    checkEvent(event.timestamp(), eventRows);
                    eventRows.clear();
                }
            });
        }

        @Override
        public void handleFailure(LockstepException failure) {
            deliver(() -> {
                checkFailure(failure, List.of(ErrorCode.ALREADY_APPLIED));
                if (failure.getCode() == ErrorCode.ALREADY_APPLIED) {
                    handleCommit(1, 0, 0);
                }
                if (connection == this) {
                    disconnect();
                }
            });
        }
    }

    TableMigrator(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        super(simulation, oracle, gateways, 100);
    }

    @Override
    void connect(Gateway gateway) {
        if (connection != null) {
            connection.feed.close();
        }
        CatalogRelation view = gateway.getCachedCatalog().findRelation(VIEW);
        connection = view == null ? null : new Connection(gateway, view);
        if (view == null) {
            SchemaChanger.runStatements(
                    simulation,
                    gateway,
                    gateway.getCachedCatalog(),
                    List.of("CREATE TABLE migrated (id bigint PRIMARY KEY, c1 bigint)", formatView(COUNTER_COLUMN)));
            disconnect();
        }
    }

    @Override
    void act(Gateway gateway) {
        Connection current = requireNonNull(connection);
        Catalog catalog = gateway.getCachedCatalog();
        CatalogTable table = catalog.getTable(TABLE);
        if (transactions.size() < acknowledgedCount + MAX_UNACKNOWLEDGED_COUNT) {
            addTransaction(table);
        }
        // Another gateway may have known more columns.
        while (current.sentCount < transactions.size() && table.columns().size() >= maxColumnCount) {
            current.stream.appendSegment(
                    ValidSegment.validate(transactions.get(current.sentCount++), catalog, Gateway.SUPERUSER_NAME));
        }
        if (random.nextInt(15) == 0) {
            SchemaChanger.runStatements(simulation, gateway, catalog, listNextStatements(catalog, table.definition()));
        } else if (random.nextInt(5) == 0) {
            readPastRows(gateway, table);
        }
    }

    private List<String> listNextStatements(Catalog catalog, TableDefinition table) {
        int last = table.columns().size() - 1;
        if (!ColumnUsage.usesColumn(catalog.getMaterializedView(VIEW).plan(), table.id(), last)) {
            return List.of(formatView(last));
        }
        if (shownColumn < last) {
            return List.of("ALTER TABLE migrated RENAME TO renamed", "ALTER TABLE renamed RENAME TO migrated");
        }
        return List.of(
                        "ALTER TABLE migrated DROP IF EXISTS previous",
                        "ALTER TABLE migrated RENAME c%d TO previous".formatted(last),
                        "ALTER TABLE migrated ADD c%d bigint NOT NULL DEFAULT %d".formatted(last + 1, DEFAULT_VALUE))
                .subList(last == COUNTER_COLUMN ? 2 : 0, 3);
    }

    /** Returns one of two equivalent definitions, which partition their rows differently. */
    private String formatView(int column) {
        String query = random.nextBoolean()
                ? "id, c1, %1$d, c%1$d FROM migrated"
                : "id + 1 - 1, max(c1), %1$d, sum(c%1$d)::bigint FROM migrated GROUP BY id + 1 - 1";
        return "CREATE OR REPLACE MATERIALIZED VIEW migrated_rows (id, counter, shown, value) AS SELECT "
                + query.formatted(column);
    }

    /** Replaces a row under the table's first definition, or at first all rows, and increments a cell of the last column. */
    private void addTransaction(CatalogTable table) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        Map<Cell, Long> cells = new HashMap<>(states.getLast());
        long number = states.size();
        (number == 1 ? LongStream.range(0, ROW_COUNT) : LongStream.of(0, random.nextInt(ROW_COUNT))).forEach(id -> {
            builder.addChange(ChangeShape.forInsert(table.getOriginalDefinition()), id, number);
            cells.keySet().removeIf(cell -> cell.id() == id);
            cells.put(new Cell(id, COUNTER_COLUMN), number);
        });
        Cell cell = new Cell(random.nextInt(1, ROW_COUNT), table.columns().size() - 1);
        builder.addChange(
                ChangeShape.forUpdate(table.definition(), List.of(), List.of(cell.column())), cell.id(), number);
        cells.put(cell, cells.getOrDefault(cell, DEFAULT_VALUE) + number);
        builder.commitTransaction();
        transactions.add(builder.buildSegment());
        states.add(cells);
        oracle.observeSubmission(TABLE, number, List.of());
        maxColumnCount = Math.max(maxColumnCount, table.columns().size());
    }

    private void checkEvent(long timestamp, Batch rows) {
        addRows(rows, feedRows);
        List<Long> counterRow = feedRows.keySet().stream()
                .filter(row -> row.getFirst() == 0)
                .findAny()
                .orElse(List.of(0L, 0L, shownColumn));
        int appliedCount = Math.toIntExact(counterRow.get(1));
        Invariant.ATOMIC_DDL.check(
                counterRow.get(2) >= shownColumn, "timestamp=%d has an earlier query of a replaced view", timestamp);
        shownColumn = counterRow.get(2);
        checkRows(
                timestamp,
                feedRows,
                appliedCount,
                id -> List.of(
                        id, getCell(appliedCount, id, COUNTER_COLUMN), shownColumn, getCell(appliedCount, id, (int)
                                shownColumn)));
        appliedCountsByTimestamp.put(timestamp, appliedCount);
        recordProgress(shownColumn > COUNTER_COLUMN ? timestamp : 0);
    }

    /** Reads a column at a timestamp of the last 20 s, unless the column did not exist then. */
    private void readPastRows(Gateway gateway, CatalogTable table) {
        Map.Entry<Long, Integer> past = appliedCountsByTimestamp.ceilingEntry(
                simulation.getWallMillis() - random.nextInt(random.nextBoolean() ? 2_000 : 20_000));
        if (past == null) {
            return;
        }
        List<Integer> columns = table.definition().listVisibleColumns();
        int column = columns.get(random.nextInt(1, columns.size()));
        ReadRequest request =
                new ReadRequest(table.id(), past.getKey(), Expressions.TRUE, List.of(0, column), ReadRequest.START);
        handleOutcome(
                gateway.acquireSnapshot(new ReadOptions(past.getKey(), null, 0))
                        .thenCompose(snapshot ->
                                TableRecreator.readAllRows(gateway.openScan(snapshot, request), new Batch(2))),
                failure -> checkFailure(failure, List.of(ErrorCode.UNDEFINED_COLUMN, ErrorCode.TIMESTAMP_COMPACTED)),
                rows -> checkRows(
                        past.getKey(),
                        addRows(rows, new HashMap<>()),
                        past.getValue(),
                        id -> List.of(id, getCell(past.getValue(), id, column))));
    }

    private static void checkRows(
            long timestamp, Map<List<Long>, Long> actual, int appliedCount, LongFunction<List<Long>> rowById) {
        Map<List<Long>, Long> expected = Maps.toMap(
                LongStream.range(0, appliedCount == 0 ? 0 : ROW_COUNT)
                        .mapToObj(rowById)
                        .iterator(),
                _ -> 1L);
        Invariant.FROM_SCRATCH_EQUALITY.check(
                expected.equals(actual),
                "the migrated table at timestamp=%d has %s instead of %s",
                timestamp,
                actual,
                expected);
    }

    private long getCell(int appliedCount, long id, int column) {
        return states.get(appliedCount).getOrDefault(new Cell(id, column), DEFAULT_VALUE);
    }

    private static Map<List<Long>, Long> addRows(Batch rows, Map<List<Long>, Long> weights) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            weights.merge(Longs.asList(rows.copyRow(row)), rows.getWeight(row), Long::sum);
        }
        weights.values().removeIf(weight -> weight == 0);
        return weights;
    }
}
