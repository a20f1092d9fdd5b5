package dev.lockstep.sql.query;

import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.Conjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.Disjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.Negation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Applies a {@link SubqueryGuard} to the later operands of one statement's AND, OR and {@code coalesce} expressions. */
public final class OperandGuards {
    private final Set<ExpressionSyntax> filterConjunctions = Sets.newIdentityHashSet();
    private boolean isDisabled;
    private boolean hasSubquery;
    private boolean hasAppliedGuard;

    void disableGuards() {
        isDisabled = true;
    }

    public boolean hasAppliedGuard() {
        return hasAppliedGuard;
    }

    void recordSubquery() {
        hasSubquery = true;
    }

    /** Exempts the outermost conjunction of a WHERE, HAVING or ON, whose subqueries become semi joins after its other conjuncts. */
    void exemptConjunctions(ExpressionSyntax filter, boolean isNegated) {
        switch (filter) {
            case Negation negation -> exemptConjunctions(negation.operand(), !isNegated);
            case Conjunction conjunction
            when !isNegated -> {
                filterConjunctions.add(filter);
                conjunction.operands().forEach(operand -> exemptConjunctions(operand, false));
            }
            case Disjunction disjunction
            when isNegated -> {
                filterConjunctions.add(filter);
                disjunction.operands().forEach(operand -> exemptConjunctions(operand, true));
            }
            default -> {}
        }
    }

    /** Guards the operands of {@code bound}, which is the AND, OR or {@code coalesce} that {@code syntax} denotes. */
    Expression guardOperands(ExpressionSyntax syntax, Expression bound, Scope scope) {
        if (isDisabled || !hasSubquery || filterConjunctions.contains(syntax)) {
            return bound;
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : bound.getChildren()) {
            operands.add(
                    operands.isEmpty()
                            ? operand
                            : SubqueryGuard.guardExpression(() -> createGuard(bound, operands), operand, scope));
        }
        hasAppliedGuard |= !operands.equals(bound.getChildren());
        return bound.withChildren(operands);
    }

    /** Returns whether {@code precedingOperands} leave the result of {@code parent} open. An error does, because a later operand may discard it. */
    private static Expression createGuard(Expression parent, List<Expression> precedingOperands) {
        Expression isDecided = Expressions.or(precedingOperands.stream()
                .map(operand -> switch (parent) {
                    case Coalesce _ -> Expressions.not(Expressions.isNull(operand));
                    case Or _ -> TwoValuedLogic.simplify(operand);
                    default -> TwoValuedLogic.simplify(Expressions.not(operand));
                })
                .toList());
        Expression fails = new Call(ScalarFunction.IS_ERROR, List.of(isDecided), DataType.BOOLEAN);
        return new Case(
                List.of(new When(fails, Expressions.TRUE), new When(isDecided, Expressions.FALSE)),
                Expressions.TRUE,
                DataType.BOOLEAN);
    }
}
