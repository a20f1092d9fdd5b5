package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.column;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static dev.lockstep.dataflow.PlanFixtures.text;
import static dev.lockstep.dataflow.PlanFixtures.toBigint;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates views from random compositions of all operators. Every generated stream has the columns (k, v, label). */
final class RandomPlans {
    private static final List<Expression> COLUMNS = List.of(number(0), number(1), text(2));
    private static final List<Integer> COLUMN_INDEXES = List.of(0, 1, 2);
    /** A family has one view per label, with consecutive ids. */
    private static final int VIEW_IDS_PER_SINK = 10;

    private final PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
    private Random random = new Random(0);

    /** The kind of operator that is below each view's last one. */
    enum Source {
        ANY,
        RECURSION,
        EXTENSION_JOIN
    }

    /** Returns a plan with one sink per number. A number's views are the same in every plan of one seed. */
    static PhysicalPlan generatePlan(long seed, Collection<Integer> sinkNumbers, Source source) {
        RandomPlans plans = new RandomPlans();
        for (int sinkNumber : sinkNumbers) {
            // Two sinks draw the same stream, so that a later plan often extends the operators of an earlier one.
            plans.random = new Random(Hashing.combine(seed, sinkNumber / 2));
            PhysicalNode stream = switch (source) {
                case ANY -> plans.addStream(2);
                case RECURSION -> plans.addRecursion(seed + "/" + sinkNumber / 2);
                case EXTENSION_JOIN -> plans.addExtensionJoin();
            };
            plans.random = new Random(Hashing.combine(~seed, sinkNumber));
            plans.addSink(plans.addOperator(stream, 1), VIEW_IDS_PER_SINK * (1 + sinkNumber));
        }
        return plans.builder.build();
    }

    private void addSink(PhysicalNode input, int viewId) {
        boolean isAggregated = random.nextBoolean();
        PhysicalNode rows = isAggregated ? addAggregate(input, List.of(number(0), text(2))) : exchange(input, 0);
        List<Expression> columns =
                isAggregated ? List.of(number(0), toBigint(column(rows, 3))) : List.of(number(0), number(1));
        List<Operator.Route> routes = IntStream.range(0, 3)
                .mapToObj(index -> new Operator.Route(viewId + index, List.of(literal(TestTables.LABELS.get(index)))))
                .toList();
        boolean isFamily = random.nextBoolean();
        builder.add(
                new Operator.Sink(
                        isFamily ? List.of(isAggregated ? 1 : 2) : List.of(),
                        isFamily ? routes : List.of(new Operator.Route(viewId, List.of())),
                        random.nextInt(3) == 0 ? call("<>", number(0), literal(1)) : Expressions.TRUE,
                        columns,
                        isAggregated && isFamily ? List.of(0) : List.of(),
                        isAggregated && random.nextBoolean()),
                rows);
    }

    private PhysicalNode addStream(int depth) {
        if (depth > 0) {
            return addOperator(addStream(depth - 1), depth);
        }
        if (random.nextInt(12) == 0) {
            List<Expression> row = List.of(literal(1), literal(7), literal(TestTables.LABELS.getLast()));
            return builder.addSource(
                    new Operator.Constant(List.of(row, row)), Lists.transform(COLUMNS, Expression::type));
        }
        return builder.addScan(choose(TestTables.TABLES), List.of(1, 2, 3));
    }

    private PhysicalNode addOperator(PhysicalNode input, int depth) {
        return switch (random.nextInt(13)) {
            case 0 -> builder.add(new Operator.Filter(call("<", generateValue(), literal(25)), false), input);
            case 1 -> project(input, call("%", number(1), literal(4)), generateValue(), text(2));
            case 2 -> builder.add(new Operator.Union(), input, addStream(depth - 1));
            case 3 -> addGroupedSum(input);
            case 4 -> addGlobalSum(input);
            case 5 -> addOrderedAggregate(input);
            case 6 -> addTopK(input);
            case 7, 8 -> addWindow(input);
            case 9 -> addTemporalFilter(input);
            default -> addJoin(input, depth);
        };
    }

    /** Joins a table with an index of its keys and a dimension's v. A lookup by id puts both joins in the stage of the scans. */
    private PhysicalNode addExtensionJoin() {
        TableDefinition table = TestTables.TABLES.get(random.nextInt(2));
        List<Integer> lookupKeys = List.of(random.nextInt(2));
        boolean isColocated = lookupKeys.getFirst() == 0;
        PhysicalNode keys = builder.addScan(table, List.of(0, 1));
        PhysicalNode extension = builder.add(
                new Operator.Join(
                        JoinKind.LEFT,
                        lookupKeys,
                        List.of(0),
                        Expressions.TRUE,
                        List.of(0, 3),
                        Operator.RightAccess.TABLE),
                isColocated ? keys : exchange(keys, 1),
                builder.addScan(TestTables.TABLES.get(random.nextInt(2)), List.of(0, 2)));
        return builder.add(
                new Operator.Join(
                        JoinKind.INNER,
                        List.of(0),
                        List.of(0),
                        Expressions.TRUE,
                        List.of(1, 4, 2),
                        Operator.RightAccess.EXTENSION),
                builder.addScan(table, List.of(0, 1, 3)),
                isColocated ? extension : exchange(extension, 0));
    }

    /** Follows edges from k to v % 8. The limits are so low that changes often cross them. */
    private PhysicalNode addRecursion(String loopId) {
        PhysicalNode seed =
                exchange(builder.add(new Operator.Filter(call("<", number(1), literal(8)), false), addStream(1)));
        PhysicalNode edges = exchange(addStream(random.nextInt(2)));
        PhysicalNode workingTable = builder.addSource(
                new Operator.WorkingTable(loopId),
                List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.TEXT));
        Operator.Join join = new Operator.Join(
                JoinKind.INNER,
                List.of(1),
                List.of(0),
                Expressions.TRUE,
                List.of(0, 5, 2, 3),
                Operator.RightAccess.MULTIMAP);
        PhysicalNode step = project(
                builder.add(join, workingTable, edges),
                number(0),
                call("%", generateValue(), literal(8)),
                number(2),
                text(3));
        Operator.Recursion recursion = new Operator.Recursion(
                random.nextBoolean(), COLUMN_INDEXES, choose(List.of(1, 3, 20)), choose(List.of(100, 400, 1500, 4000)));
        return builder.add(recursion, seed, step, workingTable);
    }

    /** Sometimes divides by zero, for a few rows. */
    private Expression generateValue() {
        return random.nextInt(8) == 0 ? call("/", literal(50), number(1)) : number(1);
    }

    private PhysicalNode addAggregate(PhysicalNode input, List<Expression> keys) {
        Expression condition = random.nextBoolean() ? Expressions.TRUE : call(">", generateValue(), literal(5));
        List<Measure> measures = List.of(
                new Measure(condition, new Measure.Value(generateValue())),
                new Measure(condition, new Measure.Weight()));
        PhysicalNode combined = builder.add(new Operator.Combine(keys, measures, random.nextBoolean()), input);
        return builder.add(new Operator.Aggregate(), keys.isEmpty() ? exchange(combined) : exchange(combined, 0));
    }

    private PhysicalNode addGroupedSum(PhysicalNode input) {
        PhysicalNode sums = addAggregate(input, List.of(number(0), text(2)));
        return project(sums, number(0), toBigint(column(sums, 2 + random.nextInt(3))), text(1));
    }

    private PhysicalNode addGlobalSum(PhysicalNode input) {
        PhysicalNode sums = addAggregate(input, List.of());
        return project(sums, call("%", number(0), literal(5)), toBigint(column(sums, 1)), literal("a"));
    }

    private PhysicalNode addOrderedAggregate(PhysicalNode input) {
        AggregateFunction extremum = choose(List.of(AggregateFunction.MIN, AggregateFunction.MAX));
        AggregateCall label = random.nextBoolean()
                ? AggregateCall.of(extremum, text(2), DataType.TEXT)
                : new AggregateCall(
                        AggregateFunction.STRING_AGG,
                        List.of(text(2), literal(",")),
                        false,
                        generateOrdering(),
                        DataType.TEXT);
        List<AggregateCall> calls = List.of(AggregateCall.of(extremum, generateValue(), DataType.BIGINT), label);
        return builder.add(new Operator.OrderedAggregate(1, calls), exchange(input, 0));
    }

    private PhysicalNode addTopK(PhysicalNode input) {
        List<Integer> partition = random.nextBoolean() ? List.of(0) : List.of();
        long limit = choose(List.of(0L, 1L, 2L, 5L, 20L, Long.MAX_VALUE));
        Operator.TopK topK = new Operator.TopK(
                partition, generateOrdering(), choose(List.of(0L, 0L, 1L, 3L)), limit, random.nextBoolean());
        PhysicalNode candidates = limit == Long.MAX_VALUE || random.nextBoolean()
                ? input
                : builder.add(
                        new Operator.TopK(partition, topK.ordering(), 0, topK.offset() + limit, true),
                        exchange(input, 1));
        return builder.add(topK, builder.add(new Operator.Exchange(partition), candidates));
    }

    private PhysicalNode addWindow(PhysicalNode input) {
        List<Integer> partition = random.nextBoolean() ? List.of(0) : List.of();
        List<SortKey> ordering = generateOrdering();
        WindowFunction function = choose(List.of(WindowFunction.values()));
        List<Expression> arguments = switch (function) {
            case ROW_NUMBER, RANK, DENSE_RANK -> List.of();
            case LAG, LEAD -> List.of(number(0), literal(random.nextInt(3)), number(1));
            case NTH_VALUE -> List.of(number(0), literal(2));
            case STRING_AGG -> List.of(text(2), literal(","));
            default -> List.of(random.nextBoolean() ? number(0) : generateValue());
        };
        boolean isText = function == WindowFunction.STRING_AGG;
        DataType type = function == WindowFunction.SUM ? Calls.getSumType(DataType.BIGINT) : DataType.BIGINT;
        WindowFrame.Unit unit = choose(List.of(WindowFrame.Unit.values()));
        int direction = ordering.getFirst().descending() ? -1 : 1;
        WindowFrame frame =
                new WindowFrame(unit, generateBound(unit, -1, direction), generateBound(unit, 1, direction));
        WindowCall call = new WindowCall(function, arguments, frame, isText ? DataType.TEXT : type);
        PhysicalNode window = builder.add(
                new Operator.Window(partition, ordering, List.of(call)),
                builder.add(new Operator.Exchange(partition), input));
        return project(window, number(0), isText ? number(1) : toBigint(column(window, 3)), text(isText ? 3 : 2));
    }

    private WindowFrame.Bound generateBound(WindowFrame.Unit unit, int usualSign, int direction) {
        int distance = usualSign * (random.nextInt(5) - 1);
        if (random.nextInt(3) == 0) {
            return new WindowFrame.Unbounded();
        }
        return unit == WindowFrame.Unit.RANGE && distance != 0
                ? new WindowFrame.SortValue(call("+", number(1), literal((long) distance * direction)))
                : new WindowFrame.Offset(distance);
    }

    private List<SortKey> generateOrdering() {
        return List.of(new SortKey(number(1), random.nextBoolean(), random.nextBoolean()));
    }

    /** The bound is v milliseconds since 1970, exactly or half a millisecond later. */
    private PhysicalNode addTemporalFilter(PhysicalNode input) {
        Expression micros = call("+", call("*", number(1), literal(1000)), literal(choose(List.of(0, 500))));
        PhysicalNode bounded = project(input, number(0), number(1), text(2), micros);
        Operator.TemporalFilter filter = new Operator.TemporalFilter(
                choose(List.of(Operator.Comparison.values())), new Expression.ColumnReference(3, DataType.TIMESTAMP));
        return builder.add(new Operator.Project(COLUMNS), builder.add(filter, bounded));
    }

    private PhysicalNode addJoin(PhysicalNode input, int depth) {
        JoinKind kind = choose(List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI));
        Operator.RightAccess access =
                choose(List.of(Operator.RightAccess.MULTIMAP, Operator.RightAccess.UNIQUE, Operator.RightAccess.TABLE));
        List<Integer> keys = access == Operator.RightAccess.MULTIMAP && random.nextInt(3) == 0 ? List.of() : List.of(0);
        PhysicalNode right = switch (access) {
            case TABLE -> builder.addScan(TestTables.TABLES.get(random.nextInt(2)), List.of(0, 2, 3));
            case UNIQUE, EXTENSION -> addOrderedAggregate(addStream(depth - 1));
            case MULTIMAP -> builder.add(new Operator.Exchange(keys), addStream(depth - 1));
        };
        Expression residual = keys.isEmpty() || random.nextBoolean() ? generateResidual() : Expressions.TRUE;
        List<Integer> output = kind.hasRightColumns() ? List.of(0, 4, 2) : COLUMN_INDEXES;
        Operator.Join join = new Operator.Join(kind, keys, keys, residual, output, access);
        if (random.nextBoolean()) {
            return builder.add(join, builder.add(new Operator.Exchange(keys), input), right);
        }
        Measure sum = new Measure(Expressions.TRUE, new Measure.Value(generateValue()));
        List<Expression> coarse = List.of(number(0), call("/", number(1), literal(10)), text(2));
        PhysicalNode left = builder.add(new Operator.Combine(coarse, List.of(sum), random.nextBoolean()), input);
        PhysicalNode joined = builder.add(join, builder.add(new Operator.Exchange(keys), left), right);
        Measure carried = new Measure(call("<>", number(1), literal(2)), new Measure.InputMeasure(0));
        PhysicalNode combined =
                builder.add(new Operator.Combine(List.of(number(0), text(2)), List.of(carried), true), joined);
        PhysicalNode sums = builder.add(new Operator.Aggregate(), exchange(combined, 0));
        return project(sums, number(0), toBigint(column(sums, 3)), text(1));
    }

    /** A comparison, a band around either side, or a predicate that no index can use. */
    private Expression generateResidual() {
        Expression point = random.nextBoolean() ? generateValue() : number(4);
        Expression center = point.equals(number(4)) ? generateValue() : number(4);
        Expression comparison = call(choose(List.of("<", "<=", ">", ">=", "<>")), point, center);
        return random.nextBoolean()
                ? comparison
                : Expressions.and(
                        call(">=", point, call("-", center, literal(2))),
                        call("<", point, call("*", center, literal(choose(List.of(1, 2))))));
    }

    private PhysicalNode project(PhysicalNode input, Expression... expressions) {
        return builder.add(new Operator.Project(List.of(expressions)), input);
    }

    private PhysicalNode exchange(PhysicalNode input, Integer... columns) {
        return builder.add(new Operator.Exchange(List.of(columns)), input);
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
