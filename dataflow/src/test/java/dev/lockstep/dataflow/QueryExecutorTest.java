package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanParts.call;
import static dev.lockstep.dataflow.PlanParts.literal;
import static dev.lockstep.dataflow.PlanParts.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class QueryExecutorTest {
    @Test
    void globalAggregateHasOneRowWithOrWithoutInput() {
        assertThat(countRows(Expressions.TRUE, 0)).isZero();
        assertThat(countRows(call(">=", number(0), literal(500)), 3_000)).isEqualTo(2_500);
    }

    @Test
    void throwsTheRuntimeErrorOfAnyRow() {
        assertThatThrownBy(() -> countRows(call(">", call("/", literal(1), number(0)), literal(0)), 3_000))
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO));
    }

    /** Counts the numbers below {@code limit} that satisfy {@code predicate}. */
    private static long countRows(Expression predicate, int limit) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode node = builder.addSource(new Operator.Input(0), List.of(DataType.BIGINT));
        node = builder.add(new Operator.Filter(predicate, false), node);
        node = builder.add(new Operator.Combine(List.of(), List.of(), false), node);
        builder.add(
                PlanParts.createSink(0, List.of(number(0)), List.of(), false),
                builder.add(new Operator.Aggregate(), node));
        Batch numbers = new Batch(1);
        LongStream.range(0, limit).forEach(value -> numbers.appendRow(new long[] {value}, 1));
        try (QueryExecutor executor = new QueryExecutor(builder.build(), 1, new ValuePool(), ResourceLimits.DEFAULT)) {
            executor.addInput(0, numbers);
            Batch result = executor.finish();
            assertThat(Arrays.copyOf(result.getWeights(), result.getRowCount())).containsExactly(1);
            return result.getWord(0, 0);
        }
    }
}
