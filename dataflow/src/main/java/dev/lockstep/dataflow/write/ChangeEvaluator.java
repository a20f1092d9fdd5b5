package dev.lockstep.dataflow.write;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.ColumnAdder;
import dev.lockstep.dataflow.table.RowDescriptions;
import dev.lockstep.dataflow.write.InputMeter.Clause;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.FixedPoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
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
    private final Map<Clause, InputSize> inputSizes = new EnumMap<>(Clause.class);
    private final ChangeShape shape;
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

    ChangeEvaluator(ChangeShape shape, TableDefinition table, long[] initialHashes, ValuePool pool) {
        this.shape = shape;
        this.table = table;
        this.pool = pool;
        kind = shape.getKind();
        hasher = new RowHasher(shape, table, initialHashes, pool);
        ruleInput = new long[2 * table.columns().size()];
        predicate = kind.hasRule() ? createEvaluator(shape.getRule().predicate()) : null;
        if (kind.hasRule()) {
            shape.getRule().assignments().forEach(this::addRuleAssignment);
        } else {
            addPlainAssignments(shape);
        }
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
        if (!admitRow(meter, statementIndex, Clause.PREDICATE, isInterruptible)) {
            return false;
        }
        long condition = predicate == null ? Words.TRUE : predicate.evaluate(ruleInput);
        if (Words.isError(condition)) {
            transaction.recordFailure(statementIndex, hashRow(row), () -> describeError(condition, row, ""));
        }
        if (condition != Words.TRUE
                || !admitRow(meter, statementIndex, Clause.ASSIGNMENTS, isInterruptible)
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

    /** Counts the {@code selection} of stored rows as the input of a costly clause. */
    void meterRows(
            InputMeter meter, int statementIndex, Clause clause, Batch rows, BitSet selection, ValuePool rowPool) {
        meterInputs(
                meter,
                statementIndex,
                clause,
                selection.stream()
                        .<IntToLongFunction>mapToObj(index ->
                                column -> column < rows.getColumnCount() ? rows.getWord(column, index) : Words.NULL)
                        .toList(),
                rowPool);
    }

    /** Counts {@link #ruleInput} if the clause is costly, and returns whether to evaluate that. */
    private boolean admitRow(InputMeter meter, int statementIndex, Clause clause, boolean isInterruptible) {
        if (!meter.isCostly(statementIndex, clause)) {
            return true;
        }
        meterInputs(meter, statementIndex, clause, List.of(column -> ruleInput[column]), pool);
        return !isInterruptible || !meter.exceedsLimit();
    }

    /**
     * Counts the values that a clause reads, given the word of each column of each row. Then it counts the size to which numbers expand
     * them, which takes an evaluation, and so only within the limit.
     */
    private void meterInputs(
            InputMeter meter, int statementIndex, Clause clause, List<IntToLongFunction> rows, ValuePool rowPool) {
        InputSize size = inputSizes.computeIfAbsent(clause, _ -> InputSize.create(listExpressions(clause), pool));
        rows.forEach(words -> meter.addCostlyRow(statementIndex, clause, size.measureValues(words, rowPool)));
        ExpansionEstimator expansion = size.expansion();
        for (int index = 0; expansion != null && index < rows.size() && !meter.exceedsLimit(); index++) {
            IntToLongFunction words = rows.get(index);
            long[] row = new long[ruleInput.length];
            size.columns().stream()
                    .forEach(column ->
                            row[column] = toRuleWord(pool.importWord(words.applyAsLong(column), rowPool), column));
            meter.addCostlyBytes(
                    statementIndex, clause, expansion.estimateBytes(row, size.measureValues(words, rowPool)));
        }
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

    private List<Expression> listExpressions(Clause clause) {
        RowRule rule = shape.getRule();
        return clause == Clause.PREDICATE
                ? List.of(rule.predicate())
                : rule.assignments().stream().map(RowRule.Assignment::value).toList();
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
