package dev.lockstep.connectors.kafka.format;

import com.google.common.collect.Iterables;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.PositionStore;
import dev.lockstep.core.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The columns of a table for which Debezium's snapshots or changes had values. A later change without one of them would replace its value by the
 * default. PostgreSQL streams no generated column, and Debezium omits some types. Only the option {@code local_columns} tells such a column
 * from one that the upstream lacks.
 */
final class SnapshotColumns {
    private final TableDefinition table;
    private final String topic;
    private final PositionStore positions;
    private final List<String> localColumnNames;
    /** By column index, the lowest {@link DebeziumChange#streamPosition} of a row with that column. */
    private final Map<Integer, Long> positionsByColumn = new TreeMap<>();

    SnapshotColumns(TableDefinition table, String topic, PositionStore positions, List<String> localColumnNames) {
        this.localColumnNames = localColumnNames;
        this.table = table;
        this.topic = topic;
        this.positions = positions;
        table.listVisibleColumns()
                .forEach(column ->
                        positionsByColumn.compute(column, (_, _) -> positions.getPosition(formatName(column))));
    }

    /** Saves the columns of a row with the open transaction. */
    void addColumns(BitSet rowColumns, long streamPosition) {
        rowColumns.stream()
                .filter(column -> streamPosition < positionsByColumn.getOrDefault(column, Long.MAX_VALUE))
                .forEach(column -> {
                    positions.putPosition(formatName(column), streamPosition);
                    positionsByColumn.put(column, streamPosition);
                });
    }

    /** Throws if the new row of a change lacks a column of an earlier row. Another partition's row can be later, and have an added column. */
    void checkColumns(BitSet rowColumns, long streamPosition) {
        positionsByColumn.forEach((column, rowPosition) -> {
            if (!rowColumns.get(column) && streamPosition >= rowPosition) {
                throw RecordDecoder.createError(
                        "the change lacks column \"%s\", which an earlier row had. If the upstream has another name for it, rename it to that"
                                + " until the source has passed those changes. If it is generated or dropped upstream, drop it from table \"%s\","
                                + " and set unknown_fields = ignore",
                        table.columns().get(column).name(), table.name());
            }
        });
    }

    /** Throws if the table's first row lacks a column that is not local. Later rows may, so that the table can get a column before the upstream does. */
    void checkFirstRow(BitSet rowColumns) {
        if (!positionsByColumn.isEmpty() || !table.primaryKey().stream().allMatch(rowColumns::get)) {
            return;
        }
        List<String> absentNames = table.listVisibleColumns().stream()
                .filter(column -> !rowColumns.get(column))
                .map(column -> table.columns().get(column).name())
                .filter(name -> !localColumnNames.contains(name))
                .toList();
        if (!absentNames.isEmpty()) {
            throw new MissingConfirmationException(
                    "the row lacks the columns %s of table \"%s\". If one is generated upstream, drop it, and set unknown_fields = ignore."
                            + " If Debezium omits its type, set include.unknown.datatypes=true, and take a new snapshot into new topics."
                            + " If the upstream lacked them at this row, run ALTER SOURCE ... SET (local_columns = %s)",
                    absentNames,
                    table.name(),
                    SqlText.quoteLiteral(String.join(", ", Iterables.concat(localColumnNames, absentNames))));
        }
    }

    /** A column keeps its index when it is renamed, or others are dropped. */
    private String formatName(int column) {
        return "snapshot column %d in %s".formatted(column, topic);
    }
}
