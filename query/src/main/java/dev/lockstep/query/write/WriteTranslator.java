package dev.lockstep.query.write;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.RowCursor;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.Assignment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns INSERT, UPDATE, DELETE and TRUNCATE into changes.
 *
 * @param nowTimestamp gives the value of {@code now()}, and may block
 */
public record WriteTranslator(PendingWrites writes, LongSupplier nowTimestamp) {
    /** Inserts {@code rows}, which have all columns of {@code table}, and closes them. */
    public PendingStatement addInsert(
            TableDefinition table, RowCursor rows, Statement.@Nullable ConflictAction action) {
        try (rows) {
            ChangeShape shape = action == null
                    ? ChangeShape.forInsert(table)
                    : ChangeShape.forInsertOnConflict(table, createRule(action.assignments(), action.predicate()));
            ValueChecker[] checkers = new ValueChecker[table.columns().size()];
            Arrays.setAll(checkers, column -> new ValueChecker(table, column));
            long[] words = new long[checkers.length];
            writes.beginStatement(table, "INSERT 0");
            for (Batch batch; (batch = rows.fetchBatch()) != null; ) {
                for (int row = 0; row < batch.getRowCount(); row++) {
                    for (int column = 0; column < words.length; column++) {
                        words[column] = writes.getPool().importWord(batch.getWord(column, row), rows.getPool());
                        checkers[column].checkWord(words[column], false, writes.getPool());
                    }
                    writes.addChange(shape, words);
                }
            }
            return writes.endStatement();
        }
    }

    public PendingStatement addInsert(Statement.Insert insert) {
        TableDefinition table = insert.table().definition();
        Statement.ConflictAction action = insert.onConflict();
        writes.beginStatement(table, "INSERT 0");
        if (action == null) {
            insert.rows().forEach(this::addRow);
        } else {
            ChangeShape shape =
                    ChangeShape.forInsertOnConflict(table, createRule(action.assignments(), action.predicate()));
            insert.rows().forEach(row -> addChange(table, shape, row));
        }
        return writes.endStatement();
    }

    public PendingStatement addUpdate(Statement.Update update) {
        TableDefinition table = update.table().definition();
        Statement.KeySelection selection = update.selection();
        if (selection != null && selection.omitsPaddedKeys()) {
            reportAbsentKeys(table, selection.keys(), update.assignments());
            writes.beginStatement(table, "UPDATE");
            addTrimmedKeys(
                    table,
                    ChangeShape.forUpdateByTrimmedKey(table, createRule(update.assignments(), update.predicate())),
                    selection);
            return writes.endStatement();
        }
        writes.beginStatement(table, "UPDATE");
        if (selection == null) {
            writes.addChange(ChangeShape.forUpdateWhere(table, createRule(update.assignments(), update.predicate())));
            return writes.endStatement();
        }
        ChangeShape ruleShape = null;
        for (List<Literal> key : selection.keys()) {
            if (!selection.isExact() && tryAddInexactKey(table, key, update.assignments())) {
                continue;
            }
            if (ruleShape == null && !(selection.isExact() && tryAddPlainUpdate(table, key, update.assignments()))) {
                Expression predicate = selection.isExact() ? Expressions.TRUE : update.predicate();
                ruleShape = ChangeShape.forUpdateByRule(table, createRule(update.assignments(), predicate));
            }
            if (ruleShape != null) {
                addChange(table, ruleShape, key);
            }
        }
        return writes.endStatement();
    }

    public PendingStatement addDelete(Statement.Delete delete) {
        TableDefinition table = delete.table().definition();
        Statement.KeySelection selection = delete.selection();
        Expression predicate = bindPredicate(delete.predicate());
        writes.beginStatement(table, "DELETE");
        if (selection == null) {
            writes.addChange(ChangeShape.forDeleteWhere(table, predicate));
        } else if (selection.omitsPaddedKeys()) {
            addTrimmedKeys(table, ChangeShape.forDeleteByTrimmedKey(table, predicate), selection);
        } else {
            ChangeShape shape =
                    selection.isExact() ? ChangeShape.forDelete(table) : ChangeShape.forDeleteByRule(table, predicate);
            selection.keys().forEach(key -> addChange(table, shape, key));
        }
        return writes.endStatement();
    }

    public void addTruncate(CatalogTable table) {
        writes.beginStatement(table.definition(), "TRUNCATE");
        writes.addChange(ChangeShape.forTruncate(table.definition()));
        writes.endStatement();
    }

    /** Returns whether {@code assignments} only add constants to columns, and so overwrite no value. */
    public static boolean hasOnlyIncrements(List<Statement.Assignment> assignments) {
        return assignments.stream().allMatch(assignment -> Increments.findAddend(assignment) != null);
    }

    /** Evaluates an expression that has no column references, and throws its runtime error. */
    static long evaluate(Expression expression, LongSupplier nowTimestamp, ValuePool pool) {
        long word = Evaluator.evaluateConstant(bindNow(expression, nowTimestamp), pool);
        if (Words.isError(word)) {
            throw LockstepException.fromErrorWord(word);
        }
        return word;
    }

    private long evaluate(Expression expression) {
        return evaluate(expression, nowTimestamp, writes.getPool());
    }

    private void addRow(List<Expression> row) {
        ChangeDraft draft = writes.openDraft();
        for (int column = 0; column < row.size(); column++) {
            draft.putWord(Role.VALUE, column, evaluate(row.get(column)));
        }
        draft.appendInsert();
        writes.finishChange(ChangeKind.INSERT);
    }

    private void addChange(TableDefinition table, ChangeShape shape, List<? extends Expression> values) {
        List<Integer> columns = shape.getWordColumns(table);
        long[] words = new long[values.size()];
        for (int index = 0; index < words.length; index++) {
            words[index] = evaluate(values.get(index));
            ValueChecker.forChange(shape.getKind(), table, columns.get(index))
                    .checkWord(words[index], false, writes.getPool());
        }
        writes.addChange(shape, words);
    }

    private void addTrimmedKeys(TableDefinition table, ChangeShape shape, Statement.KeySelection selection) {
        selection.listTrimmedKeys(table).forEach(key -> addChange(table, shape, key));
    }

    /**
     * Adds the missed update of a key with too many decimal places, which has no word. NULL stands for such a value, and the rule's
     * predicate equates its column with it.
     */
    private boolean tryAddInexactKey(TableDefinition table, List<Literal> key, List<Assignment> assignments) {
        List<Literal> words = new ArrayList<>(key);
        List<Expression> equalities = new ArrayList<>();
        for (int index = 0; index < key.size(); index++) {
            int column = table.primaryKey().get(index);
            DataType type = table.columns().get(column).type();
            if (Statement.KeySelection.exceedsScale(key.get(index), type)) {
                words.set(index, new Literal(null, type));
                equalities.add(
                        Calls.bind(ScalarFunction.EQUAL, new Expression.ColumnReference(column, type), key.get(index)));
            }
        }
        if (equalities.isEmpty()) {
            return false;
        }
        addChange(
                table,
                ChangeShape.forUpdateByRule(table, createReportingRule(assignments, Expressions.and(equalities))),
                words);
        return true;
    }

    /** Adds statements that change no row, but record those of {@code keys} that are absent as missed updates. */
    private void reportAbsentKeys(TableDefinition table, List<List<Literal>> keys, List<Assignment> assignments) {
        Map<List<Integer>, List<List<Literal>>> keysByPaddedColumns = new LinkedHashMap<>();
        writes.beginStatement(table, "UPDATE");
        ChangeShape exactShape =
                ChangeShape.forUpdateByRule(table, createReportingRule(assignments, Expressions.FALSE));
        for (List<Literal> key : removeRepeatedKeys(table, keys)) {
            if (tryAddInexactKey(table, key, assignments)) {
                continue;
            }
            List<Integer> paddedColumns = listPaddedColumns(table, key);
            if (paddedColumns.isEmpty()) {
                addChange(table, exactShape, key);
            } else {
                keysByPaddedColumns
                        .computeIfAbsent(paddedColumns, _ -> new ArrayList<>())
                        .add(key);
            }
        }
        writes.endStatement();

        writes.beginStatement(table, "UPDATE");
        keysByPaddedColumns.forEach((columns, paddedKeys) -> {
            Expression predicate = Expressions.and(columns.stream()
                    .map(column -> Expressions.isNull(new Expression.ColumnReference(
                            column, table.columns().get(column).type())))
                    .toList());
            ChangeShape shape = ChangeShape.forPaddedKeyProbe(table, createReportingRule(assignments, predicate));
            paddedKeys.forEach(key -> addChange(table, shape, key));
        });
        writes.endStatement();
    }

    /** Omits a key if another has the same values and a subset of its bpchar columns, and so is absent whenever it is. */
    private static List<List<Literal>> removeRepeatedKeys(TableDefinition table, List<List<Literal>> keys) {
        Function<List<Literal>, List<?>> listValues =
                key -> key.stream().map(Literal::value).toList();
        Map<List<?>, List<List<Literal>>> keysByValues = keys.stream().collect(Collectors.groupingBy(listValues));
        return keys.stream()
                .filter(key -> keysByValues.getOrDefault(listValues.apply(key), List.of()).stream()
                        .noneMatch(other -> !other.equals(key)
                                && isProperSubset(listPaddedColumns(table, other), listPaddedColumns(table, key))))
                .toList();
    }

    private static boolean isProperSubset(List<Integer> subset, List<Integer> superset) {
        return subset.size() < superset.size() && superset.containsAll(subset);
    }

    private static List<Integer> listPaddedColumns(TableDefinition table, List<Literal> key) {
        return IntStream.range(0, key.size())
                .filter(index -> key.get(index).type().isPaddedText())
                .mapToObj(table.primaryKey()::get)
                .toList();
    }

    /** Returns a rule that changes no row, so only its assigned columns matter. */
    private static RowRule createReportingRule(List<Assignment> assignments, Expression predicate) {
        List<RowRule.Assignment> columns = assignments.stream()
                .map(assignment -> new RowRule.Assignment(
                        assignment.columnIndex(),
                        new Literal(null, assignment.value().type())))
                .toList();
        return new RowRule(columns, predicate);
    }

    /** Adds an update that only sets constants and adds amounts, which workers apply without evaluating a rule. */
    private boolean tryAddPlainUpdate(TableDefinition table, List<Literal> key, List<Assignment> assignments) {
        ChangeDraft draft = writes.openDraft();
        for (Assignment assignment : assignments) {
            int column = assignment.columnIndex();
            if (Expressions.getReferencedColumns(assignment.value()).isEmpty()) {
                long word = evaluate(assignment.value());
                // A NULL violates its constraint only if a row matches, which a rule finds out.
                if (word == Words.NULL && !table.columns().get(column).nullable()) {
                    return false;
                }
                draft.putWord(Role.VALUE, column, word);
                continue;
            }
            BigDecimal addend = Increments.findAddend(assignment);
            if (addend == null) {
                return false;
            }
            boolean isInteger = assignment.value().type().isInteger();
            draft.putValue(Role.ADDEND, column, isInteger ? (Object) addend.longValueExact() : addend);
        }
        for (int index = 0; index < key.size(); index++) {
            draft.putWord(Role.KEY, table.primaryKey().get(index), evaluate(key.get(index)));
        }
        draft.appendUpdate();
        writes.finishChange(ChangeKind.UPDATE);
        return true;
    }

    private RowRule createRule(List<Assignment> assignments, Expression predicate) {
        return new RowRule(
                assignments.stream()
                        .map(assignment -> new RowRule.Assignment(
                                assignment.columnIndex(), bindNow(assignment.value(), nowTimestamp)))
                        .toList(),
                bindPredicate(predicate));
    }

    /** The guard is part of the logged rule, so that the rules of earlier releases replay with their outcomes. */
    private Expression bindPredicate(Expression predicate) {
        return Expressions.guardFallibleConjuncts(bindNow(predicate, nowTimestamp));
    }

    private static Expression bindNow(Expression expression, LongSupplier nowTimestamp) {
        return Expressions.containsNow(expression)
                ? Expressions.bindNow(expression, nowTimestamp.getAsLong())
                : expression;
    }
}
