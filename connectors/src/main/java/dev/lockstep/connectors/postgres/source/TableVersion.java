package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The traces in PostgreSQL's catalog of statements that change a table's rows without logical replication reporting it.
 * The query reads only catalog tables, so under an imported snapshot it describes the table at that snapshot.
 *
 * @param structureHash changes when a copied column is dropped and added, a partition is attached, detached or
 *     truncated, or the table leaves the publication for any time
 * @param columnHash changes with every ALTER of a copied column
 * @param fileNumber changes with every rewrite, including TRUNCATE and VACUUM FULL
 * @param partitionOids the partitions at every level
 * @param isCurrent false if a rewrite after the transaction's snapshot has hidden the rows from it
 */
record TableVersion(long structureHash, long columnHash, long fileNumber, List<Long> partitionOids, boolean isCurrent) {
    private static final String QUERY = """
            WITH RECURSIVE tree AS (
                SELECT oid, relkind, relfilenode, relnamespace, '' AS attachment FROM pg_class WHERE oid = ?::oid
                UNION ALL
                SELECT c.oid, c.relkind, c.relfilenode, c.relnamespace, i.xmin::text
                FROM tree JOIN pg_inherits i ON i.inhparent = tree.oid JOIN pg_class c ON c.oid = i.inhrelid
                WHERE tree.relkind = 'p'),
            root AS (SELECT * FROM tree WHERE attachment = ''),
            partitions AS (SELECT * FROM tree WHERE attachment <> ''),
            copied AS (
                SELECT attnum, a.xmin::text AS version FROM pg_attribute a JOIN root ON attrelid = root.oid
                WHERE attname = ANY (?::name[])),
            publication AS (SELECT oid, xmin FROM pg_publication WHERE pubname = ?),
            memberships AS (
                SELECT concat(p.oid, '/', p.xmin) AS version FROM publication p
                UNION ALL
                SELECT member.objid::text
                FROM root, publication p, pg_depend member JOIN pg_depend target USING (classid, objid)
                WHERE member.refclassid = 'pg_publication'::regclass AND member.refobjid = p.oid
                    AND (target.refclassid, target.refobjid)
                        IN (('pg_class'::regclass, root.oid), ('pg_namespace'::regclass, root.relnamespace))
                UNION ALL
                SELECT d.xmin::text FROM root JOIN pg_depend d ON d.objid = root.oid
                WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_namespace'::regclass)
            SELECT
                concat(ARRAY(SELECT attnum FROM copied ORDER BY 1), ARRAY(SELECT version FROM memberships ORDER BY 1),
                    ARRAY(SELECT (oid, relfilenode, attachment)::text FROM partitions ORDER BY oid)),
                ARRAY(SELECT version FROM copied ORDER BY attnum)::text,
                relfilenode,
                ARRAY(SELECT oid::bigint FROM partitions),
                NOT EXISTS (SELECT FROM tree WHERE relfilenode <> pg_relation_filenode(oid))
            FROM root""";

    static TableVersion fetchVersion(Connection connection, String publicationName, TableDefinition table, long oid)
            throws SQLException {
        String[] columnNames = table.columns().stream().map(Column::name).toArray(String[]::new);
        return queryRows(
                        connection,
                        QUERY,
                        row -> new TableVersion(
                                Positions.hashText(row.getString(1)),
                                Positions.hashText(row.getString(2)),
                                row.getLong(3),
                                List.of((Long[]) row.getArray(4).getArray()),
                                row.getBoolean(5)),
                        oid,
                        columnNames,
                        publicationName)
                .stream()
                .findFirst()
                .orElseThrow(() -> ConnectorException.createTransient("source table \"%s\" is gone", table.name()));
    }
}
