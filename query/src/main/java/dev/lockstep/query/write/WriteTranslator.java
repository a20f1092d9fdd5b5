package dev.lockstep.query.write;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.Assignment;
import java.math.BigDecimal;
import java.util.List;

/**
 * Turns INSERT, UPDATE, DELETE and TRUNCATE into changes. Each method returns the command tag, whose row count is the
 * number of changes: a write is acknowledged before it is applied, so the number of matching rows is not known.
 *
 * @param nowTimestamp the value of {@code now()}
 */
public record WriteTranslator(PendingWrites writes, long nowTimestamp) {
    public String addInsert(Statement.Insert insert) {
        TableDefinition table = insert.table().definition();
        Statement.ConflictAction action = insert.onConflict();
        if (action == null || !table.hasPrimaryKey()) {
            insert.rows().forEach(row -> addRow(table, row));
        } else {
            ChangeShape shape =
                    ChangeShape.forInsertOnConflict(table, createRule(action.assignments(), action.predicate()));
            insert.rows().forEach(row -> addChange(table, shape, row));
        }
        return "INSERT 0 " + insert.rows().size();
    }

    public String addUpdate(Statement.Update update) {
        TableDefinition table = update.table().definition();
        Statement.KeySelection selection = update.selection();
        if (selection == null) {
            writes.addChange(ChangeShape.forUpdateWhere(table, createRule(update.assignments(), update.predicate())));
            return "UPDATE 1";
        }
        ChangeShape ruleShape = null;
        for (List<Literal> key : selection.keys()) {
            if (ruleShape == null && !(selection.isExact() && tryAddPlainUpdate(table, key, update.assignments()))) {
                Expression predicate = selection.isExact() ? Expressions.TRUE : update.predicate();
                ruleShape = ChangeShape.forUpdateByRule(table, createRule(update.assignments(), predicate));
            }
            if (ruleShape != null) {
                addChange(table, ruleShape, key);
            }
        }
        return "UPDATE " + selection.keys().size();
    }

    public String addDelete(Statement.Delete delete) {
        TableDefinition table = delete.table().definition();
        Statement.KeySelection selection = delete.selection();
        if (selection == null || !selection.isExact()) {
            writes.addChange(ChangeShape.forDeleteWhere(table, Expressions.bindNow(delete.predicate(), nowTimestamp)));
            return "DELETE 1";
        }
        ChangeShape shape = ChangeShape.forDelete(table);
        selection.keys().forEach(key -> addChange(table, shape, key));
        return "DELETE " + selection.keys().size();
    }

    public String addTruncate(Statement.Truncate truncate) {
        for (CatalogTable table : truncate.tables()) {
            writes.addChange(ChangeShape.forDeleteWhere(table.definition(), Expressions.TRUE));
        }
        return "TRUNCATE TABLE";
    }

    /** Evaluates an expression that has no column references, and throws its runtime error. */
    static long evaluate(Expression expression, long nowTimestamp, ValuePool pool) {
        long word = Evaluator.evaluateConstant(Expressions.bindNow(expression, nowTimestamp), pool);
        if (Words.isError(word)) {
            throw LockstepException.fromErrorWord(word);
        }
        return word;
    }

    private long evaluate(Expression expression) {
        return evaluate(expression, nowTimestamp, writes.getPool());
    }

    private void addRow(TableDefinition table, List<Expression> row) {
        ChangeDraft draft = writes.openDraft(table);
        for (int column = 0; column < row.size(); column++) {
            draft.putWord(Role.VALUE, column, evaluate(row.get(column)));
        }
        draft.appendInsert();
        writes.uploadIfFull();
    }

    private void addChange(TableDefinition table, ChangeShape shape, List<? extends Expression> values) {
        List<Integer> columns = shape.getWordColumns(table);
        long[] words = new long[values.size()];
        for (int index = 0; index < words.length; index++) {
            words[index] = evaluate(values.get(index));
            new ValueChecker(table, columns.get(index)).checkWord(words[index], false, writes.getPool());
        }
        writes.addChange(shape, words);
    }

    /** Adds an update that only sets constants and adds amounts, which workers apply without evaluating a rule. */
    private boolean tryAddPlainUpdate(TableDefinition table, List<Literal> key, List<Assignment> assignments) {
        ChangeDraft draft = writes.openDraft(table);
        for (Assignment assignment : assignments) {
            int column = assignment.columnIndex();
            if (Expressions.getReferencedColumns(assignment.value()).isEmpty()) {
                draft.putWord(Role.VALUE, column, evaluate(assignment.value()));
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
        writes.uploadIfFull();
        return true;
    }

    private RowRule createRule(List<Assignment> assignments, Expression predicate) {
        return new RowRule(
                assignments.stream()
                        .map(assignment -> new RowRule.Assignment(
                                assignment.columnIndex(), Expressions.bindNow(assignment.value(), nowTimestamp)))
                        .toList(),
                Expressions.bindNow(predicate, nowTimestamp));
    }
}
