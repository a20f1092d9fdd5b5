package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the subqueries of one expression for their joins, after its group keys have been resolved. One top-down pass expands IN, ANY
 * and ALL, and passes each subquery to {@link SubqueryGuard} with the condition under which evaluation reaches it.
 */
final class SubqueryLowering {
    /**
     * The parts of an expression that are evaluated under the same condition.
     *
     * @param parent the enclosing region; null for the root, which is always evaluated
     * @param condition whether a row of {@code parent} reaches this region
     * @param dominator the latest region that is evaluated whenever this one is, and whose subqueries it reuses
     */
    private record Region(
            @Nullable Region parent,
            Supplier<Expression> condition,
            @Nullable Region dominator,
            Map<ColumnReference, Expression> subqueries) {
        static Region createRoot() {
            return new Region(null, () -> Expressions.TRUE, null, new HashMap<>());
        }

        Region createChild(Region childDominator, Supplier<Expression> childCondition) {
            return new Region(this, childCondition, childDominator, new HashMap<>());
        }

        Expression createGuard() {
            Expression guard = condition.get();
            for (Region outer = parent; outer != null && outer.parent != null; outer = outer.parent) {
                guard = Plans.restrict(outer.condition.get(), guard);
            }
            return guard;
        }
    }

    private final BindingContext context;
    private final QueryLevel level;
    private final SubqueryGuard subqueryGuard;

    SubqueryLowering(BindingContext context, QueryLevel level, SubqueryGuard.@Nullable OuterJoin join) {
        this.context = context;
        this.level = level;
        this.subqueryGuard = new SubqueryGuard(context, level, join);
    }

    Expression lowerValue(Expression expression) {
        return lowerNode(expression, Region.createRoot());
    }

    /** The outermost conjunction of a WHERE, HAVING or ON guards nothing, so that its subqueries can become semi joins after its other conjuncts. */
    Expression lowerFilter(Expression predicate) {
        return lowerConjuncts(predicate, false);
    }

    private Expression lowerConjuncts(Expression predicate, boolean isNegated) {
        boolean isNegation = predicate instanceof Call call && call.function() == ScalarFunction.NOT;
        if (isNegation || (isNegated ? predicate instanceof Or : predicate instanceof And)) {
            return predicate.withChildren(predicate.getChildren().stream()
                    .map(operand -> lowerConjuncts(operand, isNegated != isNegation))
                    .toList());
        }
        return lowerValue(predicate);
    }

    private Expression lowerNode(Expression node, Region region) {
        return switch (node) {
            case ColumnReference variable -> lowerVariable(variable, region);
            case Case conditional -> lowerCase(conditional, region);
            default -> lowerOperands(node, region);
        };
    }

    private Expression lowerVariable(ColumnReference variable, Region region) {
        VariableDefinition definition = context.getDefinition(variable);
        if (definition.level() != level || !definition.isComputedOnDemand()) {
            return variable;
        } else if (definition instanceof VariableDefinition.Quantified quantified) {
            return Variables.replaceReferences(quantified.expansion(), part -> lowerVariable(part, region));
        }
        for (Region earlier = region; earlier != null; earlier = earlier.dominator()) {
            Expression evaluated = earlier.subqueries().get(variable);
            if (evaluated != null) {
                return evaluated;
            }
        }
        Expression lowered =
                region.parent() == null ? variable : subqueryGuard.guardVariable(variable, region.createGuard());
        region.subqueries().put(variable, lowered);
        return lowered;
    }

    private Expression lowerCase(Case conditional, Region region) {
        List<When> branches = new ArrayList<>();
        Region conditionRegion = region;
        for (When branch : conditional.branches()) {
            if (!branches.isEmpty()) {
                conditionRegion = region.createChild(conditionRegion, testAfter(branches, Expressions.TRUE));
            }
            Expression condition = lowerNode(branch.condition(), conditionRegion);
            Region resultRegion = region.createChild(conditionRegion, testAfter(branches, condition));
            branches.add(new When(condition, lowerNode(branch.result(), resultRegion)));
        }
        Region otherwiseRegion = region.createChild(conditionRegion, testAfter(branches, Expressions.TRUE));
        return new Case(branches, lowerNode(conditional.otherwise(), otherwiseRegion), conditional.type());
    }

    /** Supplies the test that none of the {@code branches} so far applies, and that {@code condition} holds. */
    private static Supplier<Expression> testAfter(List<When> branches, Expression condition) {
        int branchCount = branches.size();
        return () -> branchCount == 0
                ? condition
                : new Case(
                        branches.stream()
                                .limit(branchCount)
                                .map(branch -> new When(branch.condition(), Expressions.FALSE))
                                .toList(),
                        condition,
                        DataType.BOOLEAN);
    }

    private Expression lowerOperands(Expression node, Region region) {
        boolean shortCircuits =
                context.guardsOperands() && (node instanceof Expression.Connective || node instanceof Coalesce);
        List<Expression> operands = new ArrayList<>();
        Region operandRegion = region;
        for (Expression operand : node.getChildren()) {
            int precedingCount = operands.size();
            if (shortCircuits && precedingCount > 0) {
                operandRegion = region.createChild(
                        operandRegion, () -> testUndecided(node, operands.subList(0, precedingCount)));
            }
            operands.add(lowerNode(operand, operandRegion));
        }
        return node.withChildren(operands);
    }

    /** Returns whether {@code precedingOperands} leave the result of {@code parent} open. An error does, because a later operand may discard it. */
    private static Expression testUndecided(Expression parent, List<Expression> precedingOperands) {
        Expression isDecided = Expressions.or(precedingOperands.stream()
                .map(operand -> switch (parent) {
                    case Coalesce _ -> Expressions.not(Expressions.isNull(operand));
                    case Or _ -> TwoValuedLogic.simplify(operand);
                    default -> TwoValuedLogic.simplify(Expressions.not(operand));
                })
                .toList());
        return new Case(
                List.of(new When(Plans.testError(isDecided), Expressions.TRUE), new When(isDecided, Expressions.FALSE)),
                Expressions.TRUE,
                DataType.BOOLEAN);
    }
}
