package dev.lockstep.plan.physical;

import dev.lockstep.core.DataType;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * One operator of a {@link PhysicalPlan} and the stream that it emits.
 *
 * @param id unique in the plan
 * @param inputs the ids of the input nodes, each less than {@code id}
 * @param valueTypes the types of the output's value columns; for a sink, of the views' columns
 * @param measureTypes for each measure column of the output, the type of its finished sum
 * @param distribution the distribution of the output
 * @param stage the stage in which the output is complete: 1 for a source, one more than its input's for an exchange, and
 *     otherwise the latest of the inputs' stages
 * @param fingerprint a hash of the operator and of its inputs' fingerprints, as 32 hexadecimal digits. It is unique in
 *     a plan, and nodes of two plans with the same fingerprint have the same state at every timestamp.
 */
public record PhysicalNode(
        int id,
        Operator operator,
        List<Integer> inputs,
        List<DataType> valueTypes,
        List<DataType> measureTypes,
        Distribution distribution,
        int stage,
        String fingerprint) {
    /** The stage of the sources. Stage 0 decodes the transactions and routes their changes to the tables. */
    public static final int SOURCE_STAGE = 1;

    /** Returns this node with its own and its inputs' ids replaced. */
    PhysicalNode mapIds(IntUnaryOperator mapper) {
        List<Integer> newInputs = inputs.stream().map(mapper::applyAsInt).toList();
        return new PhysicalNode(
                mapper.applyAsInt(id), operator, newInputs, valueTypes, measureTypes, distribution, stage, fingerprint);
    }
}
