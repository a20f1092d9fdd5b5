package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Cardinality;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.List;

/** Adds the operator of a {@link RelationNode.Partitioned}, after the exchange that it needs. */
final class PartitionedLowering {
    /** Beyond this, the candidates of all buckets are no longer few. */
    private static final long MAX_BUCKET_LIMIT = 1_000;

    private PartitionedLowering() {}

    /** {@code input} has exactly the columns of the relation's input. */
    static RowStream lower(RelationNode.Partitioned partitioned, RowStream input) {
        List<Expression> columns = partitioned.input().getColumns();
        RowStream candidates =
                partitioned.operator() instanceof Operator.TopK topK && needsBuckets(topK, partitioned.input(), input)
                        ? selectInBuckets(topK, partitioned.input(), input)
                        : input;
        RowStream colocated = candidates.colocate(Scalars.mapAll(partitioned.partitionColumns(), columns::get));
        return RowStream.of(
                input.builder(), colocated.apply(partitioned.operator()).node());
    }

    /** A global top-k would keep its whole input on one shard, which matters unless its key suggests few rows. */
    private static boolean needsBuckets(Operator.TopK topK, Relation relation, RowStream input) {
        return topK.partitionColumns().isEmpty()
                && !input.isColocated(List.of())
                && topK.limit() <= MAX_BUCKET_LIMIT - topK.offset()
                && relation.getUniqueKeys().stream()
                        .allMatch(key ->
                                key.stream().map(relation.getColumns()::get).anyMatch(Cardinality::isHigh))
                && relation.getColumnCount() > 0;
    }

    /** Keeps the first rows of each of 256 hash buckets. The bucket is the last column, so it does not break ties. */
    private static RowStream selectInBuckets(Operator.TopK topK, Relation relation, RowStream input) {
        List<Expression> columns = relation.getColumns();
        Expression hashed = relation.getUniqueKeys().stream()
                .flatMap(List::stream)
                .map(columns::get)
                .filter(Cardinality::isHigh)
                .findFirst()
                .orElse(columns.getFirst());
        Expression bucket = new Call(ScalarFunction.HASH_BUCKET, List.of(hashed), DataType.INTEGER);
        Operator bucketTopK = new Operator.TopK(
                List.of(columns.size()), topK.ordering(), 0, topK.offset() + topK.limit(), topK.keepErrors());
        return input.combine(Scalars.concatenate(columns, List.of(bucket)), List.of(), false)
                .exchange(List.of(bucket))
                .apply(bucketTopK)
                .combine(columns, List.of(), false);
    }
}
