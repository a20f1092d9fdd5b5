package dev.lockstep.query.write;

import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.write.InputMeter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Waiter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The predicates of a transaction's scanning statements, whose rows the workers find before a prediction or the vote needs them. */
final class WritePrescans {
    private final Backend backend;
    private final Waiter waiter;
    private final long id = ThreadLocalRandom.current().nextLong();
    private final Map<Integer, NavigableMap<Integer, Expression>> predicatesByTableId = new HashMap<>(0);

    WritePrescans(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
    }

    /** A metered scan reads all rows, as if its predicate were true. */
    void addStatement(PendingStatement statement, Expression predicate) {
        Map<Integer, Expression> predicates =
                predicatesByTableId.computeIfAbsent(statement.table.id(), _ -> new TreeMap<>());
        if (predicates.size() <= InputMeter.FREE_SCAN_COUNT) {
            predicates.put(
                    statement.index,
                    predicates.size() < InputMeter.FREE_SCAN_COUNT && ExpressionCosts.hasBoundedScanCost(predicate)
                            ? predicate
                            : Expressions.TRUE);
        }
    }

    /** Waits for the scans of the statements from {@code firstStatementIndex} on. */
    void runScans(int firstStatementIndex) {
        predicatesByTableId.forEach((tableId, predicates) -> {
            Expression predicate = Expressions.or(
                    List.copyOf(predicates.tailMap(firstStatementIndex).values()));
            if (!(predicate instanceof Expression.Literal)) {
                CompletableFuture<Void> scan = backend.runPrescan(new PrescanRequest(id, tableId, predicate));
                try {
                    waiter.await(scan);
                } finally {
                    scan.cancel(false);
                }
            }
        });
    }
}
