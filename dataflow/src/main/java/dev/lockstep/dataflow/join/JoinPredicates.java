package dev.lockstep.dataflow.join;

import dev.lockstep.core.TypeKind;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The conjuncts of a join's residual and the comparisons that it outputs, as one stored side sees them. An operand is a maximal
 * subexpression over only the stored row, or over only the probing row of the other side.
 */
final class JoinPredicates {
    /** A conjunct that bounds a stored operand by a probe operand, both given by index. */
    record Limit(int storedOperand, int probeOperand, boolean isUpper) {}

    private final boolean storesLeft;
    private final int leftCount;
    private final int conjunctCount;
    private final List<Expression> predicates;
    private final List<Expression> storedOperands = new ArrayList<>();
    private final List<Expression> probeOperands = new ArrayList<>();

    /** For each predicate, the indexes of its probe operands. */
    private final List<IntList> probeOperandsByPredicate = new ArrayList<>();

    /** For each predicate, the indexes of the stored operands whose bounds may decide it. */
    private final List<IntList> sortOperandsByPredicate = new ArrayList<>();

    JoinPredicates(Expression residual, List<Expression> comparisons, int leftCount, boolean storesLeft) {
        this.storesLeft = storesLeft;
        this.leftCount = leftCount;
        List<Expression> conjuncts = Expressions.splitConjuncts(Expressions.and(residual));
        this.conjunctCount = conjuncts.size();
        this.predicates = Stream.concat(conjuncts.stream(), comparisons.stream())
                .distinct()
                .toList();
        for (Expression predicate : predicates) {
            probeOperandsByPredicate.add(new IntArrayList());
            sortOperandsByPredicate.add(new IntArrayList());
            collectOperands(predicate, true);
        }
    }

    /** Returns the conjuncts of the residual, and then the other comparisons. */
    List<Expression> getPredicates() {
        return predicates;
    }

    int getConjunctCount() {
        return conjunctCount;
    }

    List<Expression> getStoredOperands() {
        return storedOperands;
    }

    List<Expression> getProbeOperands() {
        return probeOperands;
    }

    /** Returns the limits whose inline words compare as numbers. */
    List<Limit> listLimits() {
        return listOrderComparisons().stream()
                .filter(call -> WordComparator.forType(
                                call.arguments().getFirst().type())
                        .isInlineOrdered())
                .map(this::toLimit)
                .toList();
    }

    /** Returns the conjuncts that compare the order of two operands, each with the stored operand first. */
    List<Expression.Call> listOrderComparisons() {
        return predicates.subList(0, conjunctCount).stream()
                .flatMap(conjunct -> Expressions.listOrientations(conjunct).stream())
                .filter(call -> call.function().isOrderComparison()
                        && storedOperands.contains(call.arguments().getFirst())
                        && probeOperands.contains(call.arguments().getLast())
                        && !Expressions.getReferencedColumns(call.arguments().getLast())
                                .isEmpty())
                .toList();
    }

    /** Converts an element of {@link #listOrderComparisons}. */
    Limit toLimit(Expression.Call call) {
        return new Limit(
                storedOperands.indexOf(call.arguments().getFirst()),
                probeOperands.indexOf(call.arguments().getLast()),
                call.function() == ScalarFunction.LESS || call.function() == ScalarFunction.LESS_OR_EQUAL);
    }

    /** Returns an evaluator of {@code operands} on rows of their own side. */
    ColumnEvaluator createEvaluator(List<Expression> operands, OperatorContext context) {
        return new ColumnEvaluator(
                operands.stream()
                        .map(operand -> Expressions.remapColumns(
                                operand, column -> column < leftCount ? column : column - leftCount))
                        .toList(),
                context);
    }

    /** Returns the indexes of the predicates that read an operand in which the probes at {@code probe} and after it differ. */
    int[] listChangedPredicates(long[][] probeWords, int probe) {
        IntList changed = new IntArrayList(predicates.size());
        for (int predicate = 0; predicate < predicates.size(); predicate++) {
            for (int operand : probeOperandsByPredicate.get(predicate)) {
                if (probeWords[operand][probe] != probeWords[operand][probe + 1]) {
                    changed.add(predicate);
                    break;
                }
            }
        }
        return changed.toIntArray();
    }

    /** Returns the index of the stored operand that decides most of the given predicates, or -1 if none decides any. */
    int chooseSortOperand(int[] predicateIndexes) {
        int[] counts = new int[storedOperands.size()];
        int best = -1;
        for (int predicate : predicateIndexes) {
            for (int operand : sortOperandsByPredicate.get(predicate)) {
                counts[operand]++;
                best = best < 0 || counts[operand] > counts[best] ? operand : best;
            }
        }
        return best;
    }

    private void collectOperands(Expression expression, boolean isBounded) {
        if (!readsSide(expression, storesLeft)) {
            probeOperandsByPredicate.getLast().add(addOperand(expression, probeOperands));
        } else if (!readsSide(expression, !storesLeft)) {
            int operand = addOperand(expression, storedOperands);
            if (isBounded && expression.type().kind() != TypeKind.BOOLEAN) {
                sortOperandsByPredicate.getLast().add(operand);
            }
        } else {
            boolean areChildrenBounded =
                    isBounded && BoundsEvaluator.isSupported(expression) && !isComputedEquality(expression);
            expression.getChildren().forEach(child -> collectOperands(child, areChildrenBounded));
        }
    }

    /** Returns whether {@code expression} tests a function of both sides for equality, which does not warrant an index. */
    private boolean isComputedEquality(Expression expression) {
        return expression instanceof Expression.Call call
                && call.function().isComparison()
                && !call.function().isOrderComparison()
                && call.arguments().stream().anyMatch(operand -> readsSide(operand, true) && readsSide(operand, false));
    }

    private boolean readsSide(Expression expression, boolean isLeft) {
        return Expressions.getReferencedColumns(expression).stream().anyMatch(column -> (column < leftCount) == isLeft);
    }

    private static int addOperand(Expression operand, List<Expression> operands) {
        if (!operands.contains(operand)) {
            operands.add(operand);
        }
        return operands.indexOf(operand);
    }
}
