package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.source.SourceWriter;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;

/** The values that a PostgreSQL source keeps in {@code lockstep.source_positions}. */
final class Positions {
    /** The LSN through which every transaction is applied, or 0 before a snapshot. */
    static final String LSN = "lsn";

    static final String SLOT_GENERATION = "slot_generation";
    static final String SYSTEM_IDENTIFIER = "system_identifier";
    static final String DATABASE_OID = "database_oid";

    /** The start time of the last server whose history was verified. Present from then until the end of an automatic snapshot. */
    static final String VERIFIED_START_TIME = "verified_start_time";

    /** The xmin of the database's pg_database row at that verification. */
    static final String VERIFIED_DATABASE_XID = "verified_database_xid";

    /** The generation of the marker slot that was created on that server. */
    static final String MARKER_GENERATION = "marker_generation";

    /** Followed by the name of the publication through which the transactions were applied. The value is unused. */
    private static final String PUBLICATION_PREFIX = "publication ";

    /** The end LSN and the commit time of the last applied transaction, or 0 after a snapshot. */
    static final String LAST_COMMIT_LSN = "last_commit_lsn";

    static final String LAST_COMMIT_TIME = "last_commit_time";

    /** The result of {@link #hashClassVersions} at the snapshot, or at the last boundary of merged transactions. */
    static final String CLASS_VERSIONS = "class_versions";

    /** The 64-bit id below which the snapshot sees all transactions. Earlier releases did not save it. */
    static final String SNAPSHOT_HORIZON = "snapshot_horizon";

    /** What is saved of each {@link SourceTable}. */
    enum TableValue {
        OID,
        FINGERPRINT,
        STRUCTURE,
        BINDINGS,
        LABELS,
        COLUMNS,
        FILE,
        TOAST,
        KEY,
        ROOT_COLUMNS;

        String getPositionName(TableMapping mapping) {
            return Ascii.toLowerCase(name()) + " of " + mapping.table().name();
        }

        long computeValue(TableMapping mapping) {
            SourceTable source = mapping.source();
            return switch (this) {
                case OID -> source.oid();
                case FINGERPRINT -> mapping.computeFingerprint(source.columns());
                case STRUCTURE ->
                    hashText(source.describeStructure(source.partitions().size()));
                case BINDINGS ->
                    hashText(source.describeBindings(source.labels().size()));
                case LABELS ->
                    hashText(source.describeLabelVersions(source.labels().size()));
                case COLUMNS -> hashText(source.columnVersions());
                case ROOT_COLUMNS ->
                    source.rootColumnXids().getFirst() << Integer.SIZE
                            | source.rootColumnXids().getLast();
                case FILE -> source.fileNumber();
                case TOAST -> source.toastOid();
                case KEY -> mapping.table().hasPrimaryKey() ? source.keyOid() : 0;
            };
        }
    }

    private Positions() {}

    static long hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asLong();
    }

    /** Returns the name of the publication through which the transactions were applied. Earlier releases did not save it. */
    static Optional<String> findPublication(SourceWriter writer) {
        return findSuffixes(writer, PUBLICATION_PREFIX).findFirst();
    }

    /** Replaces the saved name of the publication in the open transaction. */
    static void putPublication(SourceWriter writer, String publicationName) {
        findPublication(writer).ifPresent(name -> writer.removePosition(PUBLICATION_PREFIX + name));
        writer.putPosition(PUBLICATION_PREFIX + publicationName, 1);
    }

    /** Returns what precedes a copied name in its position; see {@link ObjectNameVerifier}. */
    static String getObjectNamePrefix(ObjectNameType type) {
        return Ascii.toLowerCase(type.name()) + " name ";
    }

    static List<String> listObjectNames(SourceWriter writer, ObjectNameType type) {
        return findSuffixes(writer, getObjectNamePrefix(type)).toList();
    }

    private static Stream<String> findSuffixes(SourceWriter writer, String prefix) {
        return writer.getPositions().keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()));
    }

    /** Hashes the versions of the pg_class rows of the tables that may have had descendants. Returns 0 if there is none. */
    static long hashClassVersions(List<TableMapping> mappings, CatalogIndexes indexes) throws SQLException {
        long hash = 0;
        for (TableMapping mapping : mappings) {
            if (indexes.mayHaveHadDescendants(mapping.source())) {
                hash += hashText(mapping.source().oid() + "/" + mapping.source().classXid());
            }
        }
        return hash;
    }

    /** Returns a 32-bit id such that the unverified rows reflect the catalog changes of all transactions before it. */
    static int fetchHorizonXid(SourceWriter writer, ReplicationSlots slots) throws SQLException {
        // A new slot starts with the oldest catalog_xmin of the server's slots.
        return (int)
                Math.max(getValue(writer, SNAPSHOT_HORIZON), slots.fetchCatalogXid(getValue(writer, SLOT_GENERATION)));
    }

    /** Returns a committed value, or 0 if there is none. */
    static long getValue(SourceWriter writer, String name) {
        return requireNonNullElse(writer.getPosition(name), 0L);
    }

    /** Returns every {@link TableValue} of the tables, by position name. */
    static Map<String, Long> computeTableValues(List<TableMapping> mappings) {
        Map<String, Long> values = new HashMap<>();
        for (TableMapping mapping : mappings) {
            for (TableValue value : TableValue.values()) {
                values.put(value.getPositionName(mapping), value.computeValue(mapping));
            }
        }
        return values;
    }

    static String formatLsn(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }
}
