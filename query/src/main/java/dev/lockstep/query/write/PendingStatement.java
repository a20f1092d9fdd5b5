package dev.lockstep.query.write;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.core.TableDefinition;
import org.jspecify.annotations.Nullable;

/** A write statement whose row count becomes known when its transaction is evaluated or committed. */
public final class PendingStatement {
    final int index;
    final TableDefinition table;

    long changeCount;

    /** The kind of the statement's changes, or null if it has none. */
    @Nullable
    ChangeKind kind;

    private final String command;
    private @Nullable Long rowCount;

    /** @param command the command tag without its row count */
    PendingStatement(int index, TableDefinition table, String command) {
        this.index = index;
        this.table = table;
        this.command = command;
    }

    /** Returns the row count, or null if the statement has not been resolved or did not succeed. */
    public @Nullable Long findRowCount() {
        return rowCount;
    }

    /** Returns PostgreSQL's command tag, or null if there is no {@linkplain #findRowCount row count}. */
    public @Nullable String findTag() {
        return rowCount == null ? null : command + " " + rowCount;
    }

    /** Returns whether the outcome depends on the table's rows. */
    boolean isConditional() {
        return kind != null && (kind.readsRows() || (kind.isInsert() && table.hasPrimaryKey()));
    }

    void resolveRowCount(RowCountOffsets offsets) {
        rowCount = (kind != null && kind.isMultiRow() ? 0 : changeCount) + offsets.getOffset(index);
    }
}
