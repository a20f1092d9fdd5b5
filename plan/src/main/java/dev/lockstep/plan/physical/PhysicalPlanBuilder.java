package dev.lockstep.plan.physical;

import com.google.common.hash.Hashing;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assembles a {@link PhysicalPlan}, deriving each node's types, distribution, stage and fingerprint. Adding an operator
 * twice over the same inputs returns the same node.
 */
public final class PhysicalPlanBuilder {
    private static final int FINGERPRINT_DIGIT_COUNT = 32;

    private final List<PhysicalNode> nodes = new ArrayList<>();
    private final Map<String, PhysicalNode> nodesByFingerprint = new HashMap<>();

    /** Adds a scan of {@code columns} of a base table. */
    public PhysicalNode addScan(TableDefinition table, List<Integer> columns) {
        List<DataType> types =
                columns.stream().map(index -> table.columns().get(index).type()).toList();
        Distribution distribution = table.hasPrimaryKey()
                ? Distribution.hashedOn(table.primaryKey()).project(columns)
                : Distribution.ARBITRARY;
        return addNode(
                new Operator.Scan(table.id(), List.copyOf(columns)),
                List.of(),
                new OutputProperties(types, List.of(), distribution));
    }

    /** Adds an {@link Operator.Input}, an {@link Operator.Constant} or an {@link Operator.WorkingTable}. */
    public PhysicalNode addSource(Operator operator, List<DataType> types) {
        return addNode(operator, List.of(), new OutputProperties(types, List.of(), Distribution.SINGLE));
    }

    /** Adds an operator over nodes that this builder returned. */
    public PhysicalNode add(Operator operator, PhysicalNode... inputs) {
        return add(operator, List.of(inputs));
    }

    /** Adds an operator over nodes that this builder returned, and the index of a join that needs one. */
    public PhysicalNode add(Operator operator, List<PhysicalNode> inputs) {
        if (operator instanceof Operator.Join join
                && join.rightAccess().usesIndex()
                && !(inputs.getLast().operator() instanceof Operator.Index)) {
            return add(join, inputs.getFirst(), add(new Operator.Index(join.rightKeys()), inputs.getLast()));
        }
        return addNode(operator, inputs, OutputProperties.derive(operator, inputs));
    }

    /** Returns the inputs of a node that this builder returned. */
    public List<PhysicalNode> getInputs(PhysicalNode node) {
        return node.inputs().stream().map(nodes::get).toList();
    }

    /** Returns the plan of the nodes that reach a sink, with new ids. */
    public PhysicalPlan build() {
        BitSet live = new BitSet();
        for (PhysicalNode node : nodes.reversed()) {
            if (live.get(node.id()) || node.operator() instanceof Operator.Sink) {
                live.set(node.id());
                node.inputs().forEach(live::set);
            }
        }
        int[] newIds = new int[nodes.size()];
        List<PhysicalNode> liveNodes = new ArrayList<>();
        for (PhysicalNode node : live.stream().mapToObj(nodes::get).toList()) {
            newIds[node.id()] = liveNodes.size();
            liveNodes.add(node.mapIds(id -> newIds[id]));
        }
        return new PhysicalPlan(List.copyOf(liveNodes));
    }

    private PhysicalNode addNode(Operator operator, List<PhysicalNode> inputs, OutputProperties output) {
        return nodesByFingerprint.computeIfAbsent(computeFingerprint(operator, inputs, output), fingerprint -> {
            int inputStage = inputs.stream().mapToInt(PhysicalNode::stage).max().orElse(PhysicalNode.SOURCE_STAGE);
            nodes.add(new PhysicalNode(
                    nodes.size(),
                    operator,
                    inputs.stream().map(PhysicalNode::id).toList(),
                    output.valueTypes(),
                    output.measureTypes(),
                    output.distribution(),
                    operator instanceof Operator.Exchange ? inputStage + 1 : inputStage,
                    fingerprint));
            return nodes.getLast();
        });
    }

    private static String computeFingerprint(Operator operator, List<PhysicalNode> inputs, OutputProperties output) {
        ByteWriter writer =
                OperatorCodec.write(operator, new ByteWriter()).writeList(output.valueTypes(), DataType::writeTo);
        inputs.forEach(input -> writer.writeString(input.fingerprint()));
        return Hashing.sha256()
                .hashBytes(writer.getArray(), 0, writer.getSize())
                .toString()
                .substring(0, FINGERPRINT_DIGIT_COUNT);
    }
}
