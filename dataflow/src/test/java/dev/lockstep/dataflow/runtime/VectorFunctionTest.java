package dev.lockstep.dataflow.runtime;

import static dev.lockstep.expression.binding.Calls.bind;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VectorFunctionTest {
    private static final DataType TYPE = DataType.numericWithScale(0);

    private final ValuePool pool = new ValuePool();
    private final Scratch scratch = new Scratch();

    static Stream<Expression> listPredicates() {
        Expression left = new ColumnReference(0, TYPE);
        Expression right = new ColumnReference(1, TYPE);
        Expression isLess = bind(ScalarFunction.LESS, left, right);
        Expression isNull = bind(ScalarFunction.IS_NULL, right);
        return Stream.concat(
                Stream.of(
                                ScalarFunction.EQUAL,
                                ScalarFunction.NOT_EQUAL,
                                ScalarFunction.LESS,
                                ScalarFunction.LESS_OR_EQUAL,
                                ScalarFunction.GREATER,
                                ScalarFunction.GREATER_OR_EQUAL,
                                ScalarFunction.IS_NOT_DISTINCT_FROM)
                        .map(function -> bind(function, left, right)),
                Stream.of(
                        isNull,
                        bind(ScalarFunction.GREATER, bind(ScalarFunction.ABS, left), right),
                        new Expression.Or(List.of(isLess, isNull)),
                        Expressions.rejectNullConjuncts(Expressions.and(List.of(isLess, Expressions.not(isNull))))));
    }

    @ParameterizedTest
    @MethodSource("listPredicates")
    void agreesWithTheInterpreterOrGivesUpOnASpecialWord(Expression predicate) {
        long[] words = {
            Words.MIN_INLINE,
            -1,
            0,
            1,
            Long.MAX_VALUE,
            Words.NULL,
            Words.fromError(ErrorCode.DIVISION_BY_ZERO),
            IntegerWords.fromLong(Long.MIN_VALUE, pool)
        };
        VectorFunction function = requireNonNull(VectorFunction.tryCreate(predicate, pool));
        Evaluator interpreter = Evaluator.create(predicate, pool);
        for (long left : words) {
            for (long right : words) {
                long[] results =
                        function.tryEvaluate(new Batch(new long[][] {{left}, {right}}, new long[] {1}, 1), scratch);
                if (results == null) {
                    assertThat(Math.min(left, right)).isLessThan(Words.MIN_INLINE);
                } else {
                    assertThat(results[0])
                            .as("left=%d, right=%d", left, right)
                            .isEqualTo(interpreter.evaluate(new long[] {left, right}));
                }
            }
        }
    }
}
