package dev.lockstep.expression.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.text.TextInput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelCompilerTest {
    private static final long DIVISION_BY_ZERO = Words.fromError(ErrorCode.DIVISION_BY_ZERO);
    private static final Expression COLUMN = new ColumnReference(0, DataType.INTEGER);
    private static final Expression QUOTIENT = Calls.bind(ScalarFunction.DIVIDE, createInteger(10), COLUMN);
    private static final Expression IS_NONZERO = Calls.bind(ScalarFunction.NOT_EQUAL, COLUMN, createInteger(0));
    private static final Expression IS_LARGE = Calls.bind(ScalarFunction.GREATER, QUOTIENT, createInteger(2));

    private final ValuePool pool = new ValuePool();
    private final Batch output = new Batch(1);
    private final Batch errors = new Batch(1);

    @Test
    void caseGuardsDivision() {
        Expression guarded = Calls.bindCase(List.of(new When(IS_NONZERO, QUOTIENT)), createInteger(-1));
        assertThat(projectRows(guarded, 0, 5, Words.NULL)).containsExactly(-1, 2, -1);
    }

    @Test
    void errorInCaseConditionIsTheResult() {
        Expression conditional = Calls.bindCase(List.of(new When(IS_LARGE, COLUMN)), QUOTIENT);
        assertThat(projectRows(conditional, 0, 1, 5)).containsExactly(DIVISION_BY_ZERO, 1, 2);
    }

    @Test
    void connectivesDiscardErrorsInEitherOrder() {
        assertThat(projectRows(Expressions.and(IS_LARGE, IS_NONZERO), 0, 1, Words.NULL))
                .containsExactly(0, 1, Words.NULL);
        assertThat(projectRows(Expressions.or(IS_LARGE, Expressions.not(IS_NONZERO)), 0, 5))
                .containsExactly(1, 0);
        assertThat(projectRows(Expressions.or(IS_NONZERO, IS_LARGE), 0)).containsExactly(DIVISION_BY_ZERO);
    }

    @Test
    void predicateErrorKeepsItsWeight() {
        KernelCompiler.compile(IS_LARGE, List.of(QUOTIENT), pool)
                .apply(createBatch(0, 2, 5, Words.NULL), output, errors);
        assertThat(Arrays.copyOf(output.getColumn(0), output.getRowCount())).containsExactly(5);
        assertThat(errors.copyRow(0)).containsExactly(DIVISION_BY_ZERO);
        assertThat(errors.getWeight(0)).isEqualTo(-2);
    }

    /** The planner takes this call to be infallible. */
    @Test
    void yieldsTheErrorOfAnyCall() {
        Expression normalized = Calls.normalizeKey(new ColumnReference(0, DataType.INTERVAL));
        long word = new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE).toWord(pool);
        assertThat(Words.isError(projectRows(normalized, word)[0])).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"400, 0, 1e309", "400, 400, 1e-400"})
    void yieldsTheErrorOfANumericBeyondTheRangeOfDouble(int precision, int scale, String text) {
        DataType type = DataType.numeric(precision, scale);
        Expression cast = new Expression.Cast(new ColumnReference(0, type), DataType.DOUBLE);
        assertThat(projectRows(cast, TextInput.parse(text, type, pool)))
                .containsExactly(Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE));
        assertThat(Expressions.isFallible(cast)).isTrue();
    }

    @Test
    void constantSurvivesSweepUntilClose() {
        String text = "a \"quoted\" constant\\";
        try (Kernel kernel =
                KernelCompiler.compile(Expressions.TRUE, List.of(new Literal(text, DataType.TEXT)), pool)) {
            pool.sweep();
            kernel.apply(createBatch(1), output, errors);
            assertThat(TextWords.toString(output.getWord(0, 0), pool)).isEqualTo(text);
        }
        pool.sweep();
        assertThat(pool.getValueCount()).isZero();
    }

    @Test
    void evaluatesListTooLongForOneMethod() {
        Expression isMember = Expressions.or(IntStream.range(0, 5_000)
                .mapToObj(value -> Calls.bind(ScalarFunction.EQUAL, COLUMN, createInteger(2 * value)))
                .toList());
        assertThat(projectRows(isMember, 9_998, 9_999)).containsExactly(1, 0);
    }

    /** Returns the generated kernel's results after checking that the interpreted kernel agrees. */
    private long[] projectRows(Expression projection, long... words) {
        Batch interpreted = new Batch(1, words.length);
        Batch generated = new Batch(1, words.length);
        KernelCompiler.interpret(Expressions.TRUE, List.of(projection), pool)
                .apply(createBatch(words), interpreted, errors);
        KernelCompiler.compile(Expressions.TRUE, List.of(projection), pool)
                .apply(createBatch(words), generated, errors);
        assertThat(generated.getColumn(0)).isEqualTo(interpreted.getColumn(0));
        return generated.getColumn(0);
    }

    private static Batch createBatch(long... words) {
        Batch batch = new Batch(1);
        Arrays.stream(words).forEach(word -> batch.appendRow(new long[] {word}, -2));
        return batch;
    }

    private static Expression createInteger(int value) {
        return new Literal(value, DataType.INTEGER);
    }
}
