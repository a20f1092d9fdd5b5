package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.Objects;

/** The values that a PostgreSQL source keeps in {@code lockstep.source_positions}. Getters need a saved snapshot. */
record Positions(SourceWriter writer) {
    static final String LSN = "lsn";
    static final String SLOT_GENERATION = "slot_generation";
    private static final String OID_PREFIX = "oid of ";
    private static final String FINGERPRINT_PREFIX = "fingerprint of ";
    private static final String STRUCTURE_PREFIX = "structure of ";
    private static final String COLUMNS_PREFIX = "columns of ";
    private static final String FILE_PREFIX = "file of ";
    private static final long NO_LSN = 0;

    static long hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asLong();
    }

    boolean isSnapshotRequired() {
        return Objects.requireNonNullElse(writer.getPosition(LSN), NO_LSN) == NO_LSN;
    }

    /** Makes every later attempt start with a snapshot, until one is saved. */
    void requireSnapshot() {
        writer.commitTransaction(LSN, NO_LSN);
        writer.saveCommitted();
    }

    long getLsn() {
        return getValue(LSN);
    }

    long getSavedLsn() {
        return requireNonNull(writer.getSavedPositions().get(LSN));
    }

    long getSlotGeneration() {
        return getValue(SLOT_GENERATION);
    }

    long getOid(String tableName) {
        return getValue(OID_PREFIX + tableName);
    }

    long getFingerprint(String tableName) {
        return getValue(FINGERPRINT_PREFIX + tableName);
    }

    /** Records which source table the snapshot copied, and its {@link TableMapping#getFingerprint}. */
    void putTable(String tableName, long oid, long fingerprint, TableVersion version) {
        writer.putPosition(OID_PREFIX + tableName, oid);
        writer.putPosition(FINGERPRINT_PREFIX + tableName, fingerprint);
        writer.putPosition(STRUCTURE_PREFIX + tableName, version.structureHash());
        writer.putPosition(COLUMNS_PREFIX + tableName, version.columnHash());
        writer.putPosition(FILE_PREFIX + tableName, version.fileNumber());
    }

    /**
     * Moves to a later version of a table, or returns false if rows may have changed unreported on the way. A rewrite
     * changes values only together with an ALTER of their column, so either one alone is accepted.
     */
    boolean advanceVersion(String tableName, TableVersion version) {
        boolean isAltered = !hasValue(COLUMNS_PREFIX + tableName, version.columnHash());
        boolean isRewritten = !hasValue(FILE_PREFIX + tableName, version.fileNumber());
        if (!hasValue(STRUCTURE_PREFIX + tableName, version.structureHash()) || (isAltered && isRewritten)) {
            return false;
        } else if (isAltered) {
            writer.commitTransaction(COLUMNS_PREFIX + tableName, version.columnHash());
        } else if (isRewritten) {
            writer.commitTransaction(FILE_PREFIX + tableName, version.fileNumber());
        }
        return true;
    }

    private boolean hasValue(String name, long value) {
        return Objects.equals(writer.getPosition(name), value);
    }

    private long getValue(String name) {
        return requireNonNull(writer.getPosition(name), name);
    }
}
