package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.join.AsOfJoin;
import dev.lockstep.dataflow.join.IndexOperator;
import dev.lockstep.dataflow.join.LookupJoin;
import dev.lockstep.dataflow.join.MultimapJoin;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.CombineOperator;
import dev.lockstep.dataflow.operator.ConstantOperator;
import dev.lockstep.dataflow.operator.FilterOperator;
import dev.lockstep.dataflow.operator.ProjectOperator;
import dev.lockstep.dataflow.operator.ScanOperator;
import dev.lockstep.dataflow.operator.TemporalFilterOperator;
import dev.lockstep.dataflow.operator.UnionOperator;
import dev.lockstep.dataflow.order.OrderedAggregateOperator;
import dev.lockstep.dataflow.order.TopKOperator;
import dev.lockstep.dataflow.order.WindowOperator;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.recursion.RecursionOperator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ResourceLimitException;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import org.jspecify.annotations.Nullable;

/** Creates the operator of a plan node. An operator opens its tables by name, so it finds its restored state. */
public final class OperatorFactory {
    private final ShardContext shard;
    private final Outboxes outboxes;
    private final @Nullable BaseTables tables;
    private final DeltaCodec deltaCodec = new DeltaCodec();

    /** @param tables null for an ad hoc query, whose caller supplies all input and whose result is not stored */
    public OperatorFactory(ShardContext shard, Outboxes outboxes, @Nullable BaseTables tables) {
        this.shard = shard;
        this.outboxes = outboxes;
        this.tables = tables;
    }

    public OperatorContext createContext(PhysicalPlan plan, PhysicalNode node, String stateName) {
        return new OperatorContext(shard, plan, node, stateName);
    }

    /** Returns the operator, or a placeholder that has already failed if it cannot be built, as when its rows are too wide to store. */
    public StreamOperator createOperator(PhysicalPlan plan, PhysicalNode node, String stateName) {
        OperatorContext context = createContext(plan, node, stateName);
        try {
            return createOperator(plan, node, context);
        } catch (RuntimeException | StackOverflowError cause) {
            if (tables == null && !(cause instanceof ResourceLimitException)) {
                throw cause;
            }
            StreamOperator placeholder = new UnionOperator(context);
            placeholder.reportBuildFailure(cause);
            return placeholder;
        }
    }

    private StreamOperator createOperator(PhysicalPlan plan, PhysicalNode node, OperatorContext context) {
        return switch (node.operator()) {
            case Operator.Scan scan -> new ScanOperator(context, scan);
            case Operator.Input _, Operator.Union _, Operator.WorkingTable _ -> new UnionOperator(context);
            case Operator.Recursion recursion -> new RecursionOperator(context, recursion);
            case Operator.Constant constant -> new ConstantOperator(context, constant);
            case Operator.Filter filter -> new FilterOperator(context, filter);
            case Operator.Project project -> new ProjectOperator(context, project);
            case Operator.Combine combine ->
                new CombineOperator(context, combine, !isDerivedFromKeylessRows(plan, node));
            case Operator.Exchange exchange -> new ExchangeOperator(context, exchange, outboxes);
            case Operator.Aggregate _ -> new AggregateOperator(context);
            case Operator.OrderedAggregate aggregate -> OrderedAggregateOperator.create(context, aggregate);
            case Operator.Index index -> new IndexOperator(context, index);
            case Operator.Join join -> createJoin(plan, context, join);
            case Operator.TopK topK -> TopKOperator.create(context, topK);
            case Operator.Window window -> WindowOperator.create(context, window);
            case Operator.TemporalFilter filter ->
                new TemporalFilterOperator(context, filter, isDerivedFromKeylessRows(plan, node));
            case Operator.Sink sink -> new SinkOperator(context, sink, deltaCodec, tables != null);
        };
    }

    /** Returns whether {@code node} maps the changes of keyless tables row by row. */
    private boolean isDerivedFromKeylessRows(PhysicalPlan plan, PhysicalNode node) {
        return switch (node.operator()) {
            case Operator.Scan scan -> tables != null && tables.getTable(scan.tableId()) instanceof KeylessTable;
            case Operator.Filter _, Operator.Project _, Operator.TemporalFilter _ ->
                isDerivedFromKeylessRows(plan, plan.getInput(node, 0));
            case Operator.Combine combine ->
                !combine.hashed()
                        && combine.measures().isEmpty()
                        && isDerivedFromKeylessRows(plan, plan.getInput(node, 0));
            default -> false;
        };
    }

    private StreamOperator createJoin(PhysicalPlan plan, OperatorContext context, Operator.Join join) {
        return switch (join.rightAccess()) {
            case MULTIMAP ->
                join.kind() == JoinKind.AS_OF ? new AsOfJoin(context, join) : new MultimapJoin(context, join);
            case UNIQUE -> new LookupJoin(plan, context, join, null, null);
            case TABLE -> new LookupJoin(plan, context, join, null, findScannedRows(plan, context.getInput(1)));
            case EXTENSION -> new LookupJoin(plan, context, join, findScannedRows(plan, context.getInput(0)), null);
        };
    }

    /** Returns the columns of the keyed table that {@code node} scans, directly or through its input. */
    private LookupJoin.StoredRows findScannedRows(PhysicalPlan plan, PhysicalNode node) {
        if (!(node.operator() instanceof Operator.Scan scan)) {
            return findScannedRows(plan, plan.getInput(node, 0));
        }
        KeyedTable table = (KeyedTable) requireNonNull(tables).getTable(scan.tableId());
        return new LookupJoin.StoredRows(
                table.getRows(),
                scan.columns().stream().mapToInt(table::getStoredColumn).toArray());
    }
}
