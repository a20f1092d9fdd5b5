package dev.lockstep.query;

import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ShardStatistics.TableStatistics;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps statements out of the log while their timestamp, and so all views, would have to wait for cold storage. */
public final class ColdScans {
    private ColdScans() {}

    /** Throws UNAVAILABLE if cold storage is unreadable, and may hold rows of one of the tables. */
    public static void checkTables(Backend backend, Waiter waiter, Set<Integer> tableIds) {
        if (tableIds.isEmpty() || !backend.hasColdStorageOutage()) {
            return;
        }
        for (ShardStatistics shard : waiter.await(backend.fetchStatistics())) {
            for (int id : tableIds) {
                TableStatistics table = shard.tables().get(id);
                if (table != null && table.hasChunkRuns()) {
                    throw LockstepException.format(
                            ErrorCode.UNAVAILABLE,
                            "cannot scan table \"%s\" while cold storage is unreachable; retry once no log node reports cold_storage_outage",
                            backend.getCachedCatalog().getRelation(id).name());
                }
            }
        }
    }

    /** Checks the tables that the new or replaced views, the indexes and the retentions of {@code next} scan. */
    static void checkCatalogChange(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        if (!backend.hasColdStorageOutage()) {
            return;
        }
        List<Integer> builtViewIds = next.getMaterializedViews().stream()
                .map(CatalogView::id)
                .filter(id -> next.getActivationVersion(id) > base.getVersion()
                        || next.getPlacement(id).targetVersion() > base.getVersion())
                .toList();
        Set<Integer> ids = new HashSet<>(Dependencies.findInputs(next, builtViewIds));
        if (!PlanPreparation.selectPlans(base, next).isEmpty()) {
            Set<Integer> preparedIds =
                    Dependencies.findDependents(next, PlanPreparation.listRelaxedTableIds(base, next));
            preparedIds.addAll(PlanPreparation.listReplacedViewIds(base, next));
            ids.addAll(Dependencies.findInputs(next, preparedIds));
        }
        Sets.difference(Set.copyOf(next.getIndexes()), Set.copyOf(base.getIndexes()))
                .forEach(index -> ids.add(index.relationId()));
        RetentionChanges.listChangedTables(base, next).forEach(table -> ids.add(table.id()));
        checkTables(backend, waiter, ids);
    }
}
