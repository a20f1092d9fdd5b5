package dev.lockstep.query.write;

import com.google.common.collect.Maps;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What a segment's changes need of one table, whose definition may change before they commit.
 *
 * @param insertWidth the fewest columns that one of its inserts has
 * @param nullColumns the columns in which it may store NULL
 * @param ruleInputs the columns that its rules read, with the types that they assume
 * @param deferredDefaults by column, the {@linkplain ChangeDraft#computeFingerprint fingerprint} of the default that its inserts leave to the workers
 */
public record TableUse(
        int tableId,
        String tableName,
        int insertWidth,
        BitSet nullColumns,
        Set<ColumnReference> ruleInputs,
        Map<Integer, Long> deferredDefaults) {
    /** Returns the needs of any changes without rules that are valid for {@code table}. */
    public static TableUse forAnyChanges(TableDefinition table) {
        BitSet nullColumns = new BitSet();
        for (int column = 0; column < table.columns().size(); column++) {
            nullColumns.set(column, table.columns().get(column).nullable());
        }
        return new TableUse(table.id(), table.name(), table.columns().size(), nullColumns, Set.of(), Map.of());
    }

    /** Returns the needs of changes that are valid in {@code catalog}. */
    public static List<TableUse> listUses(ChangeList changes, Catalog catalog) {
        return changes.getGroups().stream()
                .filter(group -> !group.words().isEmpty())
                .map(group -> forGroup(
                        group, catalog.getTable(group.shape().getTableId()).definition()))
                .toList();
    }

    /** Returns the needs of a valid group of changes to {@code table}. */
    private static TableUse forGroup(ChangeList.Group group, TableDefinition table) {
        ChangeShape shape = group.shape();
        List<Integer> wordColumns = shape.getWordColumns(table);
        BitSet nullColumns = new BitSet();
        for (int index = 0; index < shape.getWordCount(); index++) {
            int column = wordColumns.get(index);
            if (table.columns().get(column).nullable()
                    && Words.containsNullOrError(
                            group.words().getColumn(index), group.words().getRowCount())) {
                nullColumns.set(column);
            }
        }
        int insertWidth = shape.getKind().isInsert() ? shape.getWordCount() : Integer.MAX_VALUE;
        Map<Integer, Long> deferredDefaults = shape.getKind().isInsert()
                ? Maps.toMap(shape.getSetColumns(), column -> findCommonWord(group.words(), column))
                : Map.of();
        return new TableUse(
                table.id(),
                table.name(),
                insertWidth,
                nullColumns,
                shape.getKind().hasRule() ? listInputs(shape.getRule(), insertWidth) : Set.of(),
                deferredDefaults);
    }

    /** Returns NULL, which is no default's fingerprint, if the rows differ in {@code column}. */
    private static long findCommonWord(Batch rows, int column) {
        long first = rows.getWord(column, 0);
        return Arrays.stream(rows.getColumn(column), 0, rows.getRowCount()).allMatch(word -> word == first)
                ? first
                : Words.NULL;
    }

    private static Set<ColumnReference> listInputs(RowRule rule, int rowWidth) {
        Set<ColumnReference> inputs = new HashSet<>();
        Consumer<Expression> collector = node -> {
            if (node instanceof ColumnReference column) {
                inputs.add(new ColumnReference(column.index() % rowWidth, column.type()));
            }
        };
        Expressions.forEachNode(rule.predicate(), collector);
        rule.assignments().forEach(assignment -> Expressions.forEachNode(assignment.value(), collector));
        return inputs;
    }

    /** Throws if a default that the inserts leave to the workers would store an error at {@code nowMillis}. */
    public void checkDeferredDefaults(CatalogTable table, long nowMillis) {
        for (int index = 0; index < table.columns().size(); index++) {
            Expression declared = table.declaredDefaults().get(index);
            if ((index >= insertWidth || deferredDefaults.containsKey(index))
                    && !(declared instanceof Expression.Now)
                    && Expressions.containsNow(declared)) {
                Expression value = Expressions.bindNow(table.defaults().get(index), nowMillis);
                ValueChecker.checkDefault(
                        table.definition(), index, Evaluator.evaluateConstant(value, new ValuePool()));
            }
        }
    }

    /** Returns the table in {@code catalog}, or throws unless the changes are valid for it. */
    public CatalogTable checkTable(Catalog catalog) {
        if (!(catalog.findRelation(tableId) instanceof CatalogTable table)) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "table \"%s\" was dropped", tableName);
        }
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            if (!column.nullable()
                    && (index < insertWidth
                            ? nullColumns.get(index)
                            : CatalogTable.isNull(table.declaredDefaults().get(index)))) {
                throw LockstepException.format(
                        ErrorCode.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" of table \"%s\" violates not-null constraint",
                        column.name(),
                        table.name());
            }
        }
        deferredDefaults.forEach((index, fingerprint) -> {
            Column column = table.columns().get(index);
            if (!column.isDropped()
                    && ChangeDraft.computeFingerprint(table.defaults().get(index)) != fingerprint) {
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "an insert omits column \"%s\" of table \"%s\", whose default used now() and has changed; call getTable again, and use a new producer",
                        column.name(),
                        table.name());
            }
        });
        for (ColumnReference input : ruleInputs) {
            if (!input.type().equals(table.columns().get(input.index()).type())) {
                throw WriteFailure.forCatalogConflict(table.name()).toException();
            }
        }
        return table;
    }
}
