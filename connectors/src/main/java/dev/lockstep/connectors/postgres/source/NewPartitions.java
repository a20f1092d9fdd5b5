package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Decides whether partitions were empty when they joined their table, so that the stream has all their rows. */
record NewPartitions(Connection connection, String qualifiedTableName, List<SourceTable.Partition> partitions) {
    /** ATTACH PARTITION updates the catalog rows of all columns, but never that of {@code ctid}. */
    private static final String CREATED_AS_PARTITION_QUERY = """
            SELECT EXISTS (
                SELECT FROM pg_attribute a JOIN pg_attribute original USING (attrelid)
                WHERE attrelid = ?::oid AND original.attname = 'ctid' AND a.attnum > 0 AND NOT a.attislocal
                    AND a.xmin = original.xmin AND a.cmin = original.cmin)""";

    private static final String FIRST_ROW_QUERY = """
            SELECT r.xmin::text::bigint FROM %s r JOIN pg_inherits i ON inhrelid = r.tableoid
            WHERE inhrelid = ?::oid AND r.ctid = '(0,1)'
                AND (age(r.xmin) < age(i.xmin) OR r.xmin = i.xmin AND r.cmin::text::bigint > i.cmin::text::bigint)""";

    /**
     * Returns true if each partition was created as one, has never had a row, or got its first row from a streamed
     * transaction after its attachment. The answer can turn true once more transactions have arrived.
     */
    boolean wereEmpty(Set<Integer> streamedXids) throws SQLException {
        boolean hasAttachedSubtree = false;
        for (SourceTable.Partition partition : partitions) {
            hasAttachedSubtree |=
                    partition.fileNumber() == 0 && !queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid());
        }
        for (SourceTable.Partition partition : partitions) {
            // A table's first file has the number of its OID; TRUNCATE replaces it.
            boolean wasEmpty = partition.fileNumber() == 0
                    || (partition.fileNumber() == partition.oid()
                            && (queryBoolean("SELECT pg_relation_size(?::oid) = 0", partition.oid())
                                    || (!hasAttachedSubtree && hasOnlyStreamedRows(partition.oid(), streamedXids))));
            if (!wasEmpty) {
                return false;
            }
        }
        return true;
    }

    private boolean hasOnlyStreamedRows(long oid, Set<Integer> streamedXids) throws SQLException {
        return queryBoolean(CREATED_AS_PARTITION_QUERY, oid)
                || (queryBoolean("SELECT has_table_privilege(?::text, 'SELECT')", qualifiedTableName)
                        && queryRows(
                                        connection,
                                        FIRST_ROW_QUERY.formatted(qualifiedTableName),
                                        row -> (int) row.getLong(1),
                                        oid)
                                .stream()
                                .anyMatch(streamedXids::contains));
    }

    private boolean queryBoolean(String query, Object parameter) throws SQLException {
        return queryRows(connection, query, row -> row.getBoolean(1), parameter).getFirst();
    }
}
