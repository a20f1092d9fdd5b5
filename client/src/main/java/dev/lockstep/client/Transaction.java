package dev.lockstep.client;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one atomic transaction, of any size. {@link #insert}, {@link #update} and {@link #delete} each start a
 * change, and the calls that follow give its columns; in an update or delete, primary key columns select the row.
 *
 * <p>An invalid value throws at once and rolls the transaction back, and the producer stays usable. Values have the
 * classes that {@link Values} lists; integer columns also take Integer, Short and Byte.
 */
public final class Transaction implements AutoCloseable {
    private final Producer producer;
    private @Nullable ChangeDraft draft;
    private ChangeKind kind = ChangeKind.INSERT;
    private boolean isOpen = true;

    Transaction(Producer producer) {
        this.producer = producer;
    }

    /** Inserts a row, replacing the one with the same primary key. Columns that are not set get their defaults. */
    public Transaction insert(TableDefinition table) {
        return startChange(ChangeKind.INSERT, table);
    }

    public Transaction update(TableDefinition table) {
        return startChange(ChangeKind.UPDATE, table);
    }

    public Transaction delete(TableDefinition table) {
        return startChange(ChangeKind.DELETE, table);
    }

    public Transaction set(String columnName, @Nullable Object value) {
        return modifyChange(change -> putValue(change, change.getTable().getColumnIndex(columnName), false, value));
    }

    public Transaction set(int columnIndex, @Nullable Object value) {
        return modifyChange(change -> putValue(change, columnIndex, false, value));
    }

    /** Adds amount to a numeric column of the updated row. */
    public Transaction add(String columnName, Number amount) {
        return modifyChange(change -> putValue(change, change.getTable().getColumnIndex(columnName), true, amount));
    }

    /**
     * Sets a column without boxing: an integer, the unscaled value of a numeric with a declared scale, the days since
     * 1970 of a date, or the microseconds since 1970 of a timestamp.
     */
    public Transaction setUnscaled(int columnIndex, long value) {
        return modifyChange(change -> putUnscaled(change, columnIndex, false, value));
    }

    /** Adds to an integer column, or to a numeric column in units of its declared scale. */
    public Transaction addUnscaled(int columnIndex, long amount) {
        return modifyChange(change -> putUnscaled(change, columnIndex, true, amount));
    }

    /** Submits the transaction. The future completes once it is saved. */
    public CompletableFuture<Commit> commit() {
        finishChange();
        isOpen = false;
        return producer.commitTransaction();
    }

    /** Rolls the transaction back unless it was committed. */
    @Override
    public void close() {
        if (isOpen) {
            isOpen = false;
            if (draft != null) {
                draft.clear();
                draft = null;
            }
            producer.rollBackTransaction();
        }
    }

    private Transaction startChange(ChangeKind nextKind, TableDefinition table) {
        finishChange();
        kind = nextKind;
        try {
            draft = producer.getDraft(table);
        } catch (LockstepException failure) {
            close();
            throw failure;
        }
        return this;
    }

    private void finishChange() {
        if (!isOpen) {
            throw new IllegalStateException("the transaction has been committed or rolled back");
        }
        if (draft != null) {
            modifyChange(this::appendChange);
            draft = null;
        }
    }

    private void appendChange(ChangeDraft change) {
        switch (kind) {
            case UPDATE -> change.appendUpdate();
            case DELETE -> change.appendDelete();
            default -> change.appendInsert();
        }
        producer.handleChangeAdded();
    }

    private Transaction modifyChange(Consumer<ChangeDraft> modification) {
        try {
            if (draft == null) {
                throw new IllegalStateException("no change is open: call insert, update or delete first");
            }
            modification.accept(draft);
            return this;
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    private void putValue(ChangeDraft change, int columnIndex, boolean isAddend, @Nullable Object value) {
        Column column = change.getTable().columns().get(columnIndex);
        boolean isIntegral =
                value instanceof Long || value instanceof Integer || value instanceof Short || value instanceof Byte;
        if (column.type().isInteger() && value != null && !isIntegral) {
            throw createTypeError(column, value);
        }
        if (isAddend
                && column.type().isFixedPoint()
                && value instanceof BigDecimal amount
                && amount.stripTrailingZeros().scale() > column.type().scale()) {
            // SQL would round the sum, which can differ from adding the rounded amount.
            throw createTypeError(column, value);
        }
        Object converted = column.type().kind() == TypeKind.NUMERIC && isIntegral && value instanceof Number number
                ? BigDecimal.valueOf(number.longValue())
                : value;
        change.putValue(getRole(change, columnIndex, isAddend), columnIndex, converted);
    }

    private void putUnscaled(ChangeDraft change, int columnIndex, boolean isAddend, long value) {
        Column column = change.getTable().columns().get(columnIndex);
        TypeKind typeKind = column.type().kind();
        if (!column.type().isFixedPoint()
                && typeKind != TypeKind.DATE
                && typeKind != TypeKind.TIMESTAMP
                && typeKind != TypeKind.TIMESTAMPTZ) {
            throw createTypeError(column, value);
        }
        change.putWord(
                getRole(change, columnIndex, isAddend), columnIndex, IntegerWords.fromLong(value, producer.getPool()));
    }

    private ChangeDraft.Role getRole(ChangeDraft change, int columnIndex, boolean isAddend) {
        if (isAddend) {
            return ChangeDraft.Role.ADDEND;
        }
        boolean isKey =
                kind != ChangeKind.INSERT && change.getTable().primaryKey().contains(columnIndex);
        return isKey ? ChangeDraft.Role.KEY : ChangeDraft.Role.VALUE;
    }

    private static LockstepException createTypeError(Column column, Object value) {
        return LockstepException.format(
                ErrorCode.DATATYPE_MISMATCH,
                "column \"%s\" has type %s and cannot hold the %s %s",
                column.name(),
                column.type(),
                value.getClass().getSimpleName(),
                value);
    }
}
