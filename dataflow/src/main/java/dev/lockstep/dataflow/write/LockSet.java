package dev.lockstep.dataflow.write;

import dev.lockstep.change.CommitConditions.Locks;
import dev.lockstep.core.Hashing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rows that a transaction locks. Too many rows of one table become a lock on the table, which conflicts with any lock in
 * it; for that, each transaction also acquires the table's intention lock.
 */
public final class LockSet {
    private static final int MAX_ROW_COUNT_PER_TABLE = 64;
    private static final long TABLE_LOCK = 1;
    private static final long INTENTION_LOCK = 2;

    /** A set with more than the maximum stands for its whole table. */
    private final Map<Integer, Set<Long>> rowHashesByTable = new TreeMap<>();

    public Set<Integer> getTableIds() {
        return rowHashesByTable.keySet();
    }

    /** Returns the id of the lock that every transaction with a lock in the table acquires. */
    static long getIntentionLockId(int tableId) {
        return getLockId(tableId, INTENTION_LOCK);
    }

    /** Moves the rows of {@code other} into this set. */
    public void takeRows(LockSet other) {
        other.rowHashesByTable.forEach((tableId, hashes) -> hashes.forEach(hash -> addRow(tableId, hash)));
        other.rowHashesByTable.clear();
    }

    public Locks createLocks(long readTimestamp) {
        List<Long> checkedIds = new ArrayList<>();
        List<Long> acquiredIds = new ArrayList<>();
        rowHashesByTable.forEach((tableId, hashes) -> {
            acquiredIds.add(getIntentionLockId(tableId));
            if (hashes.size() > MAX_ROW_COUNT_PER_TABLE) {
                checkedIds.add(getIntentionLockId(tableId));
                acquiredIds.add(getLockId(tableId, TABLE_LOCK));
                return;
            }
            checkedIds.add(getLockId(tableId, TABLE_LOCK));
            for (long hash : hashes) {
                checkedIds.add(getLockId(tableId, hash));
                acquiredIds.add(getLockId(tableId, hash));
            }
        });
        return new Locks(readTimestamp, checkedIds, acquiredIds);
    }

    void addRow(int tableId, long rowHash) {
        Set<Long> hashes = rowHashesByTable.computeIfAbsent(tableId, _ -> new HashSet<>());
        if (hashes.size() <= MAX_ROW_COUNT_PER_TABLE) {
            hashes.add(rowHash);
        }
    }

    private static long getLockId(int tableId, long hash) {
        return Hashing.combine(Hashing.combine(Hashing.SEED, tableId), hash);
    }
}
