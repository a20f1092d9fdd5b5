package dev.lockstep.dataflow.write;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.ColumnAdder;
import dev.lockstep.dataflow.table.RowDescriptions;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.FixedPoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the changes of one shape on single rows, with PostgreSQL's outcome. Where no change fails, the rows end up
 * as the base tables will make them.
 */
final class ChangeEvaluator {
    /** The memory that a value takes in a shard's pool besides its bytes. */
    private static final int VALUE_OVERHEAD_BYTES = 40;

    private final TableDefinition table;
    private final ValuePool pool;
    private final ChangeKind kind;
    private final RowHasher hasher;
    private final @Nullable Evaluator predicate;
    private final @Nullable ExpansionEstimator expansion;
    private final boolean updatesOnConflict;
    private final BitSet readColumns = new BitSet();
    private final List<Assignment> assignments = new ArrayList<>();
    private final long[] ruleInput;
    private final long[] results;

    /** Computes a column's new word from the row and from the words of the change. */
    private interface ValueSource {
        long computeWord(long[] rowWords, long[] changeWords);
    }

    /** @param isComputed whether each row may get another value, which the log does not hold */
    private record Assignment(int column, ValueSource source, ValueChecker checker, boolean isComputed) {}

    ChangeEvaluator(ChangeShape shape, TableDefinition table, ValuePool pool) {
        this.table = table;
        this.pool = pool;
        kind = shape.getKind();
        hasher = new RowHasher(shape, table, pool);
        ruleInput = new long[2 * table.columns().size()];
        predicate = kind.hasRule() ? createEvaluator(shape.getRule().predicate()) : null;
        if (kind.hasRule()) {
            shape.getRule().assignments().forEach(this::addRuleAssignment);
        } else {
            addPlainAssignments(shape);
        }
        expansion = kind.hasRule() ? ExpansionEstimator.create(listExpressions(shape.getRule()), pool) : null;
        updatesOnConflict = kind == ChangeKind.INSERT_ON_CONFLICT
                && !(assignments.isEmpty() && shape.getRule().predicate().equals(Expressions.FALSE));
        results = new long[assignments.size()];
    }

    /** Applies a change to {@code row}, and records its row count or its failure in {@code transaction}.
     *
     * @param isInterruptible whether to leave a row that exceeds the input limit unevaluated. That needs an order of the rows
     *     which all replicas share.
     */
    void applyChange(
            TransactionEvaluation transaction,
            int statementIndex,
            OverlayRow row,
            long[] changeWords,
            boolean isInterruptible) {
        row.beginRead(transaction);
        boolean isCounted = kind.isInsert()
                ? insertRow(transaction, statementIndex, row, changeWords)
                : row.isPresent && editRow(transaction, statementIndex, row, changeWords, isInterruptible);
        if (isCounted == kind.isMultiRow() && kind != ChangeKind.TRUNCATE) {
            transaction.getOffsets().addOffset(statementIndex, isCounted ? 1 : -1);
        }
    }

    private boolean insertRow(
            TransactionEvaluation transaction, int statementIndex, OverlayRow row, long[] changeWords) {
        if (!row.isPresent) {
            row.beginWrite(transaction, statementIndex);
            System.arraycopy(changeWords, 0, row.words, 0, row.width);
            row.isPresent = true;
            return true;
        }
        if (kind == ChangeKind.INSERT) {
            transaction.recordFailure(
                    statementIndex,
                    hashRow(row),
                    () -> LockstepException.format(
                            ErrorCode.UNIQUE_VIOLATION,
                            "duplicate key value violates unique constraint \"%s_pkey\": key %s already exists",
                            table.name(),
                            describeKey(row)));
            return false;
        }
        if (updatesOnConflict && row.writer == transaction && row.writerStatementIndex == statementIndex) {
            transaction.recordFailure(
                    statementIndex,
                    hashRow(row),
                    () -> LockstepException.format(
                            ErrorCode.CARDINALITY_VIOLATION,
                            "ON CONFLICT DO UPDATE command cannot affect row a second time: key %s is proposed twice",
                            describeKey(row)));
            return false;
        }
        System.arraycopy(changeWords, 0, row.words, row.width, row.width);
        return editRow(transaction, statementIndex, row, changeWords, true);
    }

    private boolean editRow(
            TransactionEvaluation transaction,
            int statementIndex,
            OverlayRow row,
            long[] changeWords,
            boolean isInterruptible) {
        loadRuleInput(row);
        InputMeter meter = transaction.getInputMeter();
        boolean hasCostlyPredicate = meter.hasCostlyPredicate(statementIndex);
        if (hasCostlyPredicate && !admitRow(meter, isInterruptible)) {
            return false;
        }
        long condition = predicate == null ? Words.TRUE : predicate.evaluate(ruleInput);
        if (Words.isError(condition)) {
            transaction.recordFailure(statementIndex, hashRow(row), () -> describeError(condition, row, ""));
        }
        if (condition != Words.TRUE
                || (meter.isCostly(statementIndex) && !hasCostlyPredicate && !admitRow(meter, isInterruptible))
                || !computeResults(transaction, statementIndex, row, changeWords)) {
            return false;
        }
        RowDigests digests = transaction.findDigests();
        if (digests != null && kind != ChangeKind.TRUNCATE) {
            digests.addRow(statementIndex, row, hasher);
        }
        row.beginWrite(transaction, statementIndex);
        row.isPresent = !kind.isDelete();
        for (int index = 0; index < results.length; index++) {
            Assignment assignment = assignments.get(index);
            if (assignment.isComputed
                    && transaction.isNewStatement(statementIndex)
                    && Words.isHandle(results[index])
                    && results[index] != row.words[assignment.column]) {
                transaction.addGrowth(pool.getByteCount(results[index]) + VALUE_OVERHEAD_BYTES);
            }
            row.words[assignment.column] = results[index];
        }
        return true;
    }

    /** Returns the size of the values that the rule reads, given the word of each column, plus that to which numbers expand them. */
    long measureInput(IntToLongFunction words, ValuePool wordPool) {
        long inputBytes = readColumns.stream()
                .mapToLong(words)
                .filter(Words::isHandle)
                .map(wordPool::getByteCount)
                .sum();
        if (expansion == null) {
            return inputBytes;
        }
        long[] row = new long[ruleInput.length];
        readColumns.stream()
                .forEach(column ->
                        row[column] = toRuleWord(pool.importWord(words.applyAsLong(column), wordPool), column));
        return inputBytes + expansion.estimateBytes(row, inputBytes);
    }

    /** Counts {@link #ruleInput}, and returns whether to evaluate it. */
    private boolean admitRow(InputMeter meter, boolean isInterruptible) {
        meter.addCostlyRow(measureInput(column -> ruleInput[column], pool));
        return !isInterruptible || !meter.exceedsLimit();
    }

    /** Fills {@link #results}, and returns false if an assignment fails. */
    private boolean computeResults(
            TransactionEvaluation transaction, int statementIndex, OverlayRow row, long[] changeWords) {
        for (int index = 0; index < results.length; index++) {
            Assignment assignment = assignments.get(index);
            long word = assignment.source.computeWord(row.words, changeWords);
            results[index] = word;
            if (Words.isError(word)) {
                transaction.recordFailure(
                        statementIndex,
                        hashRow(row),
                        () -> describeError(
                                word,
                                row,
                                "cannot assign column \"%s\": "
                                        .formatted(table.columns()
                                                .get(assignment.column)
                                                .name())));
                return false;
            }
            try {
                assignment.checker.checkWord(word, false, pool);
            } catch (LockstepException violation) {
                transaction.recordFailure(statementIndex, hashRow(row), () -> violation);
                return false;
            }
        }
        return true;
    }

    /** Copies the columns that the rule reads. */
    private void loadRuleInput(OverlayRow row) {
        for (int column = readColumns.nextSetBit(0); column >= 0; column = readColumns.nextSetBit(column + 1)) {
            ruleInput[column] = toRuleWord(row.words[column], column);
        }
    }

    /** An exact sum that is out of range is an error to a rule. */
    private long toRuleWord(long word, int column) {
        DataType type = table.columns().get(column % table.columns().size()).type();
        return type.isFixedPoint() && !Words.isNullOrError(word) ? FixedPoint.checkRange(word, type, pool) : word;
    }

    /** Names the row only if the statement reads columns, because its user may otherwise lack the privilege to see keys. */
    private LockstepException describeError(long errorWord, OverlayRow row, String prefix) {
        ErrorCode code = Words.toError(errorWord);
        long[] words = row.words.clone();
        readColumns.stream().forEach(column -> words[column] = ruleInput[column]);
        return new LockstepException(
                code,
                prefix
                        + (kind.isBroadcast() && readColumns.isEmpty()
                                ? code.getDescription()
                                : RowDescriptions.describeError(table, words, readColumns.stream(), errorWord, pool)));
    }

    private String describeKey(OverlayRow row) {
        return RowDescriptions.describeKey(table, row.words, pool);
    }

    private long hashRow(OverlayRow row) {
        long hash = Hashing.SEED;
        for (int column = 0; column < row.width; column++) {
            if (!table.hasPrimaryKey() || table.primaryKey().contains(column)) {
                hash = Hashing.combine(hash, pool.hash(row.words[column]));
            }
        }
        return hash;
    }

    private static List<Expression> listExpressions(RowRule rule) {
        return Stream.concat(
                        Stream.of(rule.predicate()), rule.assignments().stream().map(RowRule.Assignment::value))
                .toList();
    }

    private Evaluator createEvaluator(Expression expression) {
        readColumns.or(Expressions.getReferencedColumns(expression));
        return Evaluator.create(expression, pool);
    }

    private void addRuleAssignment(RowRule.Assignment assignment) {
        Expression value = assignment.value();
        Evaluator evaluator = createEvaluator(value);
        boolean isComputed = !(value instanceof Expression.ColumnReference)
                && !Expressions.getReferencedColumns(value).isEmpty();
        addAssignment(assignment.columnIndex(), (_, _) -> evaluator.evaluate(ruleInput), isComputed);
    }

    private void addPlainAssignments(ChangeShape shape) {
        for (int column : shape.getSetColumns()) {
            int wordIndex = table.primaryKey().size() + assignments.size();
            addAssignment(column, (_, changeWords) -> changeWords[wordIndex], false);
        }
        for (int column : shape.getAddColumns()) {
            int wordIndex = table.primaryKey().size() + assignments.size();
            ColumnAdder adder = new ColumnAdder(table.columns().get(column).type(), pool);
            addAssignment(
                    column, (rowWords, changeWords) -> adder.add(rowWords[column], changeWords[wordIndex]), false);
        }
    }

    private void addAssignment(int column, ValueSource source, boolean isComputed) {
        assignments.add(new Assignment(column, source, new ValueChecker(table, column), isComputed));
    }
}
