package dev.lockstep.dataflow.join;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.WordComparator;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link JoinPredicates} for one probe and many stored rows at once, given only the lowest and the highest word of each
 * stored operand, in the order of {@link SortedIndex}. A function that it does not know may have any result.
 */
final class BoundsEvaluator implements SortedIndex.Search {
    private interface Term {
        Bounds evaluate(long[] lows, long[] highs);
    }

    private interface WordReader {
        long readWord(long[] storedWords);
    }

    private final JoinPredicates predicates;
    private final ValuePool pool;
    private final long[] probeWords;

    /** Converted on demand, because a comparison of two operands needs only their words. */
    private final @Nullable Bounds[] probeBounds;

    private final List<Term> terms;
    private final Term residual;
    private final JoinPredicates.Limit[] limits;

    /** By stored operand, the range of inline words that the {@link #limits} allow for the current probe. */
    private final long[] lowerLimits;

    private final long[] upperLimits;

    BoundsEvaluator(JoinPredicates predicates, ValuePool pool) {
        this.predicates = predicates;
        this.pool = pool;
        this.probeWords = new long[predicates.getProbeOperands().size()];
        this.probeBounds = new Bounds[probeWords.length];
        this.terms = createTerms(predicates.getPredicates());
        this.residual = createConjunction(terms.subList(0, predicates.getConjunctCount()), true);
        this.limits = predicates.listLimits().toArray(JoinPredicates.Limit[]::new);
        this.lowerLimits = new long[predicates.getStoredOperands().size()];
        this.upperLimits = new long[lowerLimits.length];
    }

    /** Returns whether the bounds of the operands of {@code expression} may tell anything about its result. */
    static boolean isSupported(Expression expression) {
        return switch (expression) {
            case Expression.Call call when call.function().isComparison() -> true;
            case Expression.Call call ->
                switch (call.function()) {
                    case NOT, IS_NULL, GREATEST, LEAST -> true;
                    default -> BoundsArithmetic.findRule(call) != null;
                };
            case Expression.Cast cast -> BoundsArithmetic.findRule(cast) != null;
            default -> true;
        };
    }

    /** Selects row {@code probe} of the columns of the probe operands. */
    void setProbe(long[][] operandColumns, int probe) {
        for (int operand = 0; operand < probeWords.length; operand++) {
            probeWords[operand] = operandColumns[operand][probe];
            probeBounds[operand] = null;
        }
        Arrays.fill(lowerLimits, Long.MIN_VALUE);
        Arrays.fill(upperLimits, Long.MAX_VALUE);
        for (JoinPredicates.Limit limit : limits) {
            if (Words.isInline(probeWords[limit.probeOperand()])) {
                (limit.isUpper() ? upperLimits : lowerLimits)[limit.storedOperand()] = probeWords[limit.probeOperand()];
            }
        }
    }

    /** Returns VISIT if all the rows match, and SKIP if none does. Most ranges of a search need only the plain limits. */
    @Override
    public SortedIndex.Action chooseAction(long[] lows, long[] highs) {
        if (findEntriesInLimits(lows, highs, 1) == 0) {
            return SortedIndex.Action.SKIP;
        }
        Bounds result = crossesLimit(lows, highs) ? Bounds.UNKNOWN : residual.evaluate(lows, highs);
        if (!result.mayMatch()) {
            return SortedIndex.Action.SKIP;
        }
        return result.isAlwaysTrue() ? SortedIndex.Action.VISIT : SortedIndex.Action.SPLIT;
    }

    @Override
    public int findEntriesInLimits(long[] lows, long[] highs, int count) {
        int width = lowerLimits.length;
        int entries = (1 << count) - 1;
        for (int operand = 0; operand < width && limits.length > 0; operand++) {
            long lowerLimit = lowerLimits[operand];
            long upperLimit = upperLimits[operand];
            for (int remaining = entries; remaining != 0; remaining &= remaining - 1) {
                int entry = Integer.numberOfTrailingZeros(remaining);
                long low = lows[entry * width + operand];
                long high = highs[entry * width + operand];
                if ((high < lowerLimit || low > upperLimit) && Words.isInline(Math.min(low, high))) {
                    entries &= ~(1 << entry);
                }
            }
        }
        return entries;
    }

    private boolean crossesLimit(long[] lows, long[] highs) {
        for (int operand = 0; operand < lowerLimits.length; operand++) {
            if ((lows[operand] < lowerLimits[operand] || highs[operand] > upperLimits[operand])
                    && Words.isInline(Math.min(lows[operand], highs[operand]))) {
                return true;
            }
        }
        return false;
    }

    Bounds evaluatePredicate(int index, long[] lows, long[] highs) {
        return terms.get(index).evaluate(lows, highs);
    }

    private List<Term> createTerms(List<Expression> expressions) {
        return expressions.stream().map(this::createTerm).toList();
    }

    private Term createTerm(Expression expression) {
        DataType type = expression.type();
        int stored = predicates.getStoredOperands().indexOf(expression);
        int probe = predicates.getProbeOperands().indexOf(expression);
        if (stored >= 0) {
            return (lows, highs) -> BoundsArithmetic.convertWords(lows[stored], highs[stored], type, pool);
        } else if (probe >= 0) {
            return (_, _) -> getProbeBounds(probe, type);
        }
        return switch (expression) {
            case Expression.And and -> createConjunction(createTerms(and.operands()), false);
            case Expression.Or or ->
                negate(createConjunction(
                        createTerms(or.operands()).stream()
                                .map(BoundsEvaluator::negate)
                                .toList(),
                        false));
            case Expression.Coalesce coalesce ->
                fold(
                        coalesce,
                        (first, next) -> first.mayBeNull() ? first.withoutNull().unite(next) : first);
            case Expression.Case choice -> createCase(createTerms(choice.getChildren()));
            case Expression.Call call when call.function().isComparison() -> createComparison(call);
            case Expression.Call call ->
                switch (call.function()) {
                    case NOT -> negate(createTerm(call.arguments().getFirst()));
                    case IS_NULL -> createNullTest(createTerm(call.arguments().getFirst()));
                    case GREATEST -> fold(call, (first, next) -> selectExtremum(first, next, Math::max));
                    case LEAST -> fold(call, (first, next) -> selectExtremum(first, next, Math::min));
                    default -> createArithmetic(call);
                };
            default -> createArithmetic(expression);
        };
    }

    private Bounds getProbeBounds(int operand, DataType type) {
        Bounds bounds = probeBounds[operand];
        if (bounds == null) {
            bounds = BoundsArithmetic.convertWords(probeWords[operand], probeWords[operand], type, pool);
            probeBounds[operand] = bounds;
        }
        return bounds;
    }

    private Term createArithmetic(Expression expression) {
        BoundsArithmetic.Rule rule = BoundsArithmetic.findRule(expression);
        if (rule == null) {
            return (_, _) -> Bounds.UNKNOWN;
        }
        Term left = createTerm(rule.left());
        Term right = rule.right() == null ? null : createTerm(rule.right());
        return (lows, highs) -> {
            Bounds first = left.evaluate(lows, highs);
            return rule.apply(first, right == null ? first : right.evaluate(lows, highs));
        };
    }

    private Term fold(Expression expression, BinaryOperator<Bounds> function) {
        List<Term> operands = createTerms(expression.getChildren());
        return (lows, highs) -> {
            Bounds result = operands.getFirst().evaluate(lows, highs);
            for (int index = 1; index < operands.size(); index++) {
                result = function.apply(result, operands.get(index).evaluate(lows, highs));
            }
            return result;
        };
    }

    /** GREATEST and LEAST ignore NULL operands. */
    private static Bounds selectExtremum(Bounds first, Bounds second, DoubleBinaryOperator selector) {
        Bounds both = first.unite(second);
        return both.mayBeNull() || !first.hasValues() || !second.hasValues()
                ? both
                : both.withValues(
                        selector.applyAsDouble(first.low(), second.low()),
                        selector.applyAsDouble(first.high(), second.high()));
    }

    private static Term negate(Term operand) {
        return (lows, highs) -> operand.evaluate(lows, highs).negateBoolean();
    }

    private static Term createNullTest(Term operand) {
        return (lows, highs) -> {
            Bounds bounds = operand.evaluate(lows, highs);
            return Bounds.ofBoolean(bounds.hasValues(), bounds.mayBeNull(), false, bounds.mayBeError());
        };
    }

    /** With {@code rejectsNull}, a NULL conjunct discards the errors of the others as a false one does. */
    private static Term createConjunction(List<Term> conjuncts, boolean rejectsNull) {
        Term[] operands = conjuncts.toArray(Term[]::new);
        return (lows, highs) -> {
            boolean mayBeFalse = false;
            boolean mayBeTrue = true;
            boolean mayBeNull = false;
            boolean mayBeError = false;
            for (Term operand : operands) {
                Bounds bounds = operand.evaluate(lows, highs);
                if (!bounds.mayMatch() && (rejectsNull || !bounds.mayBeNull())) {
                    return bounds;
                }
                mayBeFalse |= bounds.mayBeFalse();
                mayBeTrue &= bounds.mayBeTrue();
                mayBeNull |= bounds.mayBeNull();
                mayBeError |= bounds.mayBeError();
            }
            return Bounds.ofBoolean(mayBeFalse, mayBeTrue, mayBeNull, mayBeError);
        };
    }

    /** {@code operands} are each branch's condition and result, and then the default. */
    private static Term createCase(List<Term> operands) {
        return (lows, highs) -> {
            Bounds result = Bounds.EMPTY;
            for (int index = 0; index + 1 < operands.size(); index += 2) {
                Bounds condition = operands.get(index).evaluate(lows, highs);
                if (condition.mayBeError()) {
                    return Bounds.UNKNOWN;
                } else if (condition.mayBeTrue()) {
                    result = result.unite(operands.get(index + 1).evaluate(lows, highs));
                }
                if (condition.isAlwaysTrue()) {
                    return result;
                }
            }
            return result.unite(operands.getLast().evaluate(lows, highs));
        };
    }

    private Term createComparison(Expression.Call call) {
        WordComparator comparator =
                WordComparator.forType(call.arguments().getFirst().type());
        WordReader leftWords = findWordReader(call.arguments().getFirst());
        WordReader rightWords = findWordReader(call.arguments().getLast());
        if (leftWords != null && rightWords != null && comparator.isEqualityIdentity()) {
            return createWordComparison(call.function(), comparator, leftWords, rightWords);
        }
        Term leftTerm = createTerm(call.arguments().getFirst());
        Term rightTerm = createTerm(call.arguments().getLast());
        return (lows, highs) -> {
            Bounds left = leftTerm.evaluate(lows, highs);
            Bounds right = rightTerm.evaluate(lows, highs);
            if (left.mayBeError() || right.mayBeError()) {
                return Bounds.UNKNOWN;
            } else if (!left.hasValues() || !right.hasValues()) {
                return Bounds.NULL;
            }
            return decideComparison(
                    call.function(),
                    compareDoubles(left.low(), right.high()),
                    compareDoubles(left.high(), right.low()),
                    left.mayBeNull() || right.mayBeNull());
        };
    }

    /** Compares two operands exactly, which also serves text and integers that a double cannot hold. */
    private Term createWordComparison(
            ScalarFunction function, WordComparator comparator, WordReader left, WordReader right) {
        return (lows, highs) -> {
            long leftLow = left.readWord(lows);
            long leftHigh = left.readWord(highs);
            long rightLow = right.readWord(lows);
            long rightHigh = right.readWord(highs);
            if (Words.isError(leftLow) || Words.isError(rightLow)) {
                return Bounds.UNKNOWN;
            } else if (leftHigh == Words.NULL || rightHigh == Words.NULL) {
                return Bounds.NULL;
            }
            return decideComparison(
                    function,
                    leftLow == Words.NULL ? -1 : comparator.compare(leftLow, rightHigh, pool),
                    rightLow == Words.NULL ? 1 : comparator.compare(leftHigh, rightLow, pool),
                    leftLow == Words.NULL || rightLow == Words.NULL);
        };
    }

    private @Nullable WordReader findWordReader(Expression operand) {
        int stored = predicates.getStoredOperands().indexOf(operand);
        int probe = predicates.getProbeOperands().indexOf(operand);
        if (stored >= 0) {
            return storedWords -> storedWords[stored];
        }
        return probe >= 0 ? _ -> probeWords[probe] : null;
    }

    /** Unlike {@link Double#compare}, takes -0.0 to equal 0.0. */
    private static int compareDoubles(double left, double right) {
        return left == right ? 0 : Double.compare(left, right);
    }

    /** Returns the results of a comparison whose operands' order is at least {@code minOrder} and at most {@code maxOrder}. */
    private static Bounds decideComparison(ScalarFunction function, int minOrder, int maxOrder, boolean mayBeNull) {
        return Bounds.ofBoolean(
                mayHold(function.negateComparison(), minOrder, maxOrder),
                mayHold(function, minOrder, maxOrder),
                mayBeNull,
                false);
    }

    private static boolean mayHold(ScalarFunction function, int minOrder, int maxOrder) {
        return switch (function) {
            case LESS -> minOrder < 0;
            case LESS_OR_EQUAL -> minOrder <= 0;
            case GREATER -> maxOrder > 0;
            case GREATER_OR_EQUAL -> maxOrder >= 0;
            case EQUAL -> minOrder <= 0 && maxOrder >= 0;
            default -> minOrder != 0 || maxOrder != 0;
        };
    }
}
