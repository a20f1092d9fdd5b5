package dev.lockstep.plan.catalog;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits the heap that the definitions of tables and views, and the grants, take on every gateway and worker. Thread-safe. */
public final class DefinitionLimits {
    private static final long MAX_DEFINITION_BYTES = 32 << 20;
    private static final long MAX_TOTAL_BYTES = 128 << 20;

    private static final long MAX_GRANT_COUNT = 500_000;
    private static final long BYTES_PER_GRANT = 150;

    /** A constant is held by the definition and by the plan, both decoded and encoded. */
    private static final int BYTES_PER_ENCODED_BYTE = 4;

    private static final int BYTES_PER_EXPRESSION = 96;

    /** The objects of a decoded column, beyond what its encoding accounts for. */
    private static final long BYTES_PER_COLUMN = 64;

    // The measured heap of one shard's objects, with uncompressed references.
    private static final long BYTES_PER_OPERATOR = 1300;
    private static final long BYTES_PER_VIEW = 2700;
    private static final long BYTES_PER_TABLE = 3200;
    private static final double MAX_SHARD_HEAP_FRACTION = 0.55;

    private PersistentMap<Integer, Catalog.RelationEntry> measuredRelations = PersistentMap.createEmpty();
    private long totalBytes;

    /** Throws LIMIT_EXCEEDED if the change from {@code base} to {@code next} grows the definitions past a limit. */
    public void checkGrowth(Catalog base, Catalog next) {
        checkGrantCount(base, next);
        long growthBytes = 0;
        for (var change : next.relations.listChangesSince(base.relations)) {
            long sizeBytes = estimateBytes(change.newValue());
            if (change.oldValue() == null) {
                checkLimit("the definition", sizeBytes, MAX_DEFINITION_BYTES);
            }
            growthBytes += sizeBytes - estimateBytes(change.oldValue());
        }
        if (growthBytes > 0) {
            checkLimit("all definitions of tables and views", measureTotalBytes(next), MAX_TOTAL_BYTES);
        }
    }

    /** Throws LIMIT_EXCEEDED if the planned {@code next} adds relations whose objects a shard's share of the heap cannot hold. */
    public static void checkShardHeap(Catalog base, Catalog next, long shardHeapBytes) {
        long sizeBytes = estimateShardBytes(next);
        long limitBytes = (long) (MAX_SHARD_HEAP_FRACTION * shardHeapBytes);
        if (next.getNextId() > base.getNextId() && sizeBytes > Math.max(limitBytes, estimateShardBytes(base))) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the tables and operators would take sizeBytes=%d of heap on each shard, above the limit of %d; drop some, or give the workers a larger heap or fewer threads",
                    sizeBytes,
                    limitBytes);
        }
    }

    /** Returns the heap that a decoded {@code catalog} takes if it shares nothing with another. */
    public static long estimateHeapBytes(Catalog catalog) {
        return catalog.relations.listValues().stream()
                        .mapToLong(entry -> estimateBytes(entry)
                                + BYTES_PER_COLUMN * entry.relation().columns().size())
                        .sum()
                + BYTES_PER_GRANT
                        * catalog.users.listValues().stream()
                                .mapToLong(DefinitionLimits::countGrants)
                                .sum();
    }

    private static void checkGrantCount(Catalog base, Catalog next) {
        long addedCount = next.users.listChangesSince(base.users).stream()
                .mapToLong(change -> countGrants(change.newValue()) - countGrants(change.oldValue()))
                .sum();
        long grantCount = addedCount <= 0
                ? 0
                : next.users.listValues().stream()
                        .mapToLong(DefinitionLimits::countGrants)
                        .sum();
        if (grantCount > MAX_GRANT_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the users would have grantCount=%d, above the limit of %d; grant ON ALL TABLES instead",
                    grantCount,
                    MAX_GRANT_COUNT);
        }
    }

    private static int countGrants(Catalog.@Nullable UserEntry entry) {
        return entry == null ? 0 : entry.user().grants().size();
    }

    private static long estimateShardBytes(Catalog catalog) {
        return BYTES_PER_OPERATOR * catalog.getPhysicalPlan().getNodeCount()
                + BYTES_PER_VIEW * catalog.getPhysicalPlan().getViewCount()
                + BYTES_PER_TABLE * catalog.getTableCount();
    }

    /** Measures only the relations that differ from those of the last call. */
    private synchronized long measureTotalBytes(Catalog catalog) {
        totalBytes += catalog.relations.listChangesSince(measuredRelations).stream()
                .mapToLong(change -> estimateBytes(change.newValue()) - estimateBytes(change.oldValue()))
                .sum();
        measuredRelations = catalog.relations;
        return totalBytes;
    }

    private static void checkLimit(String subject, long sizeBytes, long limitBytes) {
        if (sizeBytes > limitBytes) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s would take sizeBytes=%d of memory, above the limit of %d; keep large constants in a table",
                    subject,
                    sizeBytes,
                    limitBytes);
        }
    }

    private static long estimateBytes(Catalog.@Nullable RelationEntry entry) {
        if (entry == null) {
            return 0;
        }
        ByteWriter writer = new ByteWriter();
        CatalogCodec.writeRelation(entry, writer);
        List<Expression> roots = switch (entry.relation()) {
            case CatalogTable table -> table.defaults();
            case CatalogView view ->
                LogicalPlans.listNodes(view.plan()).stream()
                        .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                        .toList();
        };
        long expressionCount = Iterables.size(
                Traverser.<Expression>forTree(Expression::getChildren).depthFirstPreOrder(roots));
        return BYTES_PER_ENCODED_BYTE * (long) writer.getSize() + BYTES_PER_EXPRESSION * expressionCount;
    }
}
