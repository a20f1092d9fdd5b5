package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The part of {@link ReferenceEvaluator} that sorts: top-k, ordered aggregates and windows, by their definitions. */
record ReferenceOrdering(ReferenceEvaluator evaluator, ValuePool pool, List<DataType> columnTypes) {
    Stream<long[]> selectTopRows(Operator.TopK topK, List<long[]> input, Set<ErrorCode> errors) {
        Set<ErrorCode> raised = topK.keepErrors() ? new HashSet<>() : errors;
        Map<Boolean, List<long[]>> rows =
                input.stream().collect(Collectors.partitioningBy(row -> hasValidKeys(topK.ordering(), row, raised)));
        Stream<long[]> selected =
                ReferenceEvaluator.groupRows(requireNonNull(rows.get(true)).stream(), topK.partitionColumns()).stream()
                        .flatMap(partition -> sortRows(partition, topK.ordering()).stream()
                                .skip(topK.offset())
                                .limit(topK.limit()));
        return topK.keepErrors() ? Stream.concat(selected, requireNonNull(rows.get(false)).stream()) : selected;
    }

    Stream<long[]> aggregateRows(Operator.OrderedAggregate aggregate, Stream<long[]> input) {
        List<Integer> keys = IntStream.range(0, aggregate.keyCount()).boxed().toList();
        return ReferenceEvaluator.groupRows(input, keys).stream().map(group -> {
            LongStream results = aggregate.calls().stream().mapToLong(call -> {
                List<SortKey> ordering = new ArrayList<>(call.ordering());
                ordering.add(new SortKey(call.arguments().getFirst(), false, false));
                Set<ErrorCode> errors = new TreeSet<>();
                group.forEach(row -> hasValidKeys(ordering, row, errors));
                return errors.isEmpty()
                        ? foldRows(
                                WindowFunction.valueOf(call.function().name()),
                                call.arguments(),
                                sortRows(group, ordering))
                        : Words.fromError(errors.iterator().next());
            });
            return Longs.concat(Arrays.copyOf(group.getFirst(), keys.size()), results.toArray());
        });
    }

    Stream<long[]> computeWindow(Operator.Window window, Stream<long[]> input, Set<ErrorCode> errors) {
        Stream<long[]> valid = input.filter(row -> hasValidKeys(window.ordering(), row, errors));
        return ReferenceEvaluator.groupRows(valid, window.partitionColumns()).stream()
                .flatMap(partition -> {
                    List<long[]> rows = sortRows(partition, window.ordering());
                    int[] peerGroups = new int[rows.size()];
                    for (int index = 1; index < rows.size(); index++) {
                        boolean isPeer =
                                createComparator(window.ordering()).compare(rows.get(index - 1), rows.get(index)) == 0;
                        peerGroups[index] = peerGroups[index - 1] + (isPeer ? 0 : 1);
                    }
                    return IntStream.range(0, rows.size())
                            .mapToObj(index -> Longs.concat(
                                    rows.get(index),
                                    window.calls().stream()
                                            .mapToLong(call ->
                                                    new WindowRow(window, rows, peerGroups, index).evaluate(call, this))
                                            .toArray()));
                });
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record WindowRow(Operator.Window window, List<long[]> rows, int[] peerGroups, int index) {
        long evaluate(WindowCall call, ReferenceOrdering ordering) {
            long[] arguments = ordering.evaluator.evaluateAll(call.arguments(), rows.get(index));
            return switch (call.function()) {
                case ROW_NUMBER -> index + 1L;
                case RANK -> Ints.indexOf(peerGroups, peerGroups[index]) + 1L;
                case DENSE_RANK -> peerGroups[index] + 1L;
                case LAG, LEAD -> {
                    long source = index + (call.function() == WindowFunction.LAG ? -arguments[1] : arguments[1]);
                    yield source < 0 || source >= rows.size()
                            ? arguments[2]
                            : ordering.evaluator.evaluate(call.arguments().getFirst(), rows.get((int) source));
                }
                default ->
                    ordering.foldRows(
                            call.function(),
                            call.arguments(),
                            IntStream.range(0, rows.size())
                                    .filter(other -> compareToBound(
                                                    call.frame(), call.frame().start(), other, ordering)
                                            >= 0)
                                    .filter(other -> compareToBound(
                                                    call.frame(), call.frame().end(), other, ordering)
                                            <= 0)
                                    .mapToObj(rows::get)
                                    .toList());
            };
        }

        private long compareToBound(WindowFrame frame, WindowFrame.Bound bound, int other, ReferenceOrdering ordering) {
            SortKey key = window.ordering().getFirst();
            return switch (bound) {
                case WindowFrame.Unbounded _ -> 0;
                case WindowFrame.Offset(long distance) ->
                    (frame.unit() == WindowFrame.Unit.ROWS ? other - index : peerGroups[other] - peerGroups[index])
                            - distance;
                case WindowFrame.SortValue(Expression value) ->
                    ordering.compareWords(
                            key,
                            ordering.evaluator.evaluate(key.expression(), rows.get(other)),
                            ordering.evaluator.evaluate(value, rows.get(index)));
            };
        }
    }

    private long foldRows(WindowFunction function, List<Expression> arguments, List<long[]> rows) {
        List<Long> all = rows.stream()
                .map(row -> evaluator.evaluate(arguments.getFirst(), row))
                .toList();
        List<Long> values = all.stream().filter(word -> word != Words.NULL).toList();
        if (function == WindowFunction.FIRST_VALUE || function == WindowFunction.NTH_VALUE) {
            long position = arguments.size() == 1 ? 1 : evaluator.evaluate(arguments.getLast(), new long[0]);
            return Iterables.get(all, (int) position - 1, Words.NULL);
        }
        if (function == WindowFunction.LAST_VALUE) {
            return Iterables.getLast(all, Words.NULL);
        }
        if (values.stream().anyMatch(Words::isError)) {
            return Collections.min(values);
        }
        if (values.isEmpty()) {
            return function == WindowFunction.COUNT ? 0 : Words.NULL;
        }
        SortKey ascending = new SortKey(arguments.getFirst(), false, false);
        return switch (function) {
            case MIN -> Collections.min(values, (left, right) -> compareWords(ascending, left, right));
            case MAX -> Collections.max(values, (left, right) -> compareWords(ascending, left, right));
            case SUM -> values.stream().mapToLong(Long::longValue).sum();
            case COUNT -> values.size();
            default ->
                TextWords.fromString(
                        values.stream()
                                .map(word -> TextWords.toString(word, pool))
                                .collect(Collectors.joining(",")),
                        pool);
        };
    }

    private boolean hasValidKeys(List<SortKey> ordering, long[] row, Set<ErrorCode> errors) {
        return ReferenceEvaluator.isValid(
                errors, evaluator.evaluateAll(Lists.transform(ordering, SortKey::expression), row));
    }

    private List<long[]> sortRows(List<long[]> rows, List<SortKey> ordering) {
        List<SortKey> keys = new ArrayList<>(ordering);
        for (int column = 0; column < columnTypes.size(); column++) {
            keys.add(new SortKey(new Expression.ColumnReference(column, columnTypes.get(column)), false, false));
        }
        return rows.stream().sorted(createComparator(keys)).toList();
    }

    private Comparator<long[]> createComparator(List<SortKey> keys) {
        return (left, right) -> keys.stream()
                .mapToInt(key -> compareWords(
                        key, evaluator.evaluate(key.expression(), left), evaluator.evaluate(key.expression(), right)))
                .filter(order -> order != 0)
                .findFirst()
                .orElse(0);
    }

    private int compareWords(SortKey key, long left, long right) {
        if (Words.isError(left) || Words.isError(right)) {
            return Boolean.compare(Words.isError(right), Words.isError(left));
        }
        if (left == Words.NULL || right == Words.NULL) {
            return Boolean.compare((left == Words.NULL) != key.nullsFirst(), (right == Words.NULL) != key.nullsFirst());
        }
        int order = WordComparator.forType(key.expression().type()).compare(left, right, pool);
        return key.descending() ? -order : order;
    }
}
