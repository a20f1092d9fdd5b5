package dev.lockstep.expression.evaluation;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.function.Invocation;
import dev.lockstep.expression.function.Logic;
import dev.lockstep.expression.function.Lowering;
import java.util.List;

/** Translates an expression to a tree of closures. */
final class EvaluatorFactory {
    private final ValuePool pool;

    EvaluatorFactory(ValuePool pool) {
        this.pool = pool;
    }

    Evaluator createEvaluator(Expression expression) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NEW_NODE);
        return switch (expression) {
            case ColumnReference(int index, DataType _) -> row -> row[index];
            case Literal literal -> createConstant(Values.toWord(literal.value(), literal.type(), pool));
            case Failure failure -> createConstant(Words.fromError(failure.code()));
            case Call call -> createInvocation(Lowering.lowerCall(call));
            case Cast cast -> createInvocation(Lowering.lowerCast(cast));
            case Case conditional -> createCase(createEvaluators(conditional.getChildren()));
            case Coalesce coalesce -> createCoalesce(createEvaluators(coalesce.operands()));
            case And and -> createConnective(createEvaluators(and.operands()), Words.FALSE);
            case Or or -> createConnective(createEvaluators(or.operands()), Words.TRUE);
            case Parameter _, Now _ -> throw new IllegalArgumentException("unbound expression=" + expression);
        };
    }

    private Evaluator[] createEvaluators(List<Expression> expressions) {
        Evaluator[] evaluators = new Evaluator[expressions.size()];
        for (int index = 0; index < evaluators.length; index++) {
            evaluators[index] = createEvaluator(expressions.get(index));
        }
        return evaluators;
    }

    /** A handle is interned on each use, so that the pool may be swept between calls. */
    private Evaluator createConstant(long word) {
        if (!Words.isHandle(word)) {
            return _ -> word;
        }
        byte[] content = pool.getBytes(word);
        return _ -> {
            WorkBudget.chargeCurrent(content.length);
            return pool.intern(content);
        };
    }

    private Evaluator createInvocation(Invocation invocation) {
        return new InvocationEvaluator(invocation, createEvaluators(invocation.operands()), pool);
    }

    private static Evaluator createCase(Evaluator[] children) {
        return row -> {
            for (int index = 0; index + 1 < children.length; index += 2) {
                long condition = children[index].evaluate(row);
                if (condition == Words.TRUE) {
                    return children[index + 1].evaluate(row);
                }
                if (Words.isError(condition)) {
                    return condition;
                }
            }
            return children[children.length - 1].evaluate(row);
        };
    }

    private static Evaluator createCoalesce(Evaluator[] operands) {
        return row -> {
            long result = Words.NULL;
            for (int index = 0; index < operands.length && result == Words.NULL; index++) {
                result = operands[index].evaluate(row);
            }
            return result;
        };
    }

    private static Evaluator createConnective(Evaluator[] operands, long absorbing) {
        return row -> {
            long result = Logic.not(absorbing);
            for (int index = 0; index < operands.length && result != absorbing; index++) {
                result = Logic.foldOperand(result, operands[index].evaluate(row), absorbing);
            }
            return result;
        };
    }
}
