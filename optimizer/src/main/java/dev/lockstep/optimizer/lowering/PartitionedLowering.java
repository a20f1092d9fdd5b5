package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.ArrayList;
import java.util.List;

/** Adds the operator of a {@link RelationNode.Partitioned}, after the exchange that it needs. */
final class PartitionedLowering {
    /** Beyond this, the candidates of all shards or buckets are no longer few. */
    private static final long MAX_CANDIDATE_COUNT = 1_000;

    private PartitionedLowering() {}

    /** {@code unchecked} has exactly the columns of the relation's input. */
    static RowStream lower(RelationNode.Partitioned partitioned, RowStream unchecked) {
        RowStream input = checkPartitionKeys(partitioned, unchecked);
        List<Expression> columns = partitioned.input().getColumns();
        if (partitioned.operator() instanceof Operator.OrderedAggregate aggregate
                && needsBuckets(aggregate, partitioned.input(), input)) {
            return aggregateInBuckets(aggregate, columns, input);
        }
        RowStream candidates = partitioned.operator() instanceof Operator.TopK topK
                ? selectCandidates(partitioned, topK, input)
                : input;
        RowStream colocated = candidates.colocate(Scalars.mapAll(partitioned.partitionColumns(), columns::get));
        return RowStream.of(
                input.builder(), colocated.apply(partitioned.operator()).node());
    }

    /** A row with an error in a partition key may belong to any partition. A family raises that error in its sink. */
    private static RowStream checkPartitionKeys(RelationNode.Partitioned partitioned, RowStream input) {
        if (partitioned.operator() instanceof Operator.TopK topK && topK.keepErrors()) {
            return input;
        }
        return input.filter(ErrorChecks.checkColumns(partitioned.input(), partitioned.partitionColumns())
                        .predicates())
                .flushFilters();
    }

    /** A top-k with few partitions would keep its whole input on few shards, so it gets only the best rows of each shard. */
    private static RowStream selectCandidates(
            RelationNode.Partitioned partitioned, Operator.TopK topK, RowStream input) {
        Distribution distribution = input.node().distribution();
        if (!partitioned.hasOnePartitionPerView()
                || distribution.isHashedWithin(topK.partitionColumns())
                || topK.limit() > MAX_CANDIDATE_COUNT - topK.offset()) {
            return input;
        }
        if (distribution.hashed()) {
            return input.apply(
                    new Operator.TopK(topK.partitionColumns(), topK.ordering(), 0, topK.offset() + topK.limit(), true));
        }
        return topK.partitionColumns().isEmpty() && mayHaveManyRows(partitioned.input())
                ? selectInBuckets(topK, partitioned.input(), input)
                : input;
    }

    private static boolean mayHaveManyRows(Relation relation) {
        return relation.getColumnCount() > 0
                && relation.getUniqueKeys().stream()
                        .allMatch(key -> key.stream()
                                .map(relation.getColumns()::get)
                                .anyMatch(PartitionedLowering::mayIdentifyManyRows));
    }

    /** Buckets over few rows cost only a stage, so text, which may be a code or an identifier, counts too. */
    private static boolean mayIdentifyManyRows(Expression key) {
        return Cardinality.isHigh(key) || key.type().isText();
    }

    /** A global minimum or maximum would keep its input on one shard, and so would one per period, because the current period gets all new rows. */
    private static boolean needsBuckets(Operator.OrderedAggregate aggregate, Relation relation, RowStream input) {
        List<Expression> keys = (relation.getNode() instanceof RelationNode.Selection selection
                        ? selection.outputs()
                        : relation.getColumns())
                .subList(0, aggregate.keyCount());
        return keys.stream().allMatch(Cardinality::isPeriod)
                && relation.getColumnCount() > keys.size()
                && !input.isColocated(relation.getColumns().subList(0, keys.size()))
                && aggregate.calls().stream().allMatch(call -> call.function().isExtremum());
    }

    /** Computes the extrema of each of 256 hash buckets, and then the extrema of those. */
    private static RowStream aggregateInBuckets(
            Operator.OrderedAggregate aggregate, List<Expression> columns, RowStream input) {
        int keyCount = aggregate.keyCount();
        List<AggregateCall> calls = aggregate.calls();
        List<Expression> bucketedColumns = new ArrayList<>(columns);
        bucketedColumns.add(keyCount, createBucket(columns.get(keyCount)));
        PhysicalPlanBuilder builder = input.builder();
        PhysicalNode bucketed = builder.add(new Operator.Exchange(List.of(keyCount)), input.project(bucketedColumns));
        PhysicalNode partial = builder.add(
                new Operator.OrderedAggregate(
                        keyCount + 1,
                        Scalars.mapAll(
                                calls,
                                call -> call.mapExpressions(argument -> Scalars.referTo(argument, bucketedColumns)))),
                bucketed);
        List<AggregateCall> finalCalls = Scalars.mapAll(
                Scalars.listIndexes(calls.size()),
                index -> calls.get(index)
                        .mapExpressions(_ -> new ColumnReference(
                                keyCount + 1 + index, calls.get(index).type())));
        return RowStream.of(
                builder,
                builder.add(
                        new Operator.OrderedAggregate(keyCount, finalCalls),
                        builder.add(new Operator.Exchange(Scalars.listIndexes(keyCount)), partial)));
    }

    private static Expression createBucket(Expression value) {
        return new Call(ScalarFunction.HASH_BUCKET, List.of(value), DataType.INTEGER);
    }

    /** Keeps the first rows of each of 256 hash buckets. The bucket is the last column, so it does not break ties. */
    private static RowStream selectInBuckets(Operator.TopK topK, Relation relation, RowStream input) {
        List<Expression> columns = relation.getColumns();
        Expression hashed = relation.getUniqueKeys().stream()
                .flatMap(List::stream)
                .map(columns::get)
                .filter(PartitionedLowering::mayIdentifyManyRows)
                .findFirst()
                .orElse(columns.getFirst());
        Expression bucket = createBucket(hashed);
        Operator bucketTopK = new Operator.TopK(
                List.of(columns.size()), topK.ordering(), 0, topK.offset() + topK.limit(), topK.keepErrors());
        return input.combine(Scalars.concatenate(columns, List.of(bucket)), List.of(), false)
                .exchange(List.of(bucket))
                .apply(bucketTopK)
                .combine(columns, List.of(), false);
    }
}
