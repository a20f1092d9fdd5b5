package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.Scalars;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Expands exact arithmetic over several sources, such as {@code quantity * (cost - price)}, into a sum of products whose factors
 * each read one source, so that {@link Factorization} applies to every term.
 */
final class SumExpansion {
    private static final int MAX_TERM_COUNT = 8;

    private SumExpansion() {}

    /** Returns terms as {@link SumTerm#split} does. */
    static List<SumTerm> expandTerm(SumTerm term, JoinChain chain) {
        return Expressions.isFallible(term.value())
                ? List.of(term)
                : Scalars.mapAll(
                        expand(term.value(), chain),
                        part -> new SumTerm(
                                Scalars.concatenate(term.conditions(), part.conditions()),
                                part.value(),
                                term.isNegated() != part.isNegated()));
    }

    /** Returns {@code value IS NOT NULL} as a function of tests that each read one source, so that no value has to pass a join. */
    static Expression createIsNotNull(Expression value, JoinChain chain) {
        if (!Expressions.isFallible(value) && chain.isNonNull(value)) {
            return Expressions.TRUE;
        } else if (readsSeveralSources(value) && value instanceof Case choice) {
            return mapResults(choice, result -> createIsNotNull(result, chain));
        }
        return isSplittable(value)
                ? Expressions.and(Scalars.mapAll(value.getChildren(), operand -> createIsNotNull(operand, chain)))
                : ConstantFolder.fold(Scalars.createIsNotNull(value));
    }

    /** Like {@link #createIsNotNull}, and the result is an error whenever {@code value} is one, even that of a stored column. */
    static Expression createCheckedIsNotNull(Expression value, JoinChain chain) {
        if (readsSeveralSources(value) && value instanceof Case choice) {
            return mapResults(choice, result -> createCheckedIsNotNull(result, chain));
        }
        return isSplittable(value) && chain.isNonNull(value)
                ? Expressions.and(
                        Scalars.mapAll(value.getChildren(), operand -> createCheckedIsNotNull(operand, chain)))
                : Scalars.createIsNotNull(value);
    }

    private static Case mapResults(Case choice, UnaryOperator<Expression> toPredicate) {
        return new Case(
                Scalars.mapAll(
                        choice.branches(), branch -> new When(branch.condition(), toPredicate.apply(branch.result()))),
                toPredicate.apply(choice.otherwise()),
                DataType.BOOLEAN);
    }

    private static boolean isSplittable(Expression value) {
        return readsSeveralSources(value) && isExactArithmetic(value) && !Expressions.isFallible(value);
    }

    private static List<SumTerm> expand(Expression value, JoinChain chain) {
        List<SumTerm> whole = List.of(new SumTerm(List.of(), value, false));
        if (!readsSeveralSources(value) || !isExactNumeric(value)) {
            return whole;
        }
        List<SumTerm> terms = whole;
        if (value instanceof Case choice) {
            terms = expandCase(choice, chain);
        } else if (isExactArithmetic(value)) {
            terms = value instanceof Call call
                    ? expandCall(call, chain)
                    : expand(value.getChildren().getFirst(), chain);
        }
        return terms.isEmpty() || terms.size() > MAX_TERM_COUNT ? whole : terms;
    }

    private static List<SumTerm> expandCase(Case choice, JoinChain chain) {
        List<SumTerm> terms = new ArrayList<>();
        List<Expression> rejections = new ArrayList<>();
        for (When branch :
                Scalars.concatenate(choice.branches(), List.of(new When(Expressions.TRUE, choice.otherwise())))) {
            if (!SumTerm.isZeroOrNull(branch.result())) {
                terms.addAll(addCondition(
                        expand(branch.result(), chain),
                        Expressions.and(Scalars.concatenate(rejections, List.of(branch.condition())))));
            }
            rejections.add(Scalars.createIsNotTrue(branch.condition()));
        }
        return terms;
    }

    /** Returns no terms for the absolute value of a sum. */
    private static List<SumTerm> expandCall(Call call, JoinChain chain) {
        List<List<SumTerm>> operands = Scalars.mapAll(call.arguments(), operand -> expand(operand, chain));
        List<SumTerm> left = operands.getFirst();
        List<SumTerm> right = operands.getLast();
        return switch (call.function()) {
            case NEGATE -> Scalars.mapAll(left, SumTerm::negate);
            case ABS -> left.size() > 1 ? List.of() : List.of(computeAbsoluteValue(left.getFirst()));
            case MULTIPLY ->
                left.stream()
                        .flatMap(first -> right.stream().map(second -> multiplyTerms(first, second)))
                        .toList();
            default ->
                Scalars.concatenate(
                        addCondition(left, createIsNotNull(call.arguments().getLast(), chain)),
                        addCondition(
                                call.function() == ScalarFunction.ADD ? right : Scalars.mapAll(right, SumTerm::negate),
                                createIsNotNull(call.arguments().getFirst(), chain)));
        };
    }

    private static SumTerm computeAbsoluteValue(SumTerm term) {
        return new SumTerm(
                term.conditions(),
                multiplyFactors(
                        Scalars.mapAll(listFactors(term.value()), factor -> Calls.bind(ScalarFunction.ABS, factor))),
                false);
    }

    private static SumTerm multiplyTerms(SumTerm left, SumTerm right) {
        return new SumTerm(
                Scalars.concatenate(left.conditions(), right.conditions()),
                multiplyFactors(Scalars.concatenate(listFactors(left.value()), listFactors(right.value()))),
                left.isNegated() != right.isNegated());
    }

    private static List<Expression> listFactors(Expression value) {
        return readsSeveralSources(value) && Factorization.isExactProduct(value)
                ? value.getChildren().stream()
                        .flatMap(operand -> listFactors(operand).stream())
                        .toList()
                : List.of(value);
    }

    /** Multiplies in the order of the sources, so that the factors of the first one form a subexpression. */
    private static Expression multiplyFactors(List<Expression> factors) {
        return factors.stream()
                .sorted(Comparator.comparingInt(Factorization::getFirstSource))
                .reduce((left, right) -> Calls.bind(ScalarFunction.MULTIPLY, left, right))
                .orElseThrow();
    }

    private static List<SumTerm> addCondition(List<SumTerm> terms, Expression condition) {
        return Scalars.mapAll(
                terms,
                term -> new SumTerm(
                        Scalars.concatenate(term.conditions(), Expressions.splitConjuncts(condition)),
                        term.value(),
                        term.isNegated()));
    }

    private static boolean isExactArithmetic(Expression value) {
        boolean isExact = switch (value) {
            case Cast(Expression operand, DataType type) ->
                type.precision() == DataType.UNSPECIFIED
                        && type.scale() >= operand.type().scale();
            case Call call ->
                switch (call.function()) {
                    case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> true;
                    default -> false;
                };
            default -> false;
        };
        return isExact && isExactNumeric(value) && value.getChildren().stream().allMatch(SumExpansion::isExactNumeric);
    }

    private static boolean isExactNumeric(Expression value) {
        return value.type().kind() == TypeKind.NUMERIC && value.type().isFixedPoint();
    }

    private static boolean readsSeveralSources(Expression value) {
        return Scalars.getSources(value).cardinality() > 1;
    }
}
