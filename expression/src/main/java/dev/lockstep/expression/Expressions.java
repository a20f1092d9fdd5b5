package dev.lockstep.expression;

import dev.lockstep.core.DataType;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.function.Lowering;
import java.time.Instant;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds, inspects and rewrites expression trees. */
public final class Expressions {
    public static final Literal TRUE = new Literal(true, DataType.BOOLEAN);
    public static final Literal FALSE = new Literal(false, DataType.BOOLEAN);

    /** The depth that the binder accepts, and beyond which the planner inlines no column. */
    public static final int MAX_DEPTH = 500;

    private Expressions() {}

    /** Returns the flat conjunction of boolean operands, without duplicates and constant operands. */
    public static Expression and(List<? extends Expression> operands) {
        Set<Expression> conjuncts = new LinkedHashSet<>();
        operands.forEach(operand -> conjuncts.addAll(splitConjuncts(operand)));
        return combineOperands(conjuncts, TRUE, FALSE, And::new);
    }

    public static Expression and(Expression... operands) {
        return and(List.of(operands));
    }

    /** Returns the flat disjunction of boolean operands, without duplicates and constant operands. */
    public static Expression or(List<? extends Expression> operands) {
        Set<Expression> disjuncts = new LinkedHashSet<>();
        operands.forEach(operand -> disjuncts.addAll(operand instanceof Or or ? or.operands() : List.of(operand)));
        return combineOperands(disjuncts, FALSE, TRUE, Or::new);
    }

    public static Expression or(Expression... operands) {
        return or(List.of(operands));
    }

    public static Expression not(Expression operand) {
        if (operand instanceof Call call && call.function() == ScalarFunction.NOT) {
            return call.arguments().getFirst();
        }
        return new Call(ScalarFunction.NOT, List.of(operand), DataType.BOOLEAN);
    }

    public static Expression isNull(Expression operand) {
        return new Call(ScalarFunction.IS_NULL, List.of(operand), DataType.BOOLEAN);
    }

    /** Returns the operands of nested conjunctions; the constant true has none. */
    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof And and) {
            return and.operands().stream()
                    .flatMap(operand -> splitConjuncts(operand).stream())
                    .toList();
        }
        return predicate.equals(TRUE) ? List.of() : List.of(predicate);
    }

    /** Returns a comparison as it is and with its operands exchanged, and nothing for any other expression. */
    public static List<Call> listOrientations(Expression expression) {
        return expression instanceof Call call && call.function().isComparison()
                ? List.of(
                        call,
                        new Call(
                                call.function().swapOperands(), call.arguments().reversed(), call.type()))
                : List.of();
    }

    /** Returns a predicate that selects the same rows, in which a NULL conjunct discards the errors of the others as false does. */
    public static Expression rejectNullConjuncts(Expression predicate) {
        return predicate instanceof And
                ? and(splitConjuncts(predicate).stream()
                        .map(conjunct -> new Expression.Coalesce(List.of(conjunct, FALSE), DataType.BOOLEAN))
                        .toList())
                : predicate;
    }

    /** Applies {@link #rejectNullConjuncts} only if a conjunct can fail, so that other predicates keep their size. */
    public static Expression guardFallibleConjuncts(Expression predicate) {
        return predicate instanceof And && isFallible(predicate) ? rejectNullConjuncts(predicate) : predicate;
    }

    /** Rewrites bottom-up: {@code rule} sees each node after its operands, and must preserve the node's type. */
    public static Expression transform(Expression expression, UnaryOperator<Expression> rule) {
        List<Expression> children = expression.getChildren();
        if (children.isEmpty()) {
            return rule.apply(expression);
        }
        WorkBudget.chargeCurrent(children.size() * WorkBudget.UNITS_PER_ROW);
        Expression[] transformed = new Expression[children.size()];
        for (int index = 0; index < transformed.length; index++) {
            transformed[index] = transform(children.get(index), rule);
        }
        return rule.apply(expression.withChildren(List.of(transformed)));
    }

    /** Replaces each column index by its image under {@code mapping}. */
    public static Expression remapColumns(Expression expression, IntUnaryOperator mapping) {
        return transform(
                expression,
                node -> node instanceof ColumnReference column
                        ? new ColumnReference(mapping.applyAsInt(column.index()), column.type())
                        : node);
    }

    /** Replaces column {@code i} by {@code columns.get(i)}, which composes the expression with a projection. */
    public static Expression substituteColumns(Expression expression, List<? extends Expression> columns) {
        return transform(
                expression, node -> node instanceof ColumnReference column ? columns.get(column.index()) : node);
    }

    /** Replaces {@code now()} by a logical timestamp, which counts milliseconds since 1970. */
    public static Expression bindNow(Expression expression, long timestamp) {
        Literal now = new Literal(Instant.ofEpochMilli(timestamp), DataType.TIMESTAMPTZ);
        return transform(expression, node -> node instanceof Now ? now : node);
    }

    public static BitSet getReferencedColumns(Expression expression) {
        BitSet columns = new BitSet();
        forEachNode(expression, node -> {
            if (node instanceof ColumnReference column) {
                columns.set(column.index());
            }
        });
        return columns;
    }

    /** Visits every node, each before its operands. */
    public static void forEachNode(Expression expression, Consumer<Expression> visitor) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NODE);
        visitor.accept(expression);
        for (Expression child : expression.getChildren()) {
            forEachNode(child, visitor);
        }
    }

    public static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NODE);
        return predicate.test(expression)
                || matchesAny(expression.getChildren(), child -> containsNode(child, predicate));
    }

    /** Unlike a stream, this adds few frames to each level of a recursion over a deep expression. */
    public static boolean matchesAny(List<Expression> expressions, Predicate<Expression> predicate) {
        for (Expression expression : expressions) {
            if (predicate.test(expression)) {
                return true;
            }
        }
        return false;
    }

    public static boolean containsNow(Expression expression) {
        return containsNode(expression, node -> node instanceof Now);
    }

    /** Returns whether the expression may yield an error for an input row that holds no error. */
    public static boolean isFallible(Expression expression) {
        return switch (expression) {
            case Failure _ -> true;
            case Call call -> Lowering.lowerCall(call).canFail();
            case Cast cast -> Lowering.lowerCast(cast).canFail();
            default -> matchesAny(expression.getChildren(), Expressions::isFallible);
        };
    }

    private static Expression combineOperands(
            Set<Expression> operands,
            Literal identity,
            Literal absorbing,
            Function<List<Expression>, Expression> constructor) {
        operands.remove(identity);
        if (operands.contains(absorbing)) {
            return absorbing;
        }
        return switch (operands.size()) {
            case 0 -> identity;
            case 1 -> operands.iterator().next();
            default -> constructor.apply(List.copyOf(operands));
        };
    }

    /** Returns the value whose trailing spaces {@code key} removes for a comparison as bpchar, or null if it is no such key. */
    public static @Nullable Expression findPaddedOperand(Expression key) {
        if (!(key instanceof Expression.Call call
                && call.function() == ScalarFunction.RTRIM
                && call.type().isPaddedText())) {
            return null;
        }
        Expression operand = call.arguments().getFirst();
        return operand instanceof Expression.Cast cast ? cast.getChildren().getFirst() : operand;
    }

    /** Returns the depth of {@code expression} once its columns are replaced by expressions of {@code inputDepths}. Any other column has depth 1. */
    public static int computeDepth(Expression expression, List<Integer> inputDepths) {
        if (expression instanceof ColumnReference column && column.index() < inputDepths.size()) {
            return inputDepths.get(column.index());
        }
        int operandDepth = 0;
        for (Expression operand : expression.getChildren()) {
            operandDepth = Math.max(operandDepth, computeDepth(operand, inputDepths));
        }
        return operandDepth + 1;
    }
}
