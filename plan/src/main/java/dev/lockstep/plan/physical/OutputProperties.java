package dev.lockstep.plan.physical;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.WindowCall;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The column types and the distribution of the stream that an operator emits. */
record OutputProperties(List<DataType> valueTypes, List<DataType> measureTypes, Distribution distribution) {
    /** Derives the properties of an operator that has inputs. */
    static OutputProperties derive(Operator operator, List<PhysicalNode> inputs) {
        PhysicalNode input = inputs.getFirst();
        Distribution distribution = input.distribution();
        return switch (operator) {
            case Operator.Filter _,
                    Operator.Index _,
                    Operator.TopK _,
                    Operator.TemporalFilter _,
                    Operator.Recursion _ -> passColumns(input, distribution);
            case Operator.Exchange exchange -> passColumns(input, Distribution.hashedOn(exchange.columns()));
            case Operator.Union _ ->
                passColumns(
                        input,
                        inputs.stream().allMatch(other -> other.distribution().equals(distribution))
                                ? distribution
                                : Distribution.ARBITRARY);
            case Operator.Project project -> project(input, project.expressions(), input.measureTypes());
            case Operator.Sink sink -> project(input, sink.expressions(), List.of());
            case Operator.Combine combine ->
                project(
                        input,
                        combine.keys(),
                        combine.measures().stream()
                                .map(measure -> getMeasureType(measure, input))
                                .toList());
            case Operator.Aggregate _ ->
                appendColumns(
                        input,
                        input.valueTypes().size(),
                        Stream.concat(Stream.of(DataType.BIGINT), input.measureTypes().stream()));
            case Operator.OrderedAggregate aggregate ->
                appendColumns(
                        input, aggregate.keyCount(), aggregate.calls().stream().map(AggregateCall::type));
            case Operator.Window window ->
                appendColumns(
                        input,
                        input.valueTypes().size(),
                        window.calls().stream().map(WindowCall::type));
            case Operator.Join join -> deriveForJoin(join, input, inputs.getLast());
            case Operator.Scan _, Operator.Input _, Operator.Constant _, Operator.WorkingTable _ ->
                throw new IllegalArgumentException("operator=" + operator + " takes no inputs");
        };
    }

    private static OutputProperties passColumns(PhysicalNode input, Distribution distribution) {
        return new OutputProperties(input.valueTypes(), input.measureTypes(), distribution);
    }

    private static OutputProperties appendColumns(PhysicalNode input, int keptCount, Stream<DataType> appended) {
        List<DataType> types = Stream.concat(input.valueTypes().stream().limit(keptCount), appended)
                .toList();
        return new OutputProperties(types, List.of(), input.distribution());
    }

    private static OutputProperties project(
            PhysicalNode input, List<Expression> expressions, List<DataType> measureTypes) {
        List<Integer> sourceColumns = expressions.stream()
                .map(expression -> expression instanceof ColumnReference column ? column.index() : -1)
                .toList();
        return new OutputProperties(
                expressions.stream().map(Expression::type).toList(),
                measureTypes,
                input.distribution().project(sourceColumns));
    }

    private static DataType getMeasureType(Measure measure, PhysicalNode input) {
        return switch (measure.term()) {
            case Measure.Weight _ -> DataType.BIGINT;
            case Measure.Value value -> Calls.getSumType(value.expression().type());
            case Measure.InputMeasure source -> input.measureTypes().get(source.index());
            case Measure.Product product ->
                DataType.numericWithScale(getScale(input.measureTypes().get(product.index()))
                        + getScale(product.factor().type()));
        };
    }

    private static int getScale(DataType type) {
        return type.isInteger() ? 0 : type.scale();
    }

    private static OutputProperties deriveForJoin(Operator.Join join, PhysicalNode left, PhysicalNode right) {
        List<DataType> inputTypes = Stream.of(
                        left.valueTypes(),
                        right.valueTypes(),
                        Collections.nCopies(join.comparisons().size(), DataType.BOOLEAN))
                .flatMap(List::stream)
                .toList();
        return new OutputProperties(
                join.outputColumns().stream().map(inputTypes::get).toList(),
                left.measureTypes(),
                left.distribution().project(join.outputColumns()));
    }
}
