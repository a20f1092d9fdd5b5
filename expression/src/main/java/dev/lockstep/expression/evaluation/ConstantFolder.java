package dev.lockstep.expression.evaluation;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.function.Lowering;
import java.util.ArrayList;
import java.util.List;

/** Replaces constant subexpressions by their values. An error becomes a {@link Failure}, which CASE can still guard. */
public final class ConstantFolder {
    private ConstantFolder() {}

    public static Expression fold(Expression expression) {
        return Expressions.transform(expression, ConstantFolder::foldNode);
    }

    /** Folds only the root, whose operands are already folded. */
    public static Expression foldNode(Expression node) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NEW_NODE);
        return switch (node) {
            case ColumnReference _, Literal _, Parameter _, Now _, Failure _ -> node;
            case And and when !hasConstantOperands(and) -> Expressions.and(and.operands());
            case Or or when !hasConstantOperands(or) -> Expressions.or(or.operands());
            case Call call when !hasConstantOperands(call) && isStrictOnNull(call) -> new Literal(null, call.type());
            case Case conditional -> foldCase(conditional);
            default -> hasConstantOperands(node) ? evaluateNode(node) : node;
        };
    }

    private static boolean hasConstantOperands(Expression node) {
        for (Expression child : node.getChildren()) {
            if (!(child instanceof Literal || child instanceof Failure)) {
                return false;
            }
        }
        return true;
    }

    /** As in PostgreSQL, a constant NULL argument decides a strict call, even if another argument would fail. */
    private static boolean isStrictOnNull(Call call) {
        return call.arguments().stream()
                        .anyMatch(argument -> argument instanceof Literal literal && literal.value() == null)
                && Lowering.lowerCall(call).strict();
    }

    private static Expression evaluateNode(Expression node) {
        ValuePool pool = new ValuePool();
        long word = Evaluator.evaluateConstant(node, pool);
        WorkBudget.chargeRetainedBytes(Words.isHandle(word) ? 2L * pool.getByteCount(word) : 0);
        return Words.isError(word)
                ? new Failure(Words.toError(word), node.type())
                : new Literal(Values.toObject(word, node.type(), pool), node.type());
    }

    private static Expression foldCase(Case conditional) {
        List<When> branches = new ArrayList<>();
        Expression otherwise = conditional.otherwise();
        for (When branch : conditional.branches()) {
            if (branch.condition().equals(Expressions.TRUE)) {
                otherwise = branch.result();
                break;
            }
            if (!(branch.condition() instanceof Literal)) {
                branches.add(branch);
            }
        }
        return branches.isEmpty() ? otherwise : new Case(branches, otherwise, conditional.type());
    }
}
