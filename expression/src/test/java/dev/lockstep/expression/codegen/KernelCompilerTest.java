package dev.lockstep.expression.codegen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.text.TextInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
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
        KernelCompiler.compile(IS_LARGE, List.of(QUOTIENT), pool, Assertions::fail)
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
        try (Kernel kernel = KernelCompiler.compile(
                Expressions.TRUE, List.of(new Literal(text, DataType.TEXT)), pool, Assertions::fail)) {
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

    /** Each operand of the inner OR is in a block of its own, and so repeats the code of the shared CASE. */
    @Test
    void evaluatesFewDistinctNodesThatRepeatBeyondOneMethod() {
        Expression total = COLUMN;
        for (int index = 0; index < 10; index++) {
            total = Calls.bind(ScalarFunction.ADD, total, COLUMN);
        }
        List<When> branches = new ArrayList<>();
        for (int value = 1; value <= 10; value++) {
            branches.add(new When(Calls.bind(ScalarFunction.EQUAL, COLUMN, createInteger(value)), total));
        }
        Expression conditional = Calls.bindCase(branches, createInteger(0));
        List<Expression> operands = new ArrayList<>(List.of(Expressions.isNull(COLUMN)));
        for (int value = 1; value <= 20; value++) {
            operands.add(Calls.bind(ScalarFunction.EQUAL, conditional, createInteger(22 * value)));
        }
        assertThat(projectRows(Expressions.or(operands), 1, 2, 10, 11)).containsExactly(0, 1, 1, 0);
    }

    /** The declarations of the columns take this method beyond 64 KB. */
    @Test
    void interpretsWhatTheCompilerRefuses() {
        List<Expression> columns = Collections.nCopies(4_000, COLUMN);
        Batch wide = new Batch(columns.size());
        List<Throwable> failures = new ArrayList<>();
        KernelCompiler.compile(Expressions.TRUE, columns, pool, failures::add).apply(createBatch(7), wide, errors);
        assertThat(failures).hasSize(1);
        assertThat(wide.copyRow(0)).containsOnly(7);
    }

    /** No known value makes a function throw a JDK exception, so a word that is no date stands in for one. */
    @Test
    void yieldsAnInternalErrorForAnUnexpectedException() {
        Expression cast = new Expression.Cast(new ColumnReference(0, DataType.DATE), DataType.TEXT);
        assertThat(projectRows(cast, 1L << 60)).containsExactly(Words.fromError(ErrorCode.INTERNAL_ERROR));
    }

    @Test
    void propagatesAnAbortFromWithinACall() {
        Expression repeated = Calls.bind(ScalarFunction.REPEAT, new Literal("a", DataType.TEXT), COLUMN);
        WorkBudget budget = new WorkBudget(() -> {
            throw new AbortedException(new LockstepException(ErrorCode.QUERY_CANCELED, "canceled"));
        });
        for (Kernel kernel : List.of(
                KernelCompiler.interpret(Expressions.TRUE, List.of(repeated), pool),
                KernelCompiler.compile(Expressions.TRUE, List.of(repeated), pool))) {
            assertThatThrownBy(() -> budget.run(() -> kernel.apply(createBatch(1_000_000), output, errors)))
                    .isInstanceOf(AbortedException.class);
        }
    }

    /** Returns the generated kernel's results after checking that the interpreted kernel agrees. */
    private long[] projectRows(Expression projection, long... words) {
        Batch interpreted = new Batch(1, words.length);
        Batch generated = new Batch(1, words.length);
        KernelCompiler.interpret(Expressions.TRUE, List.of(projection), pool)
                .apply(createBatch(words), interpreted, errors);
        KernelCompiler.compile(Expressions.TRUE, List.of(projection), pool, Assertions::fail)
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
