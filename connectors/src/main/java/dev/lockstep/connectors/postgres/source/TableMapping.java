package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** Matches a table's columns with a source table's by name. The source table may have more. */
final class TableMapping {
    static final int UNMAPPED = -1;

    private final int[] targetIndexes;
    private final long fingerprint;

    /**
     * Throws unless the source has every column, with a convertible type, and identifies rows by the table's key.
     *
     * @param isKeyKnown false under REPLICA IDENTITY FULL, with which pgoutput marks every column as a key
     */
    TableMapping(TableDefinition table, List<SourceColumn> sourceColumns, boolean isKeyKnown) {
        long keyColumnCount = sourceColumns.stream().filter(SourceColumn::isKey).count();
        if (isKeyKnown
                && table.hasPrimaryKey()
                && keyColumnCount > table.primaryKey().size()) {
            throw createSchemaError(table, "has more key columns than the table in Lockstep");
        }
        targetIndexes = new int[sourceColumns.size()];
        Arrays.fill(targetIndexes, UNMAPPED);
        List<String> sourceNames =
                sourceColumns.stream().map(SourceColumn::name).toList();
        StringJoiner representations = new StringJoiner(",");
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            int sourceIndex = sourceNames.indexOf(column.name());
            if (sourceIndex < 0) {
                throw createSchemaError(table, "has no published column \"%s\"".formatted(column.name()));
            }
            SourceColumn source = sourceColumns.get(sourceIndex);
            if (!source.isConvertibleTo(column.type())) {
                throw createSchemaError(
                        table,
                        "has values in column \"%s\" that %s cannot hold".formatted(column.name(), column.type()));
            }
            if (table.primaryKey().contains(index) && !source.isKey()) {
                throw createSchemaError(table, "lacks \"%s\" in its replica identity".formatted(column.name()));
            }
            targetIndexes[sourceIndex] = index;
            representations.add(source.describeRepresentation());
        }
        fingerprint = Positions.hashText(representations.toString());
    }

    static ConnectorException createSchemaError(TableDefinition table, String problem) {
        return ConnectorException.createPermanent("incompatible schema: source table \"%s\" %s", table.name(), problem);
    }

    /** Returns the table's column for a source column, or {@link #UNMAPPED}. */
    int getTargetIndex(int sourceIndex) {
        return targetIndexes[sourceIndex];
    }

    /** Replication does not send the values that a change of type rewrites. */
    void checkFingerprint(TableDefinition table, Positions positions) {
        if (fingerprint != positions.getFingerprint(table.name())) {
            throw createSchemaError(table, "has changed the type of a column since the snapshot");
        }
    }

    /** Returns a hash of the mapped source columns' types. */
    long getFingerprint() {
        return fingerprint;
    }
}
