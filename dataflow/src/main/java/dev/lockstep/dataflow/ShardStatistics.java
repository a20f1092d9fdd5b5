package dev.lockstep.dataflow;

import dev.lockstep.dataflow.control.PreparationStatus;
import dev.lockstep.dataflow.graph.Graph;
import dev.lockstep.dataflow.graph.PlanManager;
import dev.lockstep.dataflow.graph.ViewErrors;
import dev.lockstep.dataflow.index.IndexStatistics;
import dev.lockstep.dataflow.index.ShardIndexes;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sizes of one shard's state.
 *
 * @param sizeBytes all native memory of tables, plus the pooled values
 * @param relationSizeBytes by table or view id; a view's size includes the operators that it shares with other views
 * @param operators the operators of the active plan and of a running backfill
 * @param timestamp the last that the shard has completed
 * @param tables by table id
 * @param indexes by index id
 */
public record ShardStatistics(
        long sizeBytes,
        Map<Integer, Long> relationSizeBytes,
        List<OperatorStatistics> operators,
        Map<Integer, ViewUsage> usageByView,
        long timestamp,
        long catalogVersion,
        Map<Integer, TableStatistics> tables,
        Map<Integer, IndexStatistics> indexes,
        PreparationStatus preparation) {
    /**
     * @param changeTimestamp a timestamp after which the rows have not changed
     * @param lockTimestamp a timestamp after which no transaction has locked any
     * @param nullTimestamps by column, a timestamp after which no row with NULL in it has changed
     * @param hasChunkRuns whether the rows are read from runs, which may be in cold storage
     */
    public record TableStatistics(
            long rowCount, long changeTimestamp, long lockTimestamp, List<Long> nullTimestamps, boolean hasChunkRuns) {}

    /**
     * The state of one operator.
     *
     * @param stateName the fingerprint of the plan node, after a prefix if the operator is a backfill's duplicate
     * @param inputRowCount the rows received since this process created the operator
     * @param selfNanos the time spent in the operator on a worker, or since {@link Shard#enableProfiling}
     */
    public record OperatorStatistics(
            String stateName, long rowCount, long sizeBytes, long inputRowCount, long selfNanos) {
        static OperatorStatistics collect(StreamOperator operator) {
            return new OperatorStatistics(
                    operator.getContext().getStateName(),
                    operator.getContext().getRowCount(),
                    operator.getContext().getSizeBytes(),
                    operator.getInputRowCount(),
                    operator.getUsage().getTotalNanos());
        }
    }

    static ShardStatistics collect(
            StateStore store, BaseTables tables, PlanManager plans, ShardControl control, ShardIndexes indexes) {
        Map<Integer, Long> relationSizes = new TreeMap<>();
        Map<Integer, TableStatistics> tableStatistics = new TreeMap<>();
        for (CatalogTable table : plans.getLatestCatalog().getTables()) {
            relationSizes.put(table.id(), tables.getTable(table.id()).getSizeBytes());
            tableStatistics.put(
                    table.id(),
                    new TableStatistics(
                            tables.getTable(table.id()).getRowCount(),
                            control.getChangeTimestamp(table.id()),
                            control.getLockHistory().getLockTimestamp(table.id()),
                            tables.getTable(table.id()).listNullTimestamps(),
                            tables.getTable(table.id()) instanceof KeylessTable keyless
                                    && keyless.getLog().isOffloaded()));
        }
        List<OperatorStatistics> operators = new ArrayList<>();
        for (Graph graph : plans.getGraphs()) {
            for (StreamOperator operator : graph.getOperators().values()) {
                OperatorStatistics statistics = OperatorStatistics.collect(operator);
                operators.add(statistics);
                ViewErrors.findDependentViews(operator, SinkOperator::isPublishing)
                        .forEach(viewId -> relationSizes.merge(viewId, statistics.sizeBytes(), Long::sum));
            }
        }
        return new ShardStatistics(
                store.getSizeBytes() + store.getPool().getSizeBytes(),
                relationSizes,
                operators,
                control.collectViewUsage(),
                store.getTimestamp(),
                plans.getLatestCatalog().getVersion(),
                tableStatistics,
                indexes.collectStatistics(),
                plans.getPreparationStatus());
    }
}
