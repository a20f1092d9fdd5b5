package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Predicates that are true unless a value is an error. A join or temporal filter cannot decide a row whose key or bound is
 * an error, so it passes the row on, with the error in all right columns. A check raises that error at the end of the
 * chain, for only the views whose other predicates and joins accept the row.
 */
public final class ErrorChecks {
    private ErrorChecks() {}

    /** Returns the predicate that is the error of {@code value} if it has one, and true otherwise. */
    public static Expression createCheck(Expression value) {
        return Scalars.createPredicate(ScalarFunction.IS_NOT_DISTINCT_FROM, value, value);
    }

    /** Returns the rows of {@code relation}, with a check of each of {@code columns}. */
    public static JoinChain checkColumns(Relation relation, List<Integer> columns) {
        return new JoinChain(
                relation,
                List.of(),
                Scalars.mapAll(
                        columns, column -> createCheck(relation.getColumns().get(column))),
                List.of());
    }

    /** Returns whether {@code predicate} is a check, which rejects no row. */
    public static boolean isCheck(Expression predicate) {
        return predicate instanceof Call call
                && !call.arguments().isEmpty()
                && call.equals(createCheck(call.arguments().getFirst()));
    }

    /** Removes a check of a constant, or of a value that is a check itself. */
    public static Expression simplify(Expression predicate) {
        if (!isCheck(predicate)) {
            return predicate;
        }
        Expression value = predicate.getChildren().getFirst();
        if (value instanceof Literal) {
            return Expressions.TRUE;
        }
        return isCheck(value) ? simplify(value) : predicate;
    }

    /**
     * Returns the checks that a chain needs beside its predicates.
     *
     * @param groupKeys further expressions whose errors are raised
     */
    public static List<Expression> listChecks(JoinChain chain, List<Expression> groupKeys) {
        List<Expression> raised = Scalars.concatenate(chain.listRaisingPredicates(), groupKeys);
        List<Expression> checks = new ArrayList<>();
        for (Expression value : listUndecidedValues(chain)) {
            if (chain.mayBeError(value) && !reachesAny(chain, value, Scalars.concatenate(raised, checks))) {
                checks.add(createCheck(value));
            }
        }
        return checks;
    }

    /** Returns whether an error in {@code value} always makes one of {@code expressions} an error too. */
    public static boolean reachesAny(JoinChain chain, Expression value, List<Expression> expressions) {
        Set<Integer> failedSources = new HashSet<>();
        Predicate<Expression> isError = part -> part.equals(value)
                || (part instanceof ColumnReference column && failedSources.contains(Scalars.getSource(column)));
        for (int source = 1; source <= chain.steps().size(); source++) {
            if (propagatesError(chain.steps().get(source - 1).getLeftKeys(), isError)) {
                failedSources.add(source);
            }
        }
        return propagatesError(expressions, isError);
    }

    private static boolean propagatesError(List<Expression> expressions, Predicate<Expression> isError) {
        return expressions.stream()
                .anyMatch(expression -> isError.test(expression)
                        || ((expression instanceof Call || expression instanceof Cast)
                                && propagatesError(expression.getChildren(), isError)));
    }

    /**
     * Returns the bounds and then the keys, the last join's first, because their checks may serve the earlier joins too. A
     * left join with a unique right side yields one row whatever its key.
     */
    private static List<Expression> listUndecidedValues(JoinChain chain) {
        return Stream.concat(
                        chain.temporalFilters().stream().map(Operator.TemporalFilter::bound),
                        chain.steps().reversed().stream()
                                .filter(step -> step.kind() != JoinKind.LEFT || !step.preservesUniqueness())
                                .flatMap(step -> step.getLeftKeys().stream()))
                .toList();
    }
}
