package dev.lockstep.query.write;

import dev.lockstep.core.Column;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that a write has resolved. Its changes identify the table by its id and the columns by their indexes, so they may commit only while
 * no name denotes another table or column, and no column is dropped. A rename alone does not prevent that.
 *
 * @param table the definition against which the write was bound
 * @param columnIndexes the columns that the write names; it must not be modified
 */
public record TableBinding(CatalogTable table, BitSet columnIndexes) {
    /** Returns the binding of a write that may name any column of {@code table}. */
    public static TableBinding forAllColumns(CatalogTable table) {
        BitSet columnIndexes = new BitSet();
        table.definition().listVisibleColumns().forEach(columnIndexes::set);
        return new TableBinding(table, columnIndexes);
    }

    /** Returns whether the table and the named columns have the same names in {@code current}, which is a later version of the table. */
    public boolean keepsNames(CatalogTable current) {
        return current.name().equals(table.name())
                && columnIndexes.stream()
                        .allMatch(index -> current.columns()
                                .get(index)
                                .name()
                                .equals(table.columns().get(index).name()));
    }

    /** Returns why the write must be bound again under {@code catalog}, or null. A table that was dropped without a successor is no such cause. */
    public @Nullable String findConflict(Catalog catalog) {
        CatalogRelation named = catalog.findRelation(table.name());
        if (named != null && named.id() != table.id()) {
            return "the name \"%s\" now denotes another relation".formatted(table.name());
        }
        if (!(catalog.findRelation(table.id()) instanceof CatalogTable current)
                || current.columns().equals(table.columns())) {
            return null;
        }
        List<Column> columns = current.columns();
        for (int index : columnIndexes.stream().toArray()) {
            String name = table.columns().get(index).name();
            if (!columns.get(index).name().equals(name)
                    && (columns.get(index).isDropped()
                            || columns.stream().anyMatch(column -> column.name().equals(name)))) {
                return "column \"%s\" of table \"%s\" was dropped or replaced".formatted(name, table.name());
            }
        }
        return null;
    }
}
