package dev.lockstep.dataflow.control;

import dev.lockstep.expression.Expression;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;

/** Finds the expressions that an operator evaluates for its rows. */
public final class OperatorExpressions {
    private OperatorExpressions() {}

    public static List<Expression> listExpressions(Operator operator) {
        List<Expression> expressions = new ArrayList<>();
        switch (operator) {
            case Operator.Filter filter -> expressions.add(filter.predicate());
            case Operator.Project project -> expressions.addAll(project.expressions());
            case Operator.Join join -> {
                expressions.add(join.residual());
                expressions.addAll(join.comparisons());
            }
            case Operator.TemporalFilter filter -> expressions.add(filter.bound());
            case Operator.Sink sink -> {
                expressions.add(sink.predicate());
                expressions.addAll(sink.expressions());
            }
            case Operator.Combine combine -> {
                expressions.addAll(combine.keys());
                combine.measures().forEach(measure -> addExpressions(measure, expressions));
            }
            case Operator.OrderedAggregate aggregate ->
                aggregate.calls().forEach(call -> {
                    expressions.addAll(call.arguments());
                    call.ordering().forEach(key -> expressions.add(key.expression()));
                });
            case Operator.Window window ->
                window.calls()
                        .forEach(call -> call.mapExpressions(expression -> {
                            expressions.add(expression);
                            return expression;
                        }));
            default -> {}
        }
        return expressions;
    }

    private static void addExpressions(Measure measure, List<Expression> expressions) {
        expressions.add(measure.condition());
        if (measure.term() instanceof Measure.Value(Expression value)) {
            expressions.add(value);
        } else if (measure.term() instanceof Measure.Product product) {
            expressions.add(product.factor());
        }
    }
}
