package dev.lockstep.plan.catalog;

import static dev.lockstep.core.DataType.BIGINT;
import static dev.lockstep.core.DataType.INTEGER;
import static dev.lockstep.core.DataType.TEXT;

import com.google.common.collect.ImmutableList;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;

/** The system tables that sources and sinks write. They are added to the catalog with its first connector. */
@SuppressWarnings("ImmutableEnumChecker") // Columns are immutable.
public enum ConnectorTable {
    /** Each connector's status, which is also its lease: the gateway that wrote the row runs the connector. */
    STATUS(
            "connectors",
            1,
            new Column("id", INTEGER, false),
            new Column("name", TEXT, false),
            new Column("gateway", TEXT, false),
            new Column("heartbeat_timestamp", BIGINT, false),
            new Column("state", TEXT, false),
            new Column("position", TEXT, true),
            new Column("last_error", TEXT, true)),
    /** What each source needs to resume, written in the same transactions as its data. */
    POSITIONS(
            "source_positions",
            2,
            new Column("source_id", INTEGER, false),
            new Column("name", TEXT, false),
            new Column("value", BIGINT, false),
            new Column("sequence", BIGINT, false),
            new Column("attempt_id", BIGINT, false)),
    /** The malformed Kafka records that sources have passed over. */
    REJECTED_RECORDS(
            "rejected_records",
            3,
            new Column("source_id", INTEGER, false),
            new Column("partition_index", INTEGER, false),
            new Column("record_offset", BIGINT, false),
            new Column("error", TEXT, false));

    private final String tableName;
    private final int keyColumnCount;
    private final ImmutableList<Column> columns;

    ConnectorTable(String name, int keyColumnCount, Column... columns) {
        this.tableName = Catalog.SYSTEM_PREFIX + name;
        this.keyColumnCount = keyColumnCount;
        this.columns = ImmutableList.copyOf(columns);
    }

    /** Returns catalog at the same version, with the tables that it lacks. */
    public static Catalog addMissingTables(Catalog catalog) {
        Catalog.Builder next = catalog.buildNextVersion().setVersion(catalog.getVersion());
        int nextId = catalog.getNextId();
        for (ConnectorTable table : values()) {
            if (catalog.findRelation(table.tableName) == null) {
                List<Integer> key =
                        IntStream.range(0, table.keyColumnCount).boxed().toList();
                next.putRelation(CatalogTable.of(new TableDefinition(nextId++, table.tableName, table.columns, key)));
            }
        }
        return next.build();
    }

    public String getTableName() {
        return tableName;
    }

    public TableDefinition getDefinition(Catalog catalog) {
        return catalog.getTable(tableName).definition();
    }
}
