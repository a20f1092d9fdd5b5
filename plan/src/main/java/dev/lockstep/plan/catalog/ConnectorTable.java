package dev.lockstep.plan.catalog;

import static dev.lockstep.core.DataType.BIGINT;
import static dev.lockstep.core.DataType.BOOLEAN;
import static dev.lockstep.core.DataType.INTEGER;
import static dev.lockstep.core.DataType.TEXT;

import com.google.common.collect.ImmutableList;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
            new Column("last_error", TEXT, true),
            new Column("lag_ms", BIGINT, true)),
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
            new Column("error", TEXT, false)),
    /**
     * The tables that do not hold what their source should have written. They and their views are in error at every
     * timestamp at which they are listed.
     */
    UNAVAILABLE_TABLES(
            "unavailable_tables",
            2,
            new Column("source_id", INTEGER, false),
            new Column("table_id", INTEGER, false),
            new Column("table_name", TEXT, false),
            new Column("is_partial", BOOLEAN, false),
            new Column("reason", TEXT, false));

    /** The name of a {@link #STATUS} table from release 0.1.0, which lacks {@code lag_ms}. Views may still read it. */
    public static final String PREVIOUS_STATUS_NAME = Catalog.SYSTEM_PREFIX + "connectors_v1";

    /** The name in {@link #POSITIONS} of a source's revision when its tables last became available. */
    public static final String HANDLED_REVISION = "handled_revision";

    private final String tableName;
    private final int keyColumnCount;
    private final ImmutableList<Column> columns;

    ConnectorTable(String name, int keyColumnCount, Column... columns) {
        this.tableName = Catalog.SYSTEM_PREFIX + name;
        this.keyColumnCount = keyColumnCount;
        this.columns = ImmutableList.copyOf(columns);
    }

    /** Returns whether catalog has the tables of this release. */
    public static boolean hasAllTables(Catalog catalog) {
        return catalog.findRelation(UNAVAILABLE_TABLES.tableName) != null;
    }

    /** Returns catalog at the same version, with the tables that it lacks. */
    public static Catalog addMissingTables(Catalog catalog) {
        if (hasAllTables(catalog)) {
            return catalog;
        }
        Catalog.Builder next = catalog.buildNextVersion().setVersion(catalog.getVersion());
        int nextId = catalog.getNextId();
        for (ConnectorTable table : values()) {
            CatalogRelation existing = catalog.findRelation(table.tableName);
            if (existing != null && table == STATUS) {
                renameStatusTable(catalog, nextId, next);
            }
            if (existing == null || table == STATUS) {
                List<Integer> key =
                        IntStream.range(0, table.keyColumnCount).boxed().toList();
                next.putRelation(CatalogTable.of(new TableDefinition(nextId++, table.tableName, table.columns, key)));
            }
        }
        return next.build();
    }

    /** Frees the name of the status table, and extends the grants on it to its successor. */
    private static void renameStatusTable(Catalog catalog, int successorId, Catalog.Builder next) {
        TableDefinition table = STATUS.getDefinition(catalog);
        next.putRelation(CatalogTable.of(
                new TableDefinition(table.id(), PREVIOUS_STATUS_NAME, table.columns(), table.primaryKey())));
        for (CatalogUser user : catalog.getUsers()) {
            Stream<Grant> inherited = user.grants().stream()
                    .filter(grant -> grant.relationId() == table.id())
                    .map(grant -> new Grant(grant.privilege(), successorId));
            next.putUser(user.withGrants(
                    Stream.concat(user.grants().stream(), inherited).toList()));
        }
    }

    public String getTableName() {
        return tableName;
    }

    public TableDefinition getDefinition(Catalog catalog) {
        return catalog.getTable(tableName).definition();
    }
}
