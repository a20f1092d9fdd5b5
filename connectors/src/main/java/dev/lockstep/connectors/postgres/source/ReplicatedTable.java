package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.plan.catalog.TableRetention;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Applies the streamed changes of one table. An update replaces its row, which may have expired here. Only one that keeps
 * its key, in a table without retention, can leave unchanged TOAST values alone. Any other takes them from the old tuple
 * under REPLICA IDENTITY FULL, else from the {@link RecentRows}, else from the table in Lockstep.
 */
final class ReplicatedTable {

    private final GatewayAccess cluster;
    private final SourceWriter writer;
    private final TableMapping mapping;
    private final TableDefinition table;
    private final TableWriter target;
    private final RecentRows recentRows;

    /** Whether the table has a column that is likely to be TOASTed. Otherwise its rows are not worth keeping. */
    private final boolean hasTextColumn;

    /** The table's column for each column of the stream, or -1. */
    private int[] targetColumns = {};

    ReplicatedTable(
            GatewayAccess cluster,
            SourceWriter writer,
            TableMapping mapping,
            TableWriter target,
            RecentRows recentRows) {
        this.cluster = cluster;
        this.writer = writer;
        this.mapping = mapping;
        this.table = mapping.table();
        this.target = target;
        this.recentRows = recentRows;
        hasTextColumn = table.hasPrimaryKey()
                && table.columns().stream().anyMatch(column -> column.type().isText());
    }

    String getName() {
        return table.name();
    }

    TableMapping getMapping() {
        return mapping;
    }

    boolean isCopied(int sourceIndex) {
        return targetColumns[sourceIndex] >= 0;
    }

    /** Adopts the layout of the following tuples, and returns whether they can be converted. */
    boolean setRelation(Relation relation) {
        targetColumns = relation.columns().stream()
                .map(SourceColumn::name)
                .mapToInt(TableMapping.listColumnNames(table)::indexOf)
                .toArray();
        return mapping.isCompatible(relation);
    }

    /** Reads pgoutput's TupleData with its preceding kind. */
    Tuple readTuple(ByteBuffer message) {
        message.get();
        Tuple tuple = new Tuple(new Object[table.columns().size()], new BitSet());
        int sourceColumnCount = message.getShort();
        for (int sourceIndex = 0; sourceIndex < sourceColumnCount; sourceIndex++) {
            int column = targetColumns[sourceIndex];
            byte kind = message.get();
            int length = kind == 't' ? message.getInt() : 0;
            if (column >= 0 && kind == 't') {
                byte[] text = new byte[Math.min(length, TableWriter.MAX_VALUE_BYTES + 1)];
                message.get(message.position(), text);
                tuple.values()[column] = text;
            } else if (column >= 0 && kind == 'u') {
                tuple.missingColumns().set(column);
            }
            message.position(message.position() + length);
        }
        return tuple;
    }

    void applyInsert(Tuple row) {
        target.insertRow(row);
        recordRow(row, false);
    }

    /** If PostgreSQL sent no old tuple, oldRow is newRow. */
    void applyUpdate(Tuple oldRow, Tuple newRow) {
        checkKey(oldRow);
        newRow.fillFrom(oldRow);
        boolean hasNewKey = false;
        for (int column : table.primaryKey()) {
            hasNewKey |= !Objects.deepEquals(oldRow.values()[column], newRow.values()[column]);
        }
        TableRetention retention = newRow.isComplete()
                ? null
                : cluster.gateway().getCachedCatalog().getTable(table.id()).retention();
        if (!newRow.isComplete() && !hasNewKey && retention == null) {
            // A retention that is set meanwhile could delete the row first.
            writer.requireNoRetention(table.id());
            target.updateRow(newRow);
            fillFromRecentRow(oldRow, newRow);
            recordRow(newRow, false);
        } else if (retention != null && hasExpired(newRow, retention)) {
            target.deleteRow(oldRow);
            fillFromRecentRow(oldRow, newRow);
            recordRow(newRow, hasNewKey || recentRows.hasMovedWhileExpired(getKey(oldRow)));
        } else {
            fillFromRecentRow(oldRow, newRow);
            fillFromSavedRow(oldRow, newRow);
            if (hasNewKey) {
                target.deleteRow(oldRow);
            }
            applyInsert(newRow);
        }
    }

    void applyDelete(Tuple oldRow) {
        checkKey(oldRow);
        target.deleteRow(oldRow);
    }

    void applyTruncate() {
        target.truncateTable();
    }

    private void checkKey(Tuple oldRow) {
        if (!table.hasPrimaryKey()) {
            throw DivergenceException.createGap(
                    "source table \"%s\" has an UPDATE or DELETE, which needs a primary key in Lockstep", table.name());
        }
        for (int column : table.primaryKey()) {
            if (oldRow.values()[column] == null) {
                throw DivergenceException.createUnreported(
                        table.name(), "has a change that was logged without its key");
            }
        }
    }

    private boolean hasExpired(Tuple row, TableRetention retention) {
        long timeMicros = target.convertValue(row, retention.columnIndex());
        return Words.isInline(timeMicros)
                && retention.hasExpired(timeMicros, cluster.gateway().getPublishedTimestamp());
    }

    private List<Object> getKey(Tuple row) {
        List<Object> key = new ArrayList<>(List.of(table.id()));
        table.primaryKey().forEach(column -> key.add(ByteBuffer.wrap((byte[]) requireNonNull(row.values()[column]))));
        return key;
    }

    private void recordRow(Tuple row, boolean hasMovedWhileExpired) {
        if (hasTextColumn) {
            recentRows.putRow(getKey(row), row, hasMovedWhileExpired);
        }
    }

    private void fillFromRecentRow(Tuple oldRow, Tuple newRow) {
        Tuple recentRow = newRow.isComplete() ? null : recentRows.findRow(getKey(oldRow));
        if (recentRow != null) {
            newRow.fillFrom(recentRow);
        }
    }

    /** If another attempt has changed the table, this attempt's transaction conflicts whatever is read here. */
    private void fillFromSavedRow(Tuple oldRow, Tuple newRow) {
        if (newRow.isComplete()) {
            return;
        }
        if (recentRows.hasMovedWhileExpired(getKey(oldRow))) {
            throw createExpiryFailure();
        }
        if (!hasTextColumn) {
            recentRows.skipRow();
        }
        recentRows.saveEvictedRows();
        List<Integer> columns = newRow.missingColumns().stream().boxed().toList();
        TableScan scan = new TableScan(cluster, table, target.formatKeyPredicate(oldRow), columns);
        Batch rows = scan.fetchBatch();
        if (rows == null) {
            throw createExpiryFailure();
        }
        for (int index = 0; index < columns.size(); index++) {
            long word = rows.getColumn(index)[0];
            newRow.values()[columns.get(index)] = Words.isNullOrError(word)
                    ? ErrorCode.UNREPRESENTABLE_SOURCE_VALUE
                    : TextOutput.format(
                                    word,
                                    table.columns().get(columns.get(index)).type(),
                                    scan.getPool())
                            .getBytes(UTF_8);
        }
        newRow.missingColumns().clear();
    }

    private DivergenceException createExpiryFailure() {
        return DivergenceException.createUnreported(
                table.name(),
                "has updated a row that has expired here, without its TOAST values; REPLICA IDENTITY FULL sends them");
    }
}
