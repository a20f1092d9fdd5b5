package dev.lockstep.dataflow.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares searches by {@link BoundsEvaluator} with the evaluation of each row, on values at the limits of their types. */
class SortedIndexTest {
    private static final int ROW_COUNT = 6_000;
    private static final ImmutableMap<DataType, List<String>> VALUES_BY_TYPE = ImmutableMap.of(
            DataType.INTEGER,
            List.of("0", "1", "-1", "7", "46341", "2147483647", "-2147483648"),
            DataType.BIGINT,
            List.of(
                    "0",
                    "-1",
                    "3",
                    "9007199254740993",
                    "9007199254740992",
                    "9223372036854775807",
                    "-9223372036854775808"),
            DataType.numeric(30, 2),
            List.of("0", "0.1", "0.2", "0.3", "-0.05", "1e27", "-1e27"),
            DataType.NUMERIC,
            List.of("0", "1", "1.00", "3", "0.33333333333333333333", "1e-400", "-1e400", "1e200"),
            DataType.DOUBLE,
            List.of("0", "-0", "0.1", "-3", "1e-200", "1e200", "Infinity", "-Infinity", "NaN"),
            DataType.DATE,
            List.of("2024-02-29", "2024-03-01", "5874897-12-31", "infinity", "-infinity"),
            DataType.TIMESTAMP,
            List.of("2024-02-29", "2024-02-29 00:00:00.000001", "294000-01-01", "4000-01-01 BC", "infinity"));

    private final ValuePool pool = new ValuePool();
    private final Random random = new Random(1);
    private long sizeBytes;

    static Set<DataType> listTypes() {
        return VALUES_BY_TYPE.keySet();
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void boundsContainEveryResult(DataType type) {
        List<Long> words = new ArrayList<>(List.of(Words.fromError(ErrorCode.DIVISION_BY_ZERO), Words.NULL));
        VALUES_BY_TYPE.get(type).stream()
                .map(text -> evaluate(new Expression.Cast(new Expression.Literal(text, DataType.TEXT), type)))
                .sorted((left, right) -> WordComparator.forType(type).compare(left, right, pool))
                .forEach(words::add);
        int decidedCount = 0;
        for (int round = 0; round < 2_000; round++) {
            Expression predicate = generatePredicate(type);
            JoinPredicates predicates = new JoinPredicates(predicate, List.of(), 1, true);
            long[] row = {0, words.get(random.nextInt(words.size())), words.get(random.nextInt(words.size()))};
            BoundsEvaluator evaluator = new BoundsEvaluator(predicates, pool);
            evaluator.setProbe(
                    predicates.getProbeOperands().stream()
                            .map(operand -> new long[] {evaluate(operand, row)})
                            .toArray(long[][]::new),
                    0);
            int from = random.nextInt(words.size());
            List<Long> range = words.subList(from, Math.min(words.size(), from + 1 + random.nextInt(3)));
            Bounds bounds = evaluator.evaluatePredicate(0, new long[] {range.getFirst()}, new long[] {range.getLast()});
            decidedCount += bounds.isDecided() ? 1 : 0;
            for (long word : range) {
                row[0] = word;
                long result = evaluate(predicate, row);
                Bounds exact = Bounds.ofBoolean(
                        result == Words.FALSE, result == Words.TRUE, result == Words.NULL, Words.isError(result));
                assertThat(bounds.unite(exact))
                        .as("%s on %s", predicate, Arrays.toString(row))
                        .isEqualTo(bounds);
            }
        }
        assertThat(decidedCount).isGreaterThan(200);
    }

    @Test
    void findsRowsInRangeWhileGrowingAndShrinking() {
        SortedIndex index =
                new SortedIndex(new WordComparator[] {WordComparator.INTEGER}, 0, pool, bytes -> sizeBytes += bytes);
        long[] words = random.longs(ROW_COUNT, 0, ROW_COUNT / 3).toArray();
        BitSet presentRows = new BitSet();
        for (int step = 0; step < 2 * ROW_COUNT - 1; step++) {
            int row = step % ROW_COUNT;
            presentRows.flip(row);
            if (presentRows.get(row)) {
                index.addRow(new long[] {words[row]}, row);
            } else {
                index.removeRow(new long[] {words[row]}, row);
            }
            if (step % 20 == 0) {
                IntArrayList foundRows = new IntArrayList();
                index.searchRows(
                        (lows, highs) -> lows[0] > words[row] || highs[0] < words[row] - 2
                                ? SortedIndex.Action.SKIP
                                : SortedIndex.Action.SPLIT,
                        false,
                        foundRows::add);
                assertThat(foundRows.toIntArray())
                        .containsExactlyInAnyOrder(presentRows.stream()
                                .filter(other -> words[other] <= words[row] && words[other] >= words[row] - 2)
                                .toArray());
            }
        }
        assertThat(sizeBytes).isEqualTo(SortedIndex.estimateSizeBytes(1, 1));
    }

    @Test
    void findsEveryIntervalThatContainsAPoint() {
        List<Expression> columns = IntStream.range(0, 3)
                .<Expression>mapToObj(column -> new Expression.ColumnReference(column, DataType.BIGINT))
                .toList();
        Expression predicate = Expressions.and(List.of(
                Calls.bindOperator("<=", List.of(columns.get(0), columns.get(2))),
                Calls.bindOperator(">=", List.of(columns.get(1), columns.get(2)))));
        BoundsEvaluator search = new BoundsEvaluator(new JoinPredicates(predicate, List.of(), 2, true), pool);
        SortedIndex index = new SortedIndex(
                new WordComparator[] {WordComparator.INTEGER, WordComparator.INTEGER}, 0, pool, _ -> {});
        long[][] intervals = random.longs(ROW_COUNT, 0, ROW_COUNT)
                .mapToObj(start -> new long[] {start, start % 97 == 0 ? Words.NULL : start + start % 7 * (start % 31)})
                .toArray(long[][]::new);
        BitSet presentRows = new BitSet();
        for (int step = 0; step < 4 * ROW_COUNT; step++) {
            int row = random.nextInt(ROW_COUNT);
            presentRows.flip(row);
            if (presentRows.get(row)) {
                index.addRow(intervals[row], row);
            } else {
                index.removeRow(intervals[row], row);
            }
            if (step % 20 == 0) {
                long point = intervals[row][0];
                BitSet skippedRows = (BitSet) presentRows.clone();
                search.setProbe(new long[][] {{point}}, 0);
                index.searchRows(search, false, skippedRows::clear);
                assertThat(skippedRows.stream()
                                .filter(other -> intervals[other][0] <= point && intervals[other][1] >= point))
                        .isEmpty();
                assertThat(presentRows.cardinality() - skippedRows.cardinality())
                        .isLessThan(ROW_COUNT / 20);
            }
        }
    }

    /** Column 0 is stored, and columns 1 and 2 are those of the probe. */
    private Expression generatePredicate(DataType type) {
        List<Expression> columns = IntStream.range(0, 3)
                .<Expression>mapToObj(column -> new Expression.ColumnReference(column, type))
                .toList();
        boolean isTemporal = type.equals(DataType.DATE) || type.equals(DataType.TIMESTAMP);
        List<Expression> operands = random.nextBoolean()
                ? columns.subList(0, 2)
                : columns.subList(0, 2).reversed();
        Expression value = Calls.bindOperator(isTemporal ? "-" : choose("+", "-", "*", "/"), operands);
        if (!isTemporal && random.nextBoolean()) {
            value = random.nextBoolean()
                    ? Calls.bindFunction(choose("abs", "round", "floor"), List.of(value))
                    : new Expression.Cast(value, choose(DataType.INTEGER, DataType.numeric(4, 1), DataType.DOUBLE));
        }
        Expression limit = isTemporal ? Calls.bindOperator("-", columns.subList(1, 3)) : columns.get(2);
        return Calls.bindOperator(
                choose("<", "<=", "=", "<>"), random.nextInt(5) == 0 ? operands : List.of(value, limit));
    }

    private long evaluate(Expression expression, long... row) {
        return Evaluator.create(expression, pool).evaluate(row);
    }

    @SafeVarargs
    private <T> T choose(T... options) {
        return options[random.nextInt(options.length)];
    }
}
