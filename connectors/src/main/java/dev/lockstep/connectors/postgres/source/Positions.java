package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.replication.LogSequenceNumber;

/** The values that a PostgreSQL source keeps in {@code lockstep.source_positions}. */
final class Positions {
    /** The LSN through which every transaction is applied, or 0 before a snapshot. */
    static final String LSN = "lsn";

    static final String SLOT_GENERATION = "slot_generation";
    static final String SYSTEM_IDENTIFIER = "system_identifier";

    /** The start time of the last server whose history was verified. Present while complete tables await a snapshot. */
    static final String VERIFIED_START_TIME = "verified_start_time";

    /** A hash of the name of the publication through which the transactions were applied. */
    static final String PUBLICATION = "publication";

    /** The end LSN and the commit time of the last applied transaction, or 0 after a snapshot. */
    static final String LAST_COMMIT_LSN = "last_commit_lsn";

    static final String LAST_COMMIT_TIME = "last_commit_time";

    /** A hash of the versions of the tables' pg_class rows at the snapshot, or at the last boundary of merged transactions. */
    static final String CLASS_VERSIONS = "class_versions";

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

    static long hashPublication(ConnectorContext context) {
        return hashText(context.getOption("publication"));
    }

    static long hashClassVersions(List<TableMapping> mappings) {
        return mappings.stream()
                .mapToLong(mapping ->
                        hashText(mapping.source().oid() + "/" + mapping.source().classXid()))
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
