package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.sql.decorrelation.Variables;
import java.util.List;
import java.util.stream.Stream;

/** Rewrites {@code NOT (a OR b)} in a filter to {@code NOT a AND NOT b}, as PostgreSQL does, so that a NULL {@code a} hides an error of {@code b}. */
final class Negations {
    private Negations() {}

    /** Changes only the conjuncts of a lowered {@code predicate} that can fail. */
    static Expression exposeConjuncts(Expression predicate) {
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        List<Expression> exposed =
                conjuncts.stream().flatMap(Negations::splitNegation).toList();
        return exposed.equals(conjuncts) ? predicate : Expressions.and(exposed);
    }

    private static Stream<Expression> splitNegation(Expression conjunct) {
        if (conjunct instanceof Call call
                && call.function() == ScalarFunction.NOT
                && call.arguments().getFirst() instanceof Or disjunction
                && Expressions.isFallible(disjunction)) {
            if (!Variables.collect(List.of(conjunct)).isEmpty()) {
                // It stays one conjunct, or an uncorrelated operand could be evaluated for rows that match no outer
                // row.
                return Stream.of(Expressions.not(replaceNullOperands(disjunction)));
            }
            return disjunction.operands().stream()
                    .flatMap(operand -> Expressions.splitConjuncts(Expressions.not(operand)).stream())
                    .flatMap(Negations::splitNegation);
        }
        return Stream.of(conjunct);
    }

    /** Replaces each NULL operand of nested disjunctions by true, which discards the errors of the others. */
    private static Expression replaceNullOperands(Expression operand) {
        return operand instanceof Or disjunction
                ? new Or(disjunction.operands().stream()
                        .map(Negations::replaceNullOperands)
                        .toList())
                : new Expression.Coalesce(List.of(operand, Expressions.TRUE), operand.type());
    }
}
