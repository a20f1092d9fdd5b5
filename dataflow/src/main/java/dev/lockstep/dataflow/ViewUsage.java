package dev.lockstep.dataflow;

import dev.lockstep.dataflow.graph.ViewErrors;
import dev.lockstep.dataflow.runtime.StreamOperator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What one view costs.
 *
 * @param cpuNanos the time in its operators since the workers created them; a shared operator's is divided among its consumers
 * @param ownStateBytes the native memory that no other view shares; views that differ only in constants divide theirs
 */
public record ViewUsage(long cpuNanos, long ownStateBytes) {
    public static final ViewUsage NONE = new ViewUsage(0, 0);

    public ViewUsage addUsage(ViewUsage other) {
        return new ViewUsage(cpuNanos + other.cpuNanos, ownStateBytes + other.ownStateBytes);
    }

    public static Map<Integer, ViewUsage> sumShards(List<Map<Integer, ViewUsage>> shards) {
        Map<Integer, ViewUsage> sums = new TreeMap<>();
        shards.forEach(shard -> shard.forEach((viewId, usage) -> sums.merge(viewId, usage, ViewUsage::addUsage)));
        return sums;
    }

    /** Returns the usage by view id. {@code operators} are in topological order. */
    static Map<Integer, ViewUsage> collectUsage(List<StreamOperator> operators) {
        Map<StreamOperator, Long> ownBytesBySink = sumOwnStateBytes(operators);
        Map<StreamOperator, Long> inputNanos = new HashMap<>();
        Map<Integer, ViewUsage> usageByView = new TreeMap<>();
        for (StreamOperator operator : operators) {
            long nanos =
                    inputNanos.getOrDefault(operator, 0L) + operator.getUsage().getTotalNanos();
            List<StreamOperator.Edge> consumers = operator.getConsumers();
            consumers.forEach(edge -> inputNanos.merge(edge.operator(), nanos / consumers.size(), Long::sum));
            List<Integer> viewIds = ViewErrors.listViewIds(operator.getContext().getNode());
            for (int viewId : viewIds) {
                usageByView.merge(
                        viewId,
                        new ViewUsage(
                                nanos / viewIds.size(), ownBytesBySink.getOrDefault(operator, 0L) / viewIds.size()),
                        ViewUsage::addUsage);
            }
        }
        return usageByView;
    }

    private static Map<StreamOperator, Long> sumOwnStateBytes(List<StreamOperator> operators) {
        Map<StreamOperator, Optional<StreamOperator>> onlySinks = new HashMap<>();
        Map<StreamOperator, Long> bytesBySink = new HashMap<>();
        for (StreamOperator operator : operators.reversed()) {
            Optional<StreamOperator> onlySink = operator.getConsumers().stream()
                    .map(edge -> onlySinks.getOrDefault(edge.operator(), Optional.empty()))
                    .reduce((first, second) -> first.equals(second) ? first : Optional.empty())
                    .orElse(Optional.of(operator));
            onlySinks.put(operator, onlySink);
            onlySink.ifPresent(
                    sink -> bytesBySink.merge(sink, operator.getContext().getSizeBytes(), Long::sum));
        }
        return bytesBySink;
    }
}
