package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.client.ScanResult;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Sends transfers, follows the view of branch balances, and compares it with a model of the acknowledged transfers. */
final class BankClient {
    static final String SCHEMA = """
            CREATE TABLE accounts (id bigint PRIMARY KEY, branch bigint NOT NULL, balance bigint NOT NULL);
            CREATE MATERIALIZED VIEW branches AS SELECT branch, sum(balance) AS total FROM accounts GROUP BY branch;
            CREATE MATERIALIZED VIEW brief WITH (history_retention = '5 seconds')
                AS SELECT sum(balance * id) AS total FROM accounts;
            """;

    private static final int ACCOUNT_COUNT = 200;
    private static final int BRANCH_COUNT = 7;

    private record Increment(int account, long amount) {}

    private final Environment environment;
    private final Messenger messenger;
    private final SequencerClient sequencers;
    private final WorkerClient workers;
    private final TreeMap<Long, List<Increment>> acknowledged = new TreeMap<>();
    private final List<CompletedTimestamp> feed = new ArrayList<>();
    private Catalog catalog = Catalog.EMPTY;
    private Cancellable traffic = () -> {};
    private CompletableFuture<OptionalLong> lastChange = CompletableFuture.completedFuture(OptionalLong.empty());
    private CompletedTimestamp published;
    private long cursor;
    private long startTimestamp;
    private long publishedMillis;
    private long maxStallMillis;
    private int pendingCount;
    private boolean isReadingHistory;

    BankClient(Messenger messenger, SequencerClient sequencers) {
        this.environment = messenger.getEnvironment();
        this.messenger = messenger;
        this.sequencers = sequencers;
        this.workers = new WorkerClient(messenger, sequencers);
        workers.subscribe(this::handleTimestamp);
    }

    Messenger getMessenger() {
        return messenger;
    }

    /** Saves a chunk of a transaction that leaves the accounts unchanged. */
    CompletableFuture<BlobSlice> saveChunk(BiConsumer<Catalog, ChangeSegmentBuilder> writer) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        writer.accept(catalog, builder);
        return saveChunk(builder.buildChunk());
    }

    /** Saves a conditional transaction that inserts {@code value} into a table of one column. */
    CompletableFuture<BlobSlice> saveConditionalInsert(String tableName, long value) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(ChangeShape.forInsert(catalog.getTable(tableName).definition()), value);
        CommitConditions conditions = new CommitConditions(0, new RowCountOffsets(), Long.MAX_VALUE);
        return saveChunk(builder.buildChunk().withHeader(new StatementHeader(value, 0, List.of(1), conditions)));
    }

    private CompletableFuture<BlobSlice> saveChunk(ChangeSegment chunk) {
        byte[] bytes = chunk.getBytes();
        return sequencers
                .getLogClient()
                .write(bytes, BlobKind.INPUT)
                .thenApply(blob -> new BlobSlice(blob, 0, bytes.length));
    }

    CompletableFuture<List<EntryOutcome>> commitChunks(List<BlobSlice> chunks) {
        return sequencers.submit(List.of(new InputEntry(null, 0, 1, 0, chunks)), catalog.getVersion());
    }

    SequencerClient getSequencers() {
        return sequencers;
    }

    WorkerClient getWorkers() {
        return workers;
    }

    int getViewId(String name) {
        return catalog.getMaterializedView(name).id();
    }

    long getAcknowledgedTimestamp() {
        return acknowledged.lastKey();
    }

    long getPublishedTimestamp() {
        return published.timestamp();
    }

    CompletedTimestamp getPublished() {
        return published;
    }

    long getMaxStallMillis() {
        return Math.max(maxStallMillis, environment.getClock().getMonotonicMillis() - publishedMillis);
    }

    void resetMaxStall() {
        maxStallMillis = 0;
    }

    CompletableFuture<OptionalLong> changeCatalog(String sql) {
        SqlParser.parse(sql).forEach(parsed -> commitStatements(List.of(parsed), false));
        return lastChange;
    }

    /** Commits all statements of {@code sql} as one catalog version. */
    CompletableFuture<OptionalLong> commitCatalogTransaction(String sql) {
        commitStatements(SqlParser.parse(sql), false);
        return lastChange;
    }

    /** Commits {@code sql} as a gateway commits a change of a table. */
    CompletableFuture<OptionalLong> changeCatalogAndInvalidateInput(String sql) {
        commitStatements(SqlParser.parse(sql), true);
        return lastChange;
    }

    /** Commits the plan that {@code sql} would give the default pool as a prepared plan, and returns the action that adopts it. */
    Runnable prepareReplacement(String viewName, String sql) {
        PreparedPlan prepared = new PreparedPlan(
                catalog.getVersion() + 1,
                Map.of(Pools.DEFAULT, bindStatements(SqlParser.parse(sql)).getPhysicalPlan()),
                List.of(),
                List.of(getViewId(viewName)),
                Long.MAX_VALUE);
        commitCatalog(catalog.buildNextVersion().build().withPreparedPlan(prepared), false);
        return () -> commitCatalog(bindStatements(SqlParser.parse(sql)).withPreparedPlan(null), false);
    }

    private void commitStatements(List<ParsedStatement> statements, boolean invalidatesInput) {
        commitCatalog(bindStatements(statements), invalidatesInput);
    }

    private Catalog bindStatements(List<ParsedStatement> statements) {
        Catalog next = catalog;
        for (ParsedStatement parsed : statements) {
            next = Optimizer.attachPlan(((Statement.ChangeCatalog)
                            Binder.bind(next, parsed, List.of()).statement())
                    .catalog());
        }
        return statements.size() > 1 ? next.withVersion(catalog.getVersion() + 1) : next;
    }

    private void commitCatalog(Catalog next, boolean invalidatesInput) {
        Catalog base = catalog;
        catalog = next;
        byte[] bytes = CatalogCodec.encodeDifference(base, catalog);
        lastChange = lastChange.thenCompose(
                _ -> sequencers.compareAndSetCatalog(base.getVersion(), bytes, invalidatesInput));
    }

    boolean isCatalogActive() {
        return published != null && published.activeCatalogVersion() == catalog.getVersion();
    }

    /** Opens the accounts, and then sends a transfer every 40 ms. */
    void startTraffic() {
        startTimestamp = published.timestamp();
        cursor = startTimestamp;
        workers.setSelection(1, ViewSelection.ofViews(Set.of(getViewId("branches"))));
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        List<Increment> openings = new ArrayList<>();
        for (int account = 0; account < ACCOUNT_COUNT; account++) {
            builder.addChange(ChangeShape.forInsert(getAccounts()), account, account % BRANCH_COUNT, 0);
            openings.add(new Increment(account, 0));
        }
        submitTransaction(builder, openings)
                .thenRun(() -> traffic =
                        environment.getScheduler().scheduleRepeating(Duration.ofMillis(40), this::sendTransfer));
    }

    /** Submits one transaction that does not change the accounts. */
    CompletableFuture<Void> submitChanges(BiConsumer<Catalog, ChangeSegmentBuilder> writer) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        writer.accept(catalog, builder);
        return submitTransaction(builder, List.of());
    }

    /** Returns the weights of a relation's key and value column, which must be integers, at the published timestamp. */
    CompletableFuture<Map<List<Long>, Long>> scanPairs(String name) {
        return collectPairs(workers.startScan(createPairRequest(name, getPublishedTimestamp()), OptionalLong.empty()));
    }

    /** Returns the same for a table as the workers rebuild it from an older checkpoint. */
    CompletableFuture<Map<List<Long>, Long>> replayPairs(String name, long timestamp) {
        return collectPairs(workers.startReplayScan(createPairRequest(name, timestamp), OptionalLong.empty()));
    }

    void stopTraffic() {
        traffic.cancel();
    }

    /** Returns whether every transaction is acknowledged and has arrived in the feed. */
    boolean isSettled() {
        return pendingCount == 0 && cursor >= acknowledged.lastKey();
    }

    void verifyFeed() {
        verifyTimestamps(feed);
    }

    CompletableFuture<Void> verifyHistory() {
        return readAllHistory(startTimestamp, new ArrayList<>()).thenAccept(this::verifyTimestamps);
    }

    CompletableFuture<Void> verifyScan() {
        Map<Long, Long> expected = new TreeMap<>();
        acknowledged.values().forEach(increments -> addIncrements(expected, increments));
        return scanPairs("branches").thenAccept(rows -> assertThat(rows).isEqualTo(toRows(expected)));
    }

    private ReadRequest createPairRequest(String name, long timestamp) {
        // An account's balance follows its branch.
        int valueColumn = name.equals("accounts") ? 2 : 1;
        return new ReadRequest(
                catalog.getRelation(name).id(),
                timestamp,
                Expressions.TRUE,
                List.of(0, valueColumn),
                ReadRequest.START);
    }

    private CompletableFuture<Map<List<Long>, Long>> collectPairs(CompletableFuture<ScanResult> scan) {
        Map<List<Long>, Long> rows = new HashMap<>();
        return collectScan(scan, rows).thenApply(_ -> rows);
    }

    private CompletableFuture<Void> collectScan(CompletableFuture<ScanResult> scan, Map<List<Long>, Long> rows) {
        return scan.thenCompose(result -> {
            Batch batch = new Batch(2);
            result.pages().forEach(page -> page.appendTo(batch, new ValuePool()));
            addRows(rows, batch);
            return result.next() == null
                    ? CompletableFuture.completedFuture(null)
                    : collectScan(workers.continueScan(result.next()), rows);
        });
    }

    private CompletableFuture<List<CompletedTimestamp>> readAllHistory(long after, List<CompletedTimestamp> history) {
        return workers.readHistory(ViewSelection.ofViews(Set.of(getViewId("branches"))), after, 20_000)
                .thenCompose(page -> {
                    history.addAll(page);
                    long last = page.getLast().timestamp();
                    return last >= acknowledged.lastKey()
                            ? CompletableFuture.completedFuture(history)
                            : readAllHistory(last, history);
                });
    }

    private void verifyTimestamps(List<CompletedTimestamp> timestamps) {
        Map<Long, Long> expected = new TreeMap<>();
        Map<List<Long>, Long> rows = new HashMap<>();
        long previous = startTimestamp;
        for (CompletedTimestamp completed : timestamps) {
            assertThat(completed.previousTimestamp()).isEqualTo(previous);
            previous = completed.timestamp();
            addIncrements(expected, acknowledged.getOrDefault(previous, List.of()));
            completed.deltas().forEach(delta -> addRows(rows, delta.decodeRows(new ValuePool())));
            assertThat(rows).as("timestamp=%d", previous).isEqualTo(toRows(expected));
        }
        assertThat(previous).isGreaterThanOrEqualTo(acknowledged.lastKey());
    }

    private static void addIncrements(Map<Long, Long> totals, List<Increment> increments) {
        increments.forEach(
                increment -> totals.merge((long) increment.account % BRANCH_COUNT, increment.amount, Long::sum));
    }

    private static Map<List<Long>, Long> toRows(Map<Long, Long> totals) {
        return totals.entrySet().stream()
                .collect(Collectors.toMap(entry -> List.of(entry.getKey(), entry.getValue()), _ -> 1L));
    }

    private static void addRows(Map<List<Long>, Long> rows, Batch batch) {
        for (int row = 0; row < batch.getRowCount(); row++) {
            rows.merge(
                    Longs.asList(batch.copyRow(row)),
                    batch.getWeight(row),
                    (sum, added) -> sum + added == 0 ? null : sum + added);
        }
    }

    private void sendTransfer() {
        if (pendingCount > 20) {
            return;
        }
        RandomGenerator random = environment.getRandom();
        long amount = random.nextInt(1, 1_000);
        List<Increment> legs = List.of(
                new Increment(random.nextInt(ACCOUNT_COUNT), amount),
                new Increment(random.nextInt(ACCOUNT_COUNT), -amount));
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        legs.forEach(leg -> builder.addChange(
                ChangeShape.forUpdate(getAccounts(), List.of(), List.of(2)), leg.account, leg.amount));
        submitTransaction(builder, legs);
    }

    /** Retries what was refused without being applied. */
    private CompletableFuture<Void> submitTransaction(ChangeSegmentBuilder builder, List<Increment> increments) {
        builder.commitTransaction();
        CompletableFuture<Void> result = new CompletableFuture<>();
        pendingCount++;
        submitSegment(builder.buildSegment().getBytes(), timestamp -> {
            pendingCount--;
            acknowledged.computeIfAbsent(timestamp, _ -> new ArrayList<>()).addAll(increments);
            result.complete(null);
        });
        return result;
    }

    private void submitSegment(byte[] bytes, LongConsumer receiver) {
        CompletableFuture<List<EntryOutcome>> outcomes = sequencers
                .getLogClient()
                .write(bytes, BlobKind.INPUT)
                .thenCompose(blob -> sequencers.submit(
                        List.of(new InputEntry(null, 0, 1, 0, List.of(new BlobSlice(blob, 0, bytes.length)))),
                        catalog.getVersion()));
        environment.whenComplete(
                outcomes, list -> receiver.accept(((EntryOutcome.Accepted) list.getFirst()).timestamp()), failure -> {
                    assertThat(LockstepException.from(failure).getCode())
                            .isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE);
                    environment.getScheduler().schedule(Duration.ofMillis(500), () -> submitSegment(bytes, receiver));
                });
    }

    private void handleTimestamp(CompletedTimestamp completed) {
        if (published != null) {
            assertThat(completed.timestamp()).isGreaterThan(published.timestamp());
            maxStallMillis = getMaxStallMillis();
        }
        published = completed;
        publishedMillis = environment.getClock().getMonotonicMillis();
        if (startTimestamp == 0 || isReadingHistory || completed.timestamp() <= cursor) {
            return;
        }
        if (completed.previousTimestamp() == cursor && completed.selectionVersion() == 1) {
            appendToFeed(List.of(completed));
        } else {
            isReadingHistory = true;
            environment.whenComplete(
                    workers.readHistory(ViewSelection.ofViews(Set.of(getViewId("branches"))), cursor, 1 << 20),
                    this::appendToFeed,
                    failure -> {
                        assertThat(LockstepException.from(failure).getCode().isRetryable())
                                .as("%s", failure)
                                .isTrue();
                        isReadingHistory = false;
                    });
        }
    }

    private void appendToFeed(List<CompletedTimestamp> timestamps) {
        isReadingHistory = false;
        feed.addAll(timestamps);
        cursor = timestamps.getLast().timestamp();
    }

    private TableDefinition getAccounts() {
        return catalog.getTable("accounts").definition();
    }
}
