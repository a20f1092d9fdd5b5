package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.query.write.TableBinding;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed tables that a transaction has written or copied, as its statements found them. No entry is ever refreshed.
 *
 * <p>Invariant: the transaction commits only if each {@link TableBinding} holds, and if it destroys no rows of a table that has replaced a copied one.
 * The workers must not abort writes that commit with DDL, so those also need their tables to be unchanged.
 */
final class TransactionBindings {
    /** By each definition against which a write was bound, the columns that such writes name. */
    private final IdentityHashMap<CatalogTable, BitSet> writtenColumns = new IdentityHashMap<>();

    private final Map<Integer, CatalogTable> copiedTables = new HashMap<>();

    /** Records the tables of {@code committed} that {@code statement} writes. */
    void addWrite(Statement statement, StatementSyntax syntax, Catalog committed) {
        switch (statement) {
            case Statement.Insert insert -> addInsert(insert.table(), syntax, insert.onConflict(), committed);
            case Statement.InsertSelect insert -> addInsert(insert.table(), syntax, insert.onConflict(), committed);
            case Statement.Update update ->
                addRule(update.table(), update.assignments(), update.predicate(), committed);
            case Statement.Delete delete -> addRule(delete.table(), List.of(), delete.predicate(), committed);
            case Statement.Truncate truncate -> truncate.tables().forEach(table -> openColumns(table, committed));
            case Statement.CopyFrom copy -> copy.columnIndexes().forEach(openColumns(copy.table(), committed)::set);
            default -> throw new IllegalArgumentException("statement is not a write: " + statement.getClass());
        }
    }

    /** Records the tables from which {@code relationIds} derive in {@code catalog}. */
    void addCopy(Catalog catalog, Collection<Integer> relationIds) {
        for (int id : Dependencies.findInputs(catalog, relationIds)) {
            if (catalog.findRelation(id) instanceof CatalogTable table) {
                copiedTables.putIfAbsent(id, table);
            }
        }
    }

    /** Notes that a write destroys rows of a copied table, so that the copy's column names must hold until the commit too. */
    void addRemoval(int copiedTableId) {
        CatalogTable table = requireNonNull(copiedTables.get(copiedTableId));
        table.definition().listVisibleColumns().forEach(writtenColumns.computeIfAbsent(table, _ -> new BitSet())::set);
    }

    /** Returns whether one of {@code writtenIds} has replaced {@code table}, or was replaced by it. */
    boolean hasWrittenVersionOf(CatalogTable table, Set<Integer> writtenIds) {
        return writtenColumns.keySet().stream()
                .anyMatch(written -> writtenIds.contains(written.id()) && isSuccessor(written, table));
    }

    Set<Integer> getCopiedTableIds() {
        return copiedTables.keySet();
    }

    /** Must follow the rollback of the transaction's writes. */
    void clear() {
        writtenColumns.clear();
        copiedTables.clear();
    }

    /** Returns a thread-safe check of the catalog under which the writes so far commit without DDL. */
    Consumer<Catalog> createCommitCheck() {
        List<TableBinding> bindings = writtenColumns.entrySet().stream()
                .map(entry -> new TableBinding(
                        entry.getKey(), (BitSet) entry.getValue().clone()))
                .toList();
        return catalog -> {
            for (TableBinding binding : bindings) {
                String conflict = binding.findConflict(catalog);
                if (conflict != null) {
                    throw WriteFailure.forConflict(conflict).toException();
                }
            }
        };
    }

    /** Throws a conflict unless the written tables are unchanged in {@code committed}, which the transaction's DDL follows. */
    void checkWrittenTables(Catalog committed) {
        writtenColumns.keySet().forEach(table -> checkUnchanged(table, committed));
    }

    /**
     * Throws a conflict if {@code destroyed}, a table of {@code committed} whose rows the transaction destroys, may have replaced a table that was
     * copied at {@code source}, so that their rows cannot be compared.
     */
    void checkNoSuccessor(CatalogTable destroyed, Snapshot source, Catalog committed) {
        if (copiedTables.containsKey(destroyed.id())) {
            return;
        }
        for (CatalogTable copied : copiedTables.values()) {
            if (isSuccessor(destroyed, copied)
                    || (mayBeUnrecordedRewrite(destroyed, copied, source) && !hasVersionOf(copied, committed))) {
                throw WriteFailure.forConflict(
                                "table \"%s\" was replaced after the timestamp at which the transaction has copied it"
                                        .formatted(copied.name()))
                        .toException();
            }
        }
    }

    /** A rewrite by release 0.2.0 has not recorded its original. Only a named snapshot's catalog lacks the tables that are newer than its timestamp. */
    private static boolean mayBeUnrecordedRewrite(CatalogTable table, CatalogTable copied, Snapshot source) {
        return source.stored() != null
                ? !hasVersionOf(table, source.catalog())
                : source.isAsOf() && table.evolution().hasUnrecordedChanges() && table.getOriginalId() > copied.id();
    }

    /** Returns whether {@code table} has the name of {@code earlier}, or is a recorded rewrite of it. */
    private static boolean isSuccessor(CatalogTable table, CatalogTable earlier) {
        return table.name().equals(earlier.name()) || table.getOriginalId() == earlier.getOriginalId();
    }

    /** Returns whether {@code catalog} has {@code table}, or one that recorded rewrites connect with it. */
    private static boolean hasVersionOf(CatalogTable table, Catalog catalog) {
        return catalog.getTables().stream().anyMatch(other -> other.getOriginalId() == table.getOriginalId());
    }

    /** Throws a conflict unless {@code committed} has the columns and defaults of {@code table}, apart from those that a prepared plan has reserved. */
    static void checkUnchanged(CatalogTable table, Catalog committed) {
        if (committed.findRelation(table.id()) instanceof CatalogTable current) {
            CatalogTable expected = table.withReservedColumns(current);
            if (expected.definition().equals(current.definition())
                    && expected.declaredDefaults().equals(current.declaredDefaults())) {
                return;
            }
        }
        throw WriteFailure.forCatalogConflict(table.name()).toException();
    }

    private void addInsert(
            CatalogTable table, StatementSyntax syntax, Statement.@Nullable ConflictAction action, Catalog committed) {
        List<String> names = ((StatementSyntax.InsertSyntax) syntax).columnNames();
        BitSet columns = openColumns(table, committed);
        if (names.isEmpty()) {
            table.definition().listVisibleColumns().forEach(columns::set);
        }
        names.forEach(name -> columns.set(table.definition().getColumnIndex(name)));
        if (action != null) {
            addRule(table, action.assignments(), action.predicate(), committed);
        }
    }

    private void addRule(
            CatalogTable table, List<Statement.Assignment> assignments, Expression predicate, Catalog committed) {
        BitSet columns = openColumns(table, committed);
        // The columns of "excluded" follow those of the stored row.
        Consumer<Expression> collector = expression -> Expressions.getReferencedColumns(expression).stream()
                .forEach(index -> columns.set(index % table.columns().size()));
        collector.accept(predicate);
        for (Statement.Assignment assignment : assignments) {
            columns.set(assignment.columnIndex());
            collector.accept(assignment.value());
        }
    }

    /** Returns the named columns of the committed version of {@code table}. A table that the transaction has created has none. */
    private BitSet openColumns(CatalogTable table, Catalog committed) {
        return committed.findRelation(table.id()) instanceof CatalogTable stored
                ? writtenColumns.computeIfAbsent(stored, _ -> new BitSet())
                : new BitSet();
    }
}
