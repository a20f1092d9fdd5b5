package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;

/** Decides whether new partitions may have brought rows that the stream does not report. */
record PartitionVerifier(Connection connection) {
    /**
     * ATTACH PARTITION updates the catalog rows of all columns, but never that of {@code ctid}. A row's cmin and cmax share one field,
     * which every later updater overwrites, also one that aborts.
     */
    private static final String CREATED_AS_PARTITION_QUERY = """
            SELECT EXISTS (
                SELECT FROM pg_attribute a JOIN pg_attribute original USING (attrelid)
                WHERE attrelid = ?::oid AND original.attname = 'ctid' AND a.attnum > 0 AND NOT a.attislocal
                    AND a.xmin = original.xmin AND a.cmin = original.cmin AND a.xmax = 0 AND original.xmax = 0)""";

    /** Returns true if each of partitions has its first file, and is empty or was created as a partition. */
    boolean wereAddedEmpty(Collection<Partition> partitions) throws SQLException {
        boolean hasAttachedSubtree = false;
        for (Partition partition : partitions) {
            hasAttachedSubtree |= !partition.hasFile() && !queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid());
        }
        for (Partition partition : partitions) {
            // A table's first file has the number of its OID; TRUNCATE replaces it.
            boolean wasEmpty = !partition.hasFile()
                    || (partition.fileNumber() == partition.oid()
                            && (isEmpty(partition)
                                    || (!hasAttachedSubtree
                                            && queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid()))));
            if (!wasEmpty) {
                return false;
            }
        }
        return true;
    }

    private boolean isEmpty(Partition partition) throws SQLException {
        return queryBoolean(
                "SELECT CASE WHEN pg_relation_size(?::oid) = 0 THEN pg_relation_filenode(?::oid) = ?::oid END",
                partition.oid(),
                partition.oid(),
                partition.fileNumber());
    }

    private boolean queryBoolean(String query, Object... parameters) throws SQLException {
        return queryRows(connection, query, row -> row.getBoolean(1), parameters)
                .getFirst();
    }
}
