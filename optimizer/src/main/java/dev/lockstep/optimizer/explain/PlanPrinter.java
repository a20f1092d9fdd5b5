package dev.lockstep.optimizer.explain;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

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
    private final Map<String, String> suffixes;

    /** By node id, the sinks that depend on the node. */
    private final SetMultimap<Integer, Integer> sinkIds = HashMultimap.create();

    private PlanPrinter(
            PhysicalPlan plan, Catalog catalog, Map<String, Long> stateBytes, Map<String, String> suffixes) {
        this.suffixes = suffixes;
        this.plan = plan;
        this.formatter = new OperatorFormatter(plan, catalog);
        this.stateBytes = stateBytes;
        for (PhysicalNode node : plan.nodes().reversed()) {
            if (node.operator() instanceof Operator.Sink) {
                sinkIds.put(node.id(), node.id());
            }
            node.inputs().forEach(input -> sinkIds.putAll(input, sinkIds.get(node.id())));
        }
    }

    /** Prints all operators. {@code stateBytes} holds the known state sizes by fingerprint, and {@code suffixes} further text. */
    public static List<String> printDataflow(
            PhysicalPlan plan, Catalog catalog, Map<String, Long> stateBytes, Map<String, String> suffixes) {
        return new PlanPrinter(plan, catalog, stateBytes, suffixes).printNodes(_ -> true);
    }

    /** Prints the operators on which one view depends. */
    public static List<String> printView(PhysicalPlan plan, Catalog catalog, int viewId, Map<String, Long> stateBytes) {
        return printView(plan, catalog, viewId, stateBytes, Map.of());
    }

    public static List<String> printView(
            PhysicalPlan plan,
            Catalog catalog,
            int viewId,
            Map<String, Long> stateBytes,
            Map<String, String> suffixes) {
        PhysicalNode sink = plan.findSink(viewId);
        return new PlanPrinter(plan, catalog, stateBytes, suffixes)
                .printNodes(ids -> sink != null && ids.contains(sink.id()));
    }

    private List<String> printNodes(Predicate<Set<Integer>> isSelected) {
        return plan.nodes().stream()
                .filter(node -> isSelected.test(sinkIds.get(node.id())))
                .map(this::printNode)
                .toList();
    }

    private String printNode(PhysicalNode node) {
        int viewCount = sinkIds.get(node.id()).stream()
                .mapToInt(id ->
                        ((Operator.Sink) plan.getNode(id).operator()).routes().size())
                .sum();
        Long sizeBytes = stateBytes.get(node.fingerprint());
        return formatter.formatNode(node)
                + (viewCount > 1 ? " [shared by " + viewCount + " views]" : "")
                + (sizeBytes != null
                        ? String.format(Locale.ROOT, " [state %.1f MiB]", sizeBytes / (double) (1 << 20))
                        : "")
                + suffixes.getOrDefault(node.fingerprint(), "");
    }
}
