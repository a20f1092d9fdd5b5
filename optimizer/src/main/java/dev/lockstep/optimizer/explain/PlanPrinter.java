package dev.lockstep.optimizer.explain;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Renders a physical plan for EXPLAIN, one operator per line with inputs first:
 *
 * <pre>
 * #7 stage 2: Aggregate #6 by (branch_id) [shared by 3 views] [state 1.5 MiB]
 * </pre>
 */
public final class PlanPrinter {
    private final PhysicalPlan plan;
    private final OperatorFormatter formatter;
    private final Map<String, Long> stateBytes;

    /** For each node, the ids of the views that depend on it. */
    private final List<BitSet> dependentViews;

    private PlanPrinter(PhysicalPlan plan, Catalog catalog, Map<String, Long> stateBytes) {
        this.plan = plan;
        this.formatter = new OperatorFormatter(plan, catalog);
        this.stateBytes = stateBytes;
        this.dependentViews = findDependentViews(plan);
    }

    /** Prints all operators. {@code stateBytes} holds the known state sizes by fingerprint, and may be empty. */
    public static List<String> printDataflow(PhysicalPlan plan, Catalog catalog, Map<String, Long> stateBytes) {
        return new PlanPrinter(plan, catalog, stateBytes).printNodes(_ -> true);
    }

    /** Prints the operators on which one view depends. */
    public static List<String> printView(PhysicalPlan plan, Catalog catalog, int viewId, Map<String, Long> stateBytes) {
        return new PlanPrinter(plan, catalog, stateBytes).printNodes(views -> views.get(viewId));
    }

    private List<String> printNodes(Predicate<BitSet> isSelected) {
        return plan.nodes().stream()
                .filter(node -> isSelected.test(dependentViews.get(node.id())))
                .map(this::printNode)
                .toList();
    }

    private String printNode(PhysicalNode node) {
        int viewCount = dependentViews.get(node.id()).cardinality();
        Long sizeBytes = stateBytes.get(node.fingerprint());
        return formatter.formatNode(node)
                + (viewCount > 1 ? " [shared by " + viewCount + " views]" : "")
                + (sizeBytes != null
                        ? String.format(Locale.ROOT, " [state %.1f MiB]", sizeBytes / (double) (1 << 20))
                        : "");
    }

    private static List<BitSet> findDependentViews(PhysicalPlan plan) {
        List<BitSet> views =
                Stream.generate(BitSet::new).limit(plan.nodes().size()).toList();
        for (PhysicalNode node : plan.nodes().reversed()) {
            if (node.operator() instanceof Operator.Sink sink) {
                sink.routes().forEach(route -> views.get(node.id()).set(route.viewId()));
            }
            node.inputs().forEach(input -> views.get(input).or(views.get(node.id())));
        }
        return views;
    }
}
