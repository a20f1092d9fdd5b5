package dev.lockstep.connectors.runtime;

import dev.lockstep.change.ChangeDraft;
import org.jspecify.annotations.Nullable;

/** Adds changes whose values are Java objects for a table's leading columns. */
public final class Drafts {
    private Drafts() {}

    public static void insertRow(ChangeDraft draft, @Nullable Object... values) {
        putValues(draft, ChangeDraft.Role.VALUE, values);
        draft.appendInsert();
    }

    public static void deleteRow(ChangeDraft draft, Object... key) {
        putValues(draft, ChangeDraft.Role.KEY, key);
        draft.appendDelete();
    }

    private static void putValues(ChangeDraft draft, ChangeDraft.Role role, @Nullable Object[] values) {
        for (int column = 0; column < values.length; column++) {
            draft.putValue(role, column, values[column]);
        }
    }
}
