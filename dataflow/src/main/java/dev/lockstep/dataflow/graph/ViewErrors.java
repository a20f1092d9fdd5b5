package dev.lockstep.dataflow.graph;

import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ErrorCounts;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Attributes operators' errors to the views that depend on them. */
public final class ViewErrors {
    private ViewErrors() {}

    /** Returns this shard's error counts. A view in {@code failedViews} has that error and no other. */
    public static List<ViewError> listErrors(Graph graph, ErrorCounts counts, Map<Integer, FailureCause> failedViews) {
        List<ViewError> errors = new ArrayList<>(listErrors(graph, counts));
        errors.removeIf(error -> failedViews.containsKey(error.viewId()));
        failedViews.forEach((viewId, cause) -> errors.add(new ViewError(
                viewId, cause.isOutdated() ? ErrorCode.UNAVAILABLE : ErrorCode.LIMIT_EXCEEDED, 1, cause)));
        return ViewError.combine(errors);
    }

    /** Returns this shard's counts of the rows that cause errors. */
    public static List<ViewError> listErrors(Graph graph, ErrorCounts counts) {
        return listErrors(graph.getOperators().values(), counts, SinkOperator::isPublishing);
    }

    /** Returns this shard's counts of the rows that cause errors in {@code operators}, for the sinks that satisfy {@code sinkFilter}. */
    static List<ViewError> listErrors(
            Collection<StreamOperator> operators, ErrorCounts counts, Predicate<SinkOperator> sinkFilter) {
        List<ErrorCounts.Entry> entries = counts.listEntries();
        if (entries.isEmpty()) {
            return List.of();
        }
        Map<Long, List<ErrorCounts.Entry>> entriesByOwner =
                entries.stream().collect(Collectors.groupingBy(ErrorCounts.Entry::owner));
        List<ViewError> errors = new ArrayList<>();
        for (StreamOperator operator : operators) {
            if (!operator.hasFailed()) {
                for (ErrorCounts.Entry entry :
                        entriesByOwner.getOrDefault(operator.getContext().getOwner(), List.of())) {
                    Set<Integer> viewIds = entry.viewId() == ErrorCounts.ALL_VIEWS
                            ? findDependentViews(operator, sink -> sinkFilter.test(sink) && !sink.hasFailed())
                            : Set.of(entry.viewId());
                    viewIds.forEach(viewId -> errors.add(new ViewError(viewId, entry.code(), entry.count())));
                }
            }
        }
        return ViewError.combine(errors);
    }

    /** Returns the views that {@code node} publishes, which are none unless it is a sink. */
    public static List<Integer> listViewIds(PhysicalNode node) {
        return node.operator() instanceof Operator.Sink sink
                ? Lists.transform(sink.routes(), Operator.Route::viewId)
                : List.of();
    }

    /** Returns {@code operators} and all that depend on them. */
    static Iterable<StreamOperator> listDependents(List<StreamOperator> operators) {
        Traverser<StreamOperator> traverser =
                Traverser.forGraph(node -> Lists.transform(node.getConsumers(), StreamOperator.Edge::operator));
        return traverser.breadthFirst(operators);
    }

    /** Returns the ids of the views that depend on an operator, among the sinks that satisfy {@code sinkFilter}. */
    public static Set<Integer> findDependentViews(StreamOperator operator, Predicate<SinkOperator> sinkFilter) {
        Set<Integer> viewIds = new TreeSet<>();
        for (StreamOperator dependent : listDependents(List.of(operator))) {
            if (dependent instanceof SinkOperator sink && sinkFilter.test(sink)) {
                viewIds.addAll(sink.getViewIds());
            }
        }
        return viewIds;
    }
}
