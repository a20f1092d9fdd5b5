package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of a simple predicate: comparisons of columns and literals, and logical combinations of them. It computes
 * whole columns in loops that vectorize, and needs no code generation. It gives up on a
 * chunk that has an error in an operand, or a NULL or handle where the operation needs an inline word.
 */
public record VectorFunction(Operation operation, List<VectorFunction> operands, long argument) {
    /** Each operand takes a scratch column. */
    private static final int MAX_OPERAND_COUNT = 16;

    private static final long[] NULLS =
            LongStream.generate(() -> Words.NULL).limit(Scratch.CHUNK_ROWS).toArray();

    public VectorFunction {
        // With one class of list, the calls on it are inlined.
        operands = new ArrayList<>(operands);
    }

    /** The argument is the index of a COLUMN and the word of a CONSTANT. */
    public enum Operation {
        COLUMN,
        CONSTANT,
        ABS,
        NOT,
        AND,
        OR,
        LESS,
        EQUAL,
        NOT_DISTINCT,
        /** True for an operand without errors, which plans express by comparing it with itself. */
        ERROR_CHECK
    }

    /** Returns the function, or null if the expression has another form. */
    public static @Nullable VectorFunction tryCreate(Expression expression, ValuePool pool) {
        if (expression instanceof ColumnReference column) {
            return new VectorFunction(Operation.COLUMN, List.of(), column.index());
        }
        if (expression instanceof Literal literal) {
            long word = Evaluator.evaluateConstant(literal, pool);
            return Words.isHandle(word) ? null : createConstant(word);
        }
        if (expression.getChildren().size() > MAX_OPERAND_COUNT) {
            return null;
        }
        List<VectorFunction> operands = new ArrayList<>();
        for (Expression child : expression.getChildren()) {
            VectorFunction operand = tryCreate(child, pool);
            if (operand == null) {
                return null;
            }
            operands.add(operand);
        }
        return switch (expression) {
            case Expression.And _ -> new VectorFunction(Operation.AND, operands, 0);
            case Expression.Or _ -> new VectorFunction(Operation.OR, operands, 0);
            // The result of an operation is never NULL.
            case Expression.Coalesce _ -> operands.getFirst().operands.isEmpty() ? null : operands.getFirst();
            case Call call -> tryCreateCall(call, operands);
            default -> null;
        };
    }

    private static @Nullable VectorFunction tryCreateCall(Call call, List<VectorFunction> operands) {
        boolean isOrdered = !operands.isEmpty()
                && WordComparator.forType(call.arguments().getFirst().type()).isInlineOrdered();
        return switch (call.function()) {
            case NOT -> negate(operands.getFirst());
            case IS_NULL ->
                new VectorFunction(Operation.NOT_DISTINCT, List.of(operands.getFirst(), createConstant(Words.NULL)), 0);
            case IS_NOT_DISTINCT_FROM ->
                operands.getFirst().equals(operands.getLast())
                        ? new VectorFunction(Operation.ERROR_CHECK, List.of(operands.getFirst()), 0)
                        : new VectorFunction(Operation.NOT_DISTINCT, operands, 0);
            case EQUAL -> new VectorFunction(Operation.EQUAL, operands, 0);
            case NOT_EQUAL -> negate(new VectorFunction(Operation.EQUAL, operands, 0));
            case LESS -> isOrdered ? createLess(operands) : null;
            case GREATER -> isOrdered ? createLess(operands.reversed()) : null;
            case GREATER_OR_EQUAL -> isOrdered ? negate(createLess(operands)) : null;
            case LESS_OR_EQUAL -> isOrdered ? negate(createLess(operands.reversed())) : null;
            case ABS ->
                call.type().kind() == TypeKind.NUMERIC && call.type().isFixedPoint()
                        ? new VectorFunction(Operation.ABS, operands, 0)
                        : null;
            default -> null;
        };
    }

    private static VectorFunction createConstant(long word) {
        return new VectorFunction(Operation.CONSTANT, List.of(), word);
    }

    private static VectorFunction createLess(List<VectorFunction> operands) {
        return new VectorFunction(Operation.LESS, operands, 0);
    }

    private static VectorFunction negate(VectorFunction operand) {
        return new VectorFunction(Operation.NOT, List.of(operand), 0);
    }

    /** Returns the column of results, which must not be modified, or null to give up. */
    public long @Nullable [] tryEvaluate(Batch rows, Scratch scratch) {
        if (operation == Operation.COLUMN) {
            return rows.getColumn((int) argument);
        }
        int count = rows.getRowCount();
        if (operation == Operation.CONSTANT && (argument == 0 || argument == Words.NULL)) {
            return argument == 0 ? Sums.ZEROS : NULLS;
        }
        long[] results = scratch.allocateColumn();
        long mark = scratch.getMark();
        long[][] inputs = new long[operands.size()][];
        for (int index = 0; index < inputs.length; index++) {
            long[] words = operands.get(index).tryEvaluate(rows, scratch);
            if (words == null || !accepts(operands.get(index), words, count)) {
                return null;
            }
            inputs[index] = words;
        }
        computeResults(inputs, count, results);
        scratch.release(mark);
        return results;
    }

    private boolean accepts(VectorFunction operand, long[] words, int count) {
        if (!operand.operands.isEmpty()) {
            return true;
        }
        int checkedCount = operand.operation == Operation.CONSTANT ? 1 : count;
        return switch (operation) {
            case NOT_DISTINCT, ERROR_CHECK -> !Words.containsError(words, checkedCount);
            case EQUAL -> !Words.containsNullOrError(words, checkedCount);
            default -> Handles.areInline(words, 0, checkedCount);
        };
    }

    private void computeResults(long[][] inputs, int count, long[] results) {
        switch (operation) {
            case COLUMN, CONSTANT -> Arrays.fill(results, 0, count, argument);
            case ERROR_CHECK -> Arrays.fill(results, 0, count, Words.TRUE);
            case ABS -> computeAbs(inputs[0], count, results);
            case NOT -> computeNot(inputs[0], count, results);
            case AND -> computeAnd(inputs, count, results);
            case OR -> computeOr(inputs, count, results);
            case LESS -> computeLess(inputs[0], inputs[1], count, results);
            case EQUAL, NOT_DISTINCT -> computeEqual(inputs[0], inputs[1], count, results);
        }
    }

    private static void computeAbs(long[] words, int count, long[] results) {
        for (int row = 0; row < count; row++) {
            results[row] = Math.abs(words[row]);
        }
    }

    private static void computeNot(long[] words, int count, long[] results) {
        for (int row = 0; row < count; row++) {
            results[row] = words[row] ^ Words.TRUE;
        }
    }

    private static void computeAnd(long[][] inputs, int count, long[] results) {
        Arrays.fill(results, 0, count, Words.TRUE);
        for (long[] words : inputs) {
            for (int row = 0; row < count; row++) {
                results[row] &= words[row];
            }
        }
    }

    private static void computeOr(long[][] inputs, int count, long[] results) {
        Arrays.fill(results, 0, count, Words.FALSE);
        for (long[] words : inputs) {
            for (int row = 0; row < count; row++) {
                results[row] |= words[row];
            }
        }
    }

    /** The result is the sign of the difference, corrected for overflow. */
    private static void computeLess(long[] left, long[] right, int count, long[] results) {
        for (int row = 0; row < count; row++) {
            long difference = left[row] - right[row];
            results[row] = (difference ^ ((left[row] ^ right[row]) & (difference ^ left[row]))) >>> (Long.SIZE - 1);
        }
    }

    private static void computeEqual(long[] left, long[] right, int count, long[] results) {
        for (int row = 0; row < count; row++) {
            long difference = left[row] ^ right[row];
            results[row] = ((difference - 1) & ~difference) >>> (Long.SIZE - 1);
        }
    }
}
