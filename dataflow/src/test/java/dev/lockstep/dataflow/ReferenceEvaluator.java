package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Evaluates a physical plan from scratch with nested loops, sharing no code with the operators. A stream is a list of rows
 * of weight 1, with their measures after their values.
 */
final class ReferenceEvaluator {
    private final ValuePool pool;
    private final PhysicalPlan plan;
    private final TestTables tables;
    private final long timestamp;
    private final List<List<long[]>> rowsByNode = new ArrayList<>();
    private final List<Set<ErrorCode>> errorsByNode = new ArrayList<>();
    private final Map<Integer, Multiset<List<Long>>> rowsByView = new TreeMap<>();
    private final Map<Integer, Set<ErrorCode>> errorsByView = new TreeMap<>();
    private final Map<Expression, Evaluator> evaluators = new HashMap<>();

    ReferenceEvaluator(PhysicalPlan plan, TestTables tables, long timestamp, ValuePool pool) {
        this.pool = pool;
        this.plan = plan;
        this.tables = tables;
        this.timestamp = timestamp;
        for (PhysicalNode node : plan.nodes()) {
            Set<ErrorCode> errors = new TreeSet<>();
            node.inputs().forEach(input -> errors.addAll(errorsByNode.get(input)));
            errorsByNode.add(errors);
            rowsByNode.add(evaluateNode(node, errors).toList());
        }
    }

    Map<Integer, Multiset<List<Long>>> getRowsByView() {
        return rowsByView;
    }

    Set<ErrorCode> getErrors(int viewId) {
        return requireNonNull(errorsByView.get(viewId));
    }

    private Stream<long[]> evaluateNode(PhysicalNode node, Set<ErrorCode> errors) {
        Stream<long[]> input = node.inputs().stream().limit(1).flatMap(id -> rowsByNode.get(id).stream());
        int valueCount = node.inputs().isEmpty()
                ? 0
                : plan.getInput(node, 0).valueTypes().size();
        ReferenceOrdering ordered = new ReferenceOrdering(
                this,
                pool,
                node.inputs().isEmpty() ? List.of() : plan.getInput(node, 0).valueTypes());
        return switch (node.operator()) {
            case Operator.Scan scan -> scanTable(scan, node);
            case Operator.Constant constant -> constant.rows().stream().map(cells -> evaluateAll(cells, new long[0]));
            case Operator.Exchange _, Operator.Input _, Operator.WorkingTable _ -> input;
            case Operator.Union _, Operator.Index _ ->
                node.inputs().stream().flatMap(id -> rowsByNode.get(id).stream());
            case Operator.Filter filter -> input.filter(row -> isTrue(filter.predicate(), row, errors));
            case Operator.Project project ->
                input.map(row -> Longs.concat(evaluateAll(project.expressions(), row), dropValues(row, valueCount)));
            case Operator.Combine combine -> input.map(row -> combineRow(combine, row, valueCount));
            case Operator.Aggregate _ ->
                aggregateRows(input, valueCount, plan.getInput(node, 0).measureTypes());
            case Operator.Join join -> joinRows(join, input, node, errors);
            case Operator.TemporalFilter filter -> input.filter(row -> isCurrent(filter, row));
            case Operator.TopK topK -> ordered.selectTopRows(topK, input.toList(), errors);
            case Operator.OrderedAggregate aggregate -> ordered.aggregateRows(aggregate, input);
            case Operator.Window window -> ordered.computeWindow(window, input, errors);
            case Operator.Recursion recursion -> iterateLoop(recursion, node, errors).stream();
            case Operator.Sink sink -> {
                publishRows(sink, input.toList(), errors);
                yield Stream.empty();
            }
        };
    }

    /** Evaluates the nodes from the working table up to {@code node} again for each iteration. */
    private List<long[]> iterateLoop(Operator.Recursion recursion, PhysicalNode node, Set<ErrorCode> errors) {
        int workingTableId = node.inputs().getLast();
        List<long[]> result = new ArrayList<>();
        Set<List<Long>> keys = new HashSet<>();
        Stream<long[]> derived = rowsByNode.get(node.inputs().getFirst()).stream();
        for (long iteration = 0, sizeBytes = 0; ; iteration++) {
            List<long[]> rows = derived.filter(row -> isValid(errors, row))
                    .filter(row ->
                            !recursion.isDistinct() || keys.add(Longs.asList(selectWords(row, recursion.keyColumns()))))
                    .toList();
            for (long[] row : rows) {
                sizeBytes += Long.BYTES * (row.length + 1L)
                        + Arrays.stream(row)
                                .filter(Words::isHandle)
                                .map(pool::getByteCount)
                                .sum();
            }
            if (rows.isEmpty()) {
                return result;
            } else if (iteration > recursion.maxIterationCount() || sizeBytes > recursion.maxSizeBytes()) {
                errors.add(ErrorCode.RECURSION_LIMIT_EXCEEDED);
                return result;
            }
            result.addAll(rows);
            long[] prefix = {iteration};
            rowsByNode.set(
                    workingTableId,
                    rows.stream().map(row -> Longs.concat(prefix, row)).toList());
            for (int id = workingTableId + 1; id < node.id(); id++) {
                rowsByNode.set(id, evaluateNode(plan.getNode(id), errors).toList());
            }
            derived = rowsByNode.get(node.inputs().get(1)).stream().map(row -> dropValues(row, 1));
        }
    }

    long evaluate(Expression expression, long[] row) {
        return evaluators
                .computeIfAbsent(expression, _ -> Evaluator.create(expression, pool))
                .evaluate(row);
    }

    long[] evaluateAll(List<Expression> expressions, long[] row) {
        return expressions.stream()
                .mapToLong(expression -> evaluate(expression, row))
                .toArray();
    }

    /** Adds the first error among {@code words} to {@code errors}, and returns whether there is none. */
    static boolean isValid(Set<ErrorCode> errors, long... words) {
        findError(words).ifPresent(word -> errors.add(Words.toError(word)));
        return findError(words).isEmpty();
    }

    private static OptionalLong findError(long... words) {
        return Arrays.stream(words).filter(Words::isError).findFirst();
    }

    static long[] selectWords(long[] row, List<Integer> columns) {
        return columns.stream().mapToLong(column -> row[column]).toArray();
    }

    static Collection<List<long[]>> groupRows(Stream<long[]> rows, List<Integer> columns) {
        return rows.collect(Collectors.groupingBy(row -> Longs.asList(selectWords(row, columns))))
                .values();
    }

    private boolean isTrue(Expression predicate, long[] row, Set<ErrorCode> errors) {
        return isTrueOrError(predicate, row) && isValid(errors, evaluate(predicate, row));
    }

    private static long[] dropValues(long[] row, int valueCount) {
        return Arrays.copyOfRange(row, valueCount, row.length);
    }

    private Stream<long[]> scanTable(Operator.Scan scan, PhysicalNode node) {
        return tables.getRows(scan.tableId()).stream()
                .map(row -> IntStream.range(0, scan.columns().size())
                        .mapToLong(index -> Values.toWord(
                                row.get(scan.columns().get(index)),
                                node.valueTypes().get(index),
                                pool))
                        .toArray());
    }

    private long[] combineRow(Operator.Combine combine, long[] row, int valueCount) {
        LongStream measures = combine.measures().stream().mapToLong(measure -> {
            long condition = evaluate(measure.condition(), row);
            if (condition != Words.TRUE) {
                return Measures.fromFixedPoint(condition, pool);
            }
            return switch (measure.term()) {
                case Measure.Weight _ -> 1;
                case Measure.InputMeasure(int index) -> row[valueCount + index];
                case Measure.Product(int index, Expression factor) -> {
                    long word = evaluate(factor, row);
                    long errors = Words.isError(word) ? Measures.fromFixedPoint(word, pool) : Measures.ZERO;
                    yield Measures.add(Measures.multiplyTerms(row[valueCount + index], word, pool), errors, pool);
                }
                case Measure.Value(Expression value) -> Measures.fromValue(evaluate(value, row), value.type(), pool);
            };
        });
        return Longs.concat(evaluateAll(combine.keys(), row), measures.toArray());
    }

    private Stream<long[]> aggregateRows(Stream<long[]> input, int keyCount, List<DataType> measureTypes) {
        Collection<List<long[]>> groups = keyCount == 0
                ? List.of(input.toList())
                : groupRows(input, IntStream.range(0, keyCount).boxed().toList());
        return groups.stream().map(group -> {
            long[] result =
                    Arrays.copyOf(group.isEmpty() ? new long[0] : group.getFirst(), keyCount + 1 + measureTypes.size());
            result[keyCount] = group.size();
            for (int measure = 0; measure < measureTypes.size(); measure++) {
                long sum = 0;
                for (long[] row : group) {
                    sum = Measures.add(sum, row[keyCount + measure], pool);
                }
                result[keyCount + 1 + measure] = Measures.finishSum(sum, measureTypes.get(measure), pool);
            }
            findError(Arrays.copyOf(result, keyCount))
                    .ifPresent(error -> Arrays.fill(result, keyCount, result.length, error));
            return result;
        });
    }

    private Stream<long[]> joinRows(
            Operator.Join join, Stream<long[]> leftRows, PhysicalNode node, Set<ErrorCode> errors) {
        int leftCount = plan.getInput(node, 0).valueTypes().size();
        int rightCount = plan.getInput(node, 1).valueTypes().size();
        List<long[]> rightRows = rowsByNode.get(node.inputs().getLast()).stream()
                .filter(row -> isValid(errors, selectWords(row, join.rightKeys())))
                .toList();
        return leftRows.flatMap(left -> pairRow(join, Arrays.copyOf(left, leftCount), rightRows, rightCount, errors)
                .map(pair -> Longs.concat(selectWords(pair, join.outputColumns()), dropValues(left, leftCount))));
    }

    private Stream<long[]> pairRow(
            Operator.Join join, long[] left, List<long[]> rightRows, int rightCount, Set<ErrorCode> errors) {
        OptionalLong keyError = findError(selectWords(left, join.leftKeys()));
        long[] padding = new long[rightCount];
        Arrays.fill(padding, keyError.orElse(Words.NULL));
        if (keyError.isPresent()) {
            return Stream.of(Longs.concat(left, padding));
        }
        List<long[]> pairs = rightRows.stream()
                .filter(right ->
                        Arrays.equals(selectWords(left, join.leftKeys()), selectWords(right, join.rightKeys())))
                .map(right -> Longs.concat(left, right))
                .filter(pair -> join.kind() == JoinKind.INNER
                        ? isTrueOrError(join.residual(), pair)
                        : isTrue(join.residual(), pair, errors))
                .toList();
        boolean isPadded = join.kind() != JoinKind.INNER && pairs.isEmpty() != (join.kind() == JoinKind.SEMI);
        return Stream.concat(
                pairs.stream().filter(_ -> join.kind().hasRightColumns()),
                Stream.of(Longs.concat(left, padding)).filter(_ -> isPadded));
    }

    private boolean isTrueOrError(Expression predicate, long[] row) {
        return Arrays.stream(evaluateAll(Expressions.splitConjuncts(predicate), row))
                .allMatch(result -> result == Words.TRUE || Words.isError(result));
    }

    private boolean isCurrent(Operator.TemporalFilter filter, long[] row) {
        long bound = evaluate(filter.bound(), row);
        int order = Long.compare(timestamp * 1000, bound);
        if (Words.isError(bound)) {
            return true;
        }
        return bound != Words.NULL
                && switch (filter.comparison()) {
                    case LESS -> order < 0;
                    case LESS_OR_EQUAL -> order <= 0;
                    case GREATER -> order > 0;
                    case GREATER_OR_EQUAL -> order >= 0;
                };
    }

    private void publishRows(Operator.Sink sink, List<long[]> input, Set<ErrorCode> inputErrors) {
        for (Operator.Route route : sink.routes()) {
            Set<ErrorCode> errors = new TreeSet<>(inputErrors);
            Multiset<List<Long>> rows = HashMultiset.create();
            input.stream()
                    .filter(row ->
                            mayHaveRoute(selectWords(row, sink.routeColumns()), evaluateAll(route.values(), row)))
                    .filter(row -> isTrueOrError(sink.predicate(), row))
                    .filter(row -> isValid(errors, selectWords(row, sink.routeColumns())))
                    .filter(row -> isTrue(sink.predicate(), row, errors))
                    .map(row -> evaluateAll(sink.expressions(), row))
                    .filter(row -> isValid(errors, row))
                    .forEach(row -> rows.add(Longs.asList(row)));
            rowsByView.put(route.viewId(), rows);
            errorsByView.put(route.viewId(), errors);
        }
    }

    private static boolean mayHaveRoute(long[] words, long[] routeWords) {
        return IntStream.range(0, words.length)
                .allMatch(index -> Words.isError(words[index]) || words[index] == routeWords[index]);
    }
}
