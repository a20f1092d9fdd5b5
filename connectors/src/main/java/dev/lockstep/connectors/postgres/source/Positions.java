package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.source.SourceWriter;

/** The values that a PostgreSQL source keeps in {@code lockstep.source_positions}. Getters need a saved snapshot. */
record Positions(SourceWriter writer) {
    static final String LSN = "lsn";
    static final String SLOT_GENERATION = "slot_generation";
    private static final String OID_PREFIX = "oid of ";
    private static final String FINGERPRINT_PREFIX = "fingerprint of ";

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
    void putTable(String tableName, long oid, long fingerprint) {
        writer.putPosition(OID_PREFIX + tableName, oid);
        writer.putPosition(FINGERPRINT_PREFIX + tableName, fingerprint);
    }

    private long getValue(String name) {
        return requireNonNull(writer.getPosition(name), name);
    }
}
