package dev.lockstep.dataflow.write;

import dev.lockstep.change.CommitConditions.Locks;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The timestamps at which committed transactions have last acquired their {@link Locks}. All shards have the same. */
public final class LockHistory {
    static final int MAX_LOCK_COUNT = 8192;

    /** In the order of acquisition. */
    private final SequencedMap<Long, Long> timestampsById = new LinkedHashMap<>();

    /** Any lock that is not kept may have been acquired up to this timestamp. */
    private long forgottenTimestamp;

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(forgottenTimestamp)
                .writeList(
                        List.copyOf(timestampsById.entrySet()),
                        (lock, _) -> writer.writeLong(lock.getKey()).writeVarint(lock.getValue()));
    }

    public static LockHistory readFrom(ByteReader reader) {
        LockHistory history = new LockHistory();
        history.forgottenTimestamp = reader.readVarint();
        reader.readList(_ -> Map.entry(reader.readLong(), reader.readVarint()))
                .forEach(lock -> history.timestampsById.put(lock.getKey(), lock.getValue()));
        return history;
    }

    public LockHistory copy() {
        LockHistory copy = new LockHistory();
        copy.timestampsById.putAll(timestampsById);
        copy.forgottenTimestamp = forgottenTimestamp;
        return copy;
    }

    /** Returns a timestamp after which no transaction has locked a row of the table. */
    public long getLockTimestamp(int tableId) {
        return timestampsById.getOrDefault(LockSet.getIntentionLockId(tableId), forgottenTimestamp);
    }

    boolean hasConflict(Locks locks) {
        return locks.checkedIds().stream()
                .anyMatch(id -> timestampsById.getOrDefault(id, forgottenTimestamp) > locks.readTimestamp());
    }

    void recordCommit(Locks locks, long timestamp) {
        locks.acquiredIds().forEach(id -> timestampsById.putLast(id, timestamp));
        while (timestampsById.size() > MAX_LOCK_COUNT) {
            forgottenTimestamp = timestampsById.pollFirstEntry().getValue();
        }
    }
}
