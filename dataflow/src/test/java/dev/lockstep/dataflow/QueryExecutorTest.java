package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.SortKey;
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
        assertFails(
                ErrorCode.DIVISION_BY_ZERO,
                () -> countRows(call(">", call("/", literal(1), number(0)), literal(0)), 3_000));
    }

    @Test
    void extremaAndTopRowsStreamWithinASmallBudget() {

        AggregateCall maximum = AggregateCall.of(AggregateFunction.MAX, number(0), DataType.BIGINT);
        assertThat(runQuery(500_000, new Operator.OrderedAggregate(0, List.of(maximum))))
                .containsExactly(499_999L);
        assertThat(runQuery(
                        500_000,
                        new Operator.TopK(List.of(), List.of(new SortKey(number(0), true, false)), 1, 2, false)))
                .containsExactlyInAnyOrder(499_998L, 499_997L);
    }

    private static void assertFails(ErrorCode code, Runnable query) {
        assertThatThrownBy(query::run)
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    /** Counts the numbers below {@code limit} that satisfy {@code predicate}. */
    private static long countRows(Expression predicate, int limit) {
        return Iterables.getOnlyElement(runQuery(
                limit,
                new Operator.Filter(predicate, false),
                new Operator.Combine(List.of(), List.of(), false),
                new Operator.Aggregate()));
    }

    /** Passes the numbers below {@code limit} through the operators, and returns the first column of the result. */
    private static List<Long> runQuery(int limit, Operator... operators) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode node = builder.addSource(new Operator.Input(0), List.of(DataType.BIGINT));
        for (Operator operator : operators) {
            node = builder.add(operator, node);
        }
        builder.add(PlanFixtures.createSink(0, List.of(number(0)), List.of(), false), node);
        Batch numbers = new Batch(1);
        LongStream.range(0, limit).forEach(value -> numbers.appendRow(new long[] {value}, 1));
        try (QueryExecutor executor = new QueryExecutor(builder.build(), 1, new ValuePool())) {
            executor.addInput(0, numbers);
            Batch result = executor.finish();
            assertThat(executor.getHeapBytes()).isLessThanOrEqualTo(1 << 20);
            assertThat(executor.getNativeBytes()).isLessThanOrEqualTo(1 << 20);
            assertThat(Arrays.stream(result.getWeights(), 0, result.getRowCount()))
                    .allMatch(weight -> weight == 1);
            return Longs.asList(Arrays.copyOf(result.getColumn(0), result.getRowCount()));
        }
    }
}
