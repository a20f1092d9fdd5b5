package dev.lockstep.simulation.engine;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Scans or looks up two relations at one timestamp: strictly, with a freshness bound, or as of a timestamp that it saw earlier. */
final class BankReader extends BankClient {
    BankReader(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        super(simulation, oracle, gateways, 120);
    }

    @Override
    void connect(Gateway gateway) {
        act(gateway);
    }

    /** Each read goes to a new gateway, so that nothing but the protocol keeps its timestamps increasing. */
    @Override
    void act(Gateway gateway) {
        Duration age = Duration.ofMillis(random.nextInt(2_000));
        long earlierTimestamp = oracle.getSeenTimestamp(age);
        long ownTimestamp = getProgressTimestamp();
        switch (earlierTimestamp == 0 ? 0 : random.nextInt(4)) {
            case 1 -> readRelations(gateway, new ReadOptions(earlierTimestamp, null, 0), earlierTimestamp);
            case 2 ->
                readRelations(
                        gateway,
                        new ReadOptions(null, age.toMillis(), ownTimestamp),
                        Math.max(earlierTimestamp, ownTimestamp));
            default -> readRelations(gateway, ReadOptions.STRICT, oracle.getSeenTimestamp(Duration.ZERO));
        }
        disconnect();
    }

    private void readRelations(Gateway gateway, ReadOptions options, long minTimestamp) {
        handleOutcome(gateway.acquireSnapshot(options), failure -> checkFailure(failure, List.of()), snapshot -> {
            Invariant.STRICT_READ_FRESHNESS.check(
                    snapshot.timestamp() >= minTimestamp,
                    "%s got timestamp=%d, below %d",
                    options,
                    snapshot.timestamp(),
                    minTimestamp);
            for (int count = 0; count < 2; count++) {
                BankRelation relation = BankRelation.values()[random.nextInt(BankRelation.values().length)];
                Selection selection = Selection.createRandom(relation, random);
                CatalogRelation stored = snapshot.catalog().findRelation(relation.getSqlName());
                if (stored != null) {
                    List<Integer> columns =
                            IntStream.range(0, stored.columns().size()).boxed().toList();
                    ReadRequest request = new ReadRequest(
                            stored.id(),
                            snapshot.timestamp(),
                            selection.bindFilter(snapshot.catalog()),
                            columns,
                            ReadRequest.START);
                    new Scan(
                                    gateway.openScan(snapshot, request),
                                    selection,
                                    stored.columns(),
                                    snapshot.timestamp(),
                                    options)
                            .fetchPages();
                }
            }
        });
    }

    private <T> void handleOutcome(CompletableFuture<T> future, Consumer<Throwable> onFailure, Consumer<T> onSuccess) {
        future.whenComplete((value, failure) -> deliver(() -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(failure);
            }
        }));
    }

    private final class Scan {
        final RowScan scan;
        final Selection selection;
        final List<Column> columns;
        final long timestamp;
        final List<ErrorCode> expectedCodes = new ArrayList<>();
        final RowMultiset rows = new RowMultiset();

        Scan(RowScan scan, Selection selection, List<Column> columns, long timestamp, ReadOptions options) {
            this.scan = scan;
            this.selection = selection;
            BankRelation relation = selection.relation();
            this.columns = columns;
            this.timestamp = timestamp;
            if (options.asOfTimestamp() != null || relation == BankRelation.POSTED) {
                expectedCodes.add(ErrorCode.TIMESTAMP_COMPACTED);
            }
            if (relation == BankRelation.POSTED) {
                expectedCodes.add(ErrorCode.UNDEFINED_TABLE);
            }
        }

        void handleFailure(Throwable failure) {
            if (LockstepException.from(failure).getCode() == ErrorCode.DIVISION_BY_ZERO) {
                oracle.observeRows("a reader", selection, timestamp, RowMultiset.ERROR);
            } else {
                checkFailure(failure, expectedCodes);
            }
        }

        void fetchPages() {
            handleOutcome(scan.fetchPages(), this::handleFailure, result -> {
                result.pages().forEach(page -> rows.addEncodedRows(page.rows(), columns));
                if (result.isLast()) {
                    oracle.observeRows("a reader", selection, timestamp, rows);
                    recordProgress(timestamp);
                } else {
                    fetchPages();
                }
            });
        }
    }
}
