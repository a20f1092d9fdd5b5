package dev.lockstep.dataflow.read;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Finds the one shard that can hold the rows of a read, so that a key lookup touches one replica group. */
public final class ReadRouting {
    private ReadRouting() {}

    /**
     * Returns the hash that all matching rows are placed by, or nothing if every shard must be read.
     *
     * @param plan the plan that is active at the request's timestamp
     */
    public static OptionalLong findPartitionHash(Catalog catalog, PhysicalPlan plan, ReadRequest request) {
        CatalogRelation relation = catalog.getRelation(request.relationId());
        Optional<List<Expression>> key = findPartitionKey(relation, plan);
        if (key.isEmpty() || request.hasTrimmedKeys()) {
            return OptionalLong.empty();
        }
        ValuePool pool = new ValuePool();
        List<long[]> keys = request.keys() != null
                ? request.decodeKeys(pool)
                : new Equalities(request.filter())
                        .listPrefixes(key.get(), key.get().size(), pool);
        long[] words = keys.getFirst();
        long hash = Hashing.SEED;
        for (long word : words) {
            hash = Hashing.combine(hash, pool.hash(word));
        }
        return keys.size() == 1 && words.length == key.get().size() ? OptionalLong.of(hash) : OptionalLong.empty();
    }

    private static Optional<List<Expression>> findPartitionKey(CatalogRelation relation, PhysicalPlan plan) {
        if (relation instanceof CatalogTable table) {
            return table.definition().hasPrimaryKey()
                    ? Optional.of(ShardReader.listKeyColumns(table.definition()))
                    : Optional.empty();
        }
        PhysicalNode node = plan.findSink(relation.id());
        if (node != null && node.operator() instanceof Operator.Sink sink) {
            for (Operator.Route route : sink.routes()) {
                if (route.viewId() == relation.id()) {
                    return findViewPartitionKey(sink, route, plan.getInput(node, 0));
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<List<Expression>> findViewPartitionKey(
            Operator.Sink sink, Operator.Route route, PhysicalNode input) {
        List<Expression> key = new ArrayList<>();
        for (int column : input.distribution().columns()) {
            Expression reference =
                    new Expression.ColumnReference(column, input.valueTypes().get(column));
            int routeIndex = sink.routeColumns().indexOf(column);
            int viewColumn = sink.expressions().indexOf(reference);
            if (routeIndex < 0 && viewColumn < 0) {
                return Optional.empty();
            }
            key.add(
                    routeIndex >= 0
                            ? route.values().get(routeIndex)
                            : new Expression.ColumnReference(viewColumn, reference.type()));
        }
        return input.distribution().hashed() ? Optional.of(key) : Optional.empty();
    }
}
