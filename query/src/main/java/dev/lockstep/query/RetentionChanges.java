package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.RetentionRamp;
import dev.lockstep.plan.catalog.TableRetention;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives the retentions that a transaction changes their ramps, and makes its commit wait until they hold. */
final class RetentionChanges {
    private static final long MIN_POLL_MILLIS = 10;
    private static final long MAX_POLL_MILLIS = 1_000;

    private RetentionChanges() {}

    /** Returns whether the statements only change retentions. Any other effect would be visible while a ramp has left expired rows. */
    static boolean hasNoOtherEffect(Catalog base, Catalog next, int statementCount) {
        List<CatalogTable> tables = listChangedTables(base, next);
        return tables.size() == statementCount
                && next.listChangedRelationIds(base).size() == statementCount
                && tables.stream()
                        .allMatch(
                                table -> table.equals(base.getTable(table.id()).withRetention(table.retention())));
    }

    /** Returns {@code next} with a ramp for each changed retention that deletes many rows. */
    static Catalog addRamps(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        List<CatalogTable> rampedTables = new ArrayList<>();
        for (CatalogTable table : listChangedTables(base, next)) {
            TableRetention retention = requireNonNull(table.retention());
            long timestamp =
                    waiter.await(backend.acquireSnapshot(ReadOptions.STRICT)).timestamp();
            RampPlanner.planRamp(
                            retention,
                            findHeldPeriodMillis(base.getTable(table.id()).retention(), retention, timestamp),
                            waiter.await(backend.fetchTimeRanges(table.id(), retention.columnIndex())),
                            timestamp)
                    .ifPresent(ramp -> rampedTables.add(table.withRetention(retention.withRamp(ramp))));
        }
        return rampedTables.isEmpty()
                ? next
                : next.withTables(rampedTables).withPhysicalPlan(next.getPhysicalPlan(), next.getViewGroups());
    }

    /** Waits until a strict read follows the ramps that {@code committed} has added. A node's failure only delays that. */
    static void awaitRamps(Backend backend, Waiter waiter, Catalog base, Catalog committed) {
        for (CatalogTable table : listChangedTables(base, committed)) {
            while (requireNonNull(table.retention()).ramp() != null) {
                long remainingMillis = waiter.awaitCommit(backend.acquireSnapshot(ReadOptions.STRICT)
                        .thenApply(snapshot -> getRemainingMillis(table.id(), snapshot))
                        .exceptionally(_ -> MAX_POLL_MILLIS));
                if (remainingMillis <= 0) {
                    break;
                }
                waiter.awaitCommit(new CompletableFuture<Boolean>()
                        .completeOnTimeout(
                                true,
                                Math.clamp(remainingMillis, MIN_POLL_MILLIS, MAX_POLL_MILLIS),
                                TimeUnit.MILLISECONDS));
            }
        }
    }

    /** Later DDL may have dropped the table, or replaced its ramp. */
    private static long getRemainingMillis(int tableId, Snapshot snapshot) {
        return snapshot.catalog().findRelation(tableId) instanceof CatalogTable table
                        && table.retention() != null
                        && table.retention().ramp() != null
                ? table.retention().ramp().getEndTimestamp() - snapshot.timestamp()
                : 0;
    }

    static List<CatalogTable> listChangedTables(Catalog base, Catalog next) {
        return next.listChangedTableIds(base).stream()
                .filter(id -> base.findRelation(id) instanceof CatalogTable before
                        && next.findRelation(id) instanceof CatalogTable after
                        && after.retention() != null
                        && !after.retention().equals(before.retention()))
                .map(next::getTable)
                .toList();
    }

    /** Returns the period that {@code previous} guarantees at {@code timestamp} for the column of {@code next}. */
    private static long findHeldPeriodMillis(@Nullable TableRetention previous, TableRetention next, long timestamp) {
        if (previous == null
                || previous.columnIndex() != next.columnIndex()
                || !Objects.equals(previous.zone(), next.zone())) {
            return RetentionRamp.NO_PERIOD;
        }
        RetentionRamp ramp = previous.ramp();
        return ramp != null && timestamp < ramp.getEndTimestamp()
                ? ramp.previousPeriodMillis()
                : previous.period().toMillis();
    }
}
