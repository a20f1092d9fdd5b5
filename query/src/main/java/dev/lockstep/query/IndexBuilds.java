package dev.lockstep.query;

import com.google.common.collect.Sets;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Waits for the background work that follows the commit of CREATE INDEX. */
final class IndexBuilds {
    private static final long MAX_POLL_INTERVAL_MILLIS = 100;
    private static final long REPLICA_TIMEOUT_MILLIS = 1_000;

    private IndexBuilds() {}

    /** Returns once no shard is building an index that the committed {@code next} adds to {@code base}, or once that cannot be determined. */
    static void awaitIndexes(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        Set<CatalogIndex> indexes = Sets.difference(Set.copyOf(next.getIndexes()), Set.copyOf(base.getIndexes()));
        try {
            for (long intervalMillis = 1;
                    !indexes.isEmpty() && isBuilding(backend, waiter, next, indexes);
                    intervalMillis++) {
                waiter.await(new CompletableFuture<Boolean>()
                        .completeOnTimeout(
                                true, Math.min(intervalMillis, MAX_POLL_INTERVAL_MILLIS), TimeUnit.MILLISECONDS));
            }
        } catch (LockstepException _) {
            // The transaction has committed, and queries are correct without the index, so a cancellation only ends the
            // wait.
        }
    }

    /** Either replica may serve a read, but one that is behind or unreachable is not waited for. */
    private static boolean isBuilding(Backend backend, Waiter waiter, Catalog next, Set<CatalogIndex> indexes) {
        Predicate<ShardStatistics> isBuilding = shard -> indexes.stream()
                .map(index -> shard.indexes().get(index.id()))
                .anyMatch(index -> index != null && index.isBuilding());
        return waiter.await(backend.fetchStatistics()).stream()
                        .anyMatch(isBuilding.or(shard -> shard.catalogVersion() < next.getVersion()))
                || waiter
                        .await(backend.fetchReplicaStatistics()
                                .completeOnTimeout(List.of(), REPLICA_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                        .stream()
                        .anyMatch(isBuilding);
    }
}
