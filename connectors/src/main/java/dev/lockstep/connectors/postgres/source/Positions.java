package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/** The values that a PostgreSQL source keeps in {@code lockstep.source_positions}. */
final class Positions {
    /** The LSN through which every transaction is applied, or 0 before a snapshot. */
    static final String LSN = "lsn";

    /** The incarnation of the cluster that has completed the last snapshot, and so owns its slot. */
    static final String INCARNATION_ID = "incarnation_id";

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

    /** Matches the positions with which build 2bbc5462 has tracked the values of {@code reg*} and {@code aclitem} columns. */
    private static final Pattern OBSOLETE_NAME =
            Pattern.compile("snapshot_horizon|(reg\\w+|aclitem) name .*", Pattern.DOTALL);

    /** What is saved of each {@link SourceTable}. */
    enum TableValue {
        OID,
        FINGERPRINT,
        STRUCTURE,
        BINDINGS,
        LABELS,
        COLUMNS,
        OMITTED_COLUMNS,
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
                case OMITTED_COLUMNS -> hashText(source.omittedColumnVersions());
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
        return writer.getPositions().keySet().stream()
                .filter(name -> name.startsWith(PUBLICATION_PREFIX))
                .map(name -> name.substring(PUBLICATION_PREFIX.length()))
                .findFirst();
    }

    /** Replaces the saved name of the publication in the open transaction. */
    static void putPublication(SourceWriter writer, String publicationName) {
        findPublication(writer).ifPresent(name -> writer.removePosition(PUBLICATION_PREFIX + name));
        writer.putPosition(PUBLICATION_PREFIX + publicationName, 1);
    }

    static List<String> listObsoleteNames(SourceWriter writer) {
        return writer.getPositions().keySet().stream()
                .filter(OBSOLETE_NAME.asMatchPredicate())
                .toList();
    }

    /** Hashes the versions of the tables' pg_class rows. */
    static long hashClassVersions(List<TableMapping> mappings) {
        return mappings.stream()
                .map(TableMapping::source)
                .mapToLong(source -> hashText(source.oid() + "/" + source.classXid()))
                .sum();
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
