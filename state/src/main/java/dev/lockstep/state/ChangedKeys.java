package dev.lockstep.state;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lists the keys of a versioned table whose rows have been inserted, updated or removed since a readable timestamp. */
public final class ChangedKeys {
    private static final int MAX_ENTRY_COUNT = 1 << 20;
    private static final int MAX_KEY_COUNT = 1 << 15;

    private ChangedKeys() {}

    /** Returns at least the keys that have changed after {@code timestamp}, or null if they are too many to list between two steps. */
    public static @Nullable List<long[]> findKeys(RowTable table, long timestamp) {
        UndoLog undoLog = Objects.requireNonNull(table.getUndoLog(), "the table is not versioned");
        int keyWidth = table.getLayout().keyWidth();
        Set<long[]> keys = new TreeSet<>(Arrays::compare);
        boolean isComplete = undoLog.openCursor(timestamp).visitEntries(MAX_ENTRY_COUNT, entry -> {
            if (keys.size() > MAX_KEY_COUNT) {
                return;
            }
            if (UndoLog.getCode(entry) == UndoLog.REMOVED) {
                keys.add(UndoLog.readRemovedWords(entry, new long[keyWidth]));
            } else if (table.contains(UndoLog.getRow(entry))) {
                keys.add(readKey(table, UndoLog.getRow(entry)));
            }
        });
        // An appended row has no entry.
        for (int row = undoLog.getRowLimitAt(timestamp);
                row < table.getStorage().getRowLimit() && keys.size() <= MAX_KEY_COUNT;
                row++) {
            if (table.contains(row)) {
                keys.add(readKey(table, row));
            }
        }
        return isComplete && keys.size() <= MAX_KEY_COUNT ? List.copyOf(keys) : null;
    }

    private static long[] readKey(RowTable table, int row) {
        long[] key = new long[table.getLayout().keyWidth()];
        Arrays.setAll(key, column -> table.get(row, column));
        return key;
    }
}
