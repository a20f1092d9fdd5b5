package dev.lockstep.simulation.engine;

import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.CatalogCommit;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.rpc.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Commits transactions with DDL and writes, and checks that they are atomic. Each one drops and recreates a table, and writes
 * a unique value to it and to a permanent table. Every read must find the same one row in both.
 */
final class TableRecreator extends BankClient {
    private static final String PERMANENT_TABLE = "permanent";
    private static final String RECREATED_TABLE = "recreated";
    private static final ReadOptions BOUNDED = new ReadOptions(null, 1_000L, 0);

    private final NavigableMap<Long, Long> acknowledgedValues = new TreeMap<>();
    private final Set<Long> refusedValues = new HashSet<>();
    private final Set<Long> observedValues = new HashSet<>();
    private long lastValue;

    TableRecreator(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        super(simulation, oracle, gateways, 200);
    }

    @Override
    void connect(Gateway gateway) {
        act(gateway);
    }

    @Override
    void act(Gateway gateway) {
        if (gateway.getCachedCatalog().findRelation(RECREATED_TABLE) == null || random.nextInt(10) == 0) {
            recreateTable(gateway);
        }
        ReadOptions options = random.nextBoolean() ? ReadOptions.STRICT : BOUNDED;
        startRead(gateway, options);
        disconnect();
    }

    /** A value's high bits are its catalog version, so committed values ascend with their timestamps. */
    private void recreateTable(Gateway gateway) {
        String definition = "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, value bigint)";
        Catalog next = SchemaChanger.applyStatements(
                gateway.getCachedCatalog(),
                List.of(
                        "DROP TABLE IF EXISTS " + RECREATED_TABLE,
                        definition.formatted(RECREATED_TABLE),
                        definition.formatted(PERMANENT_TABLE)));
        long value = (next.getVersion() << Integer.SIZE) + ++lastValue;
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        for (String name : List.of(PERMANENT_TABLE, RECREATED_TABLE)) {
            builder.addChange(ChangeShape.forInsert(next.getTable(name).definition()), 0, value);
        }
        TransactionWriter writer = gateway.beginTransaction();
        writer.setCatalog(next);
        writer.prepare(builder.buildChunk())
                .thenCompose(prepared -> prepared.commit(new CatalogCommit(next)))
                .whenComplete((timestamp, failure) -> deliver(() -> {
                    if (failure == null) {
                        acknowledgedValues.put(timestamp, value);
                        startRead(gateway, BOUNDED);
                    } else if (LockstepException.from(failure).getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                        checkFailure(failure, List.of());
                        refusedValues.add(value);
                        checkRefusal(value);
                    }
                }));
    }

    /** The scans start after a delay, so that a later transaction may have dropped their table. */
    private void startRead(Gateway gateway, ReadOptions options) {
        handleOutcome(
                gateway.acquireSnapshot(options),
                snapshot -> simulation.schedule(
                        Duration.ofMillis(random.nextInt(200)), () -> readTables(gateway, snapshot)));
    }

    private void readTables(Gateway gateway, Snapshot snapshot) {
        if (snapshot.catalog().findRelation(RECREATED_TABLE) == null) {
            return;
        }
        handleOutcome(
                Futures.collectAll(Stream.of(PERMANENT_TABLE, RECREATED_TABLE)
                        .map(name -> new ReadRequest(
                                snapshot.catalog().getTable(name).id(),
                                snapshot.timestamp(),
                                Expressions.TRUE,
                                List.of(1),
                                ReadRequest.START))
                        .map(request -> readAllRows(gateway.openScan(snapshot, request), new Batch(1))
                                .thenApply(
                                        rows -> Longs.asList(rows.getColumn(0)).subList(0, rows.getRowCount())))
                        .toList()),
                values -> checkValues(snapshot.timestamp(), values.getFirst(), values.getLast()));
    }

    static CompletableFuture<Batch> readAllRows(RowScan scan, Batch rows) {
        return scan.fetchPages().thenCompose(result -> {
            result.pages().forEach(page -> page.appendTo(rows, new ValuePool()));
            return result.isLast() ? CompletableFuture.completedFuture(rows) : readAllRows(scan, rows);
        });
    }

    private void checkValues(long timestamp, List<Long> permanent, List<Long> recreated) {
        Map.Entry<Long, Long> acknowledged = acknowledgedValues.floorEntry(timestamp);
        Invariant.ATOMIC_DDL.check(
                permanent.size() == 1
                        && permanent.equals(recreated)
                        && (acknowledged == null || permanent.getFirst() >= acknowledged.getValue()),
                "timestamp=%d has permanent=%s and recreated=%s after acknowledged=%s",
                timestamp,
                permanent,
                recreated,
                acknowledged);
        observedValues.add(permanent.getFirst());
        checkRefusal(permanent.getFirst());
        recordProgress(timestamp);
    }

    private void checkRefusal(long value) {
        Invariant.ATOMIC_DDL.check(
                !refusedValues.contains(value) || !observedValues.contains(value),
                "value=%d was refused, but has been read",
                value);
    }

    private <T> void handleOutcome(CompletableFuture<T> future, Consumer<T> onSuccess) {
        handleOutcome(future, failure -> checkFailure(failure, List.of()), onSuccess);
    }
}
