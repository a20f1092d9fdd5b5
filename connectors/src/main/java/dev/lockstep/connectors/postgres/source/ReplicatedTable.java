package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.TableDefinition;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Applies the streamed changes of one table. An update that keeps its key leaves unchanged TOAST values alone. One
 * that changes its key is a delete and an insert, which needs those values: from the old tuple under REPLICA IDENTITY
 * FULL, else from the rows that the open transaction has written, else from the table in Lockstep.
 */
final class ReplicatedTable {
    private static final long MAX_WRITTEN_BYTES = 16 << 20;
    private static final int VALUE_OVERHEAD_BYTES = 96;

    private final GatewayAccess cluster;
    private final TableDefinition table;
    private final SourceWriter writer;
    private final TableWriter target;
    private @Nullable TableMapping mapping;

    /** The open transaction's rows by key; incomplete once writtenBytes exceeds its limit. */
    private Map<List<String>, Tuple> writtenRows = new HashMap<>();

    private long writtenBytes;

    ReplicatedTable(GatewayAccess cluster, TableDefinition table, SourceWriter writer) {
        this.cluster = cluster;
        this.table = table;
        this.writer = writer;
        this.target = new TableWriter(table, writer);
    }

    String getName() {
        return table.name();
    }

    int getColumnCount() {
        return table.columns().size();
    }

    TableMapping getMapping() {
        return requireNonNull(mapping, "a Relation message precedes the table's changes");
    }

    void setColumns(List<SourceColumn> columns, boolean isKeyKnown) {
        // The transactions before an incompatible change are still applied.
        writer.saveCommitted();
        mapping = new TableMapping(table, columns, isKeyKnown);
        mapping.checkFingerprint(table, new Positions(writer));
    }

    void applyInsert(Tuple row) {
        target.insertRow(row.values());
        if (table.hasPrimaryKey()) {
            recordRow(getKey(row), row);
        }
    }

    /** If PostgreSQL sent no old tuple, oldRow is newRow. */
    void applyUpdate(Tuple oldRow, Tuple newRow) {
        List<String> oldKey = getKey(oldRow);
        newRow.fillFrom(oldRow);
        List<String> newKey = getKey(newRow);
        Tuple writtenRow = writtenRows.get(oldKey);
        if (writtenRow != null && writtenBytes <= MAX_WRITTEN_BYTES) {
            newRow.fillFrom(writtenRow);
        }
        if (newKey.equals(oldKey)) {
            target.updateRow(newRow.values(), newRow.missingColumns());
        } else {
            if (!newRow.isComplete()) {
                newRow.fillFrom(readSavedRow(oldKey));
            }
            target.deleteRow(oldRow.values());
            target.insertRow(newRow.values());
        }
        recordRow(newKey, newRow);
    }

    void applyDelete(Tuple oldRow) {
        writtenRows.remove(getKey(oldRow));
        target.deleteRow(oldRow.values());
    }

    void applyTruncate() {
        target.truncateTable();
    }

    void endTransaction() {
        if (writtenBytes > 0) {
            writtenRows = new HashMap<>();
            writtenBytes = 0;
        }
    }

    private List<String> getKey(Tuple row) {
        if (!table.hasPrimaryKey()) {
            writer.saveCommitted();
            throw TableMapping.createSchemaError(
                    table, "has an UPDATE or DELETE, which needs a primary key in Lockstep");
        }
        String[] key = new String[table.primaryKey().size()];
        for (int index = 0; index < key.length; index++) {
            key[index] = requireNonNull(row.values()[table.primaryKey().get(index)], "PostgreSQL sent no key");
        }
        return List.of(key);
    }

    private void recordRow(List<String> key, Tuple row) {
        for (String value : row.values()) {
            writtenBytes += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length());
        }
        if (writtenBytes <= MAX_WRITTEN_BYTES) {
            writtenRows.put(key, row);
        }
    }

    /** If another attempt has moved the table on, this attempt's transaction conflicts whatever is read here. */
    private Tuple readSavedRow(List<String> key) {
        writer.saveCommitted();
        if (writtenBytes > MAX_WRITTEN_BYTES) {
            throw ConnectorException.createPermanent(
                    "a transaction of over %d bytes changes a key of table \"%s\" but not its TOAST values;"
                            + " set REPLICA IDENTITY FULL and create the source again",
                    MAX_WRITTEN_BYTES, table.name());
        }
        StringJoiner predicate = new StringJoiner(" AND ");
        for (int index = 0; index < key.size(); index++) {
            String name = table.columns().get(table.primaryKey().get(index)).name();
            predicate.add(SqlText.quoteIdentifier(name) + " = " + SqlText.quoteLiteral(key.get(index)));
        }
        Tuple row = new Tuple(new String[getColumnCount()], new BitSet());
        row.missingColumns().set(0, getColumnCount());
        cluster.readRows(
                "SELECT * FROM %s WHERE %s".formatted(SqlText.quoteIdentifier(table.name()), predicate),
                values -> row.fillFrom(new Tuple(values, new BitSet())));
        if (!row.isComplete()) {
            throw ConnectorException.createPermanent(
                    "table \"%s\" lacks the row with key=%s, whose key the source has changed", table.name(), key);
        }
        return row;
    }
}
