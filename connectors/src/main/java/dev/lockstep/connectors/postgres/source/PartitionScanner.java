package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Finds out which transactions have written the rows of a partition, or of an unpartitioned table. It reads through the table, on
 * which the user has privileges, and proves nothing without SELECT on all of it.
 */
record PartitionScanner(Connection connection, String qualifiedTableName) {
    /** A command id that precedes all others. */
    static final long NO_COMMAND_ID = -1;

    /** 256 MiB with PostgreSQL's default page size, which keeps a scan within the network timeout. */
    private static final int MAX_PAGE_COUNT = 32_768;

    /** The rows of one transaction or subtransaction. laterCount of them are from commands after a given one. */
    private record RowGroup(int xid, long rowCount, long laterCount) {}

    /** VACUUM FULL and CLUSTER keep the rows' transaction ids. No old one outlasts TRUNCATE or an ALTER that rewrites values. */
    boolean hasOldRow(Partition partition, int horizonXid) throws SQLException {
        Optional<String> rows = formatRows(partition, 64);
        return rows.isPresent()
                && queryAndUnlock(
                                "SELECT EXISTS (SELECT FROM %s AND age(r.xmin) > age(?::text::xid))"
                                        .formatted(rows.get()),
                                row -> row.getBoolean(1),
                                Integer.toUnsignedString(horizonXid))
                        .getFirst();
    }

    /** Returns a lower bound for the number of rows that xid has written outside subtransactions. */
    long countRows(Partition partition, int xid) throws SQLException {
        Optional<String> rows = formatRows(partition, Math.min(fetchPageCount(partition), MAX_PAGE_COUNT));
        return rows.isEmpty()
                ? 0
                : queryAndUnlock(
                                "SELECT count(*) FROM %s AND r.xmin = ?::text::xid".formatted(rows.get()),
                                row -> row.getLong(1),
                                Integer.toUnsignedString(xid))
                        .getFirst();
    }

    /**
     * Returns true if the partition has all rows that writer has streamed, written after its command commandId, and otherwise only
     * rows of transactions that satisfy isLaterXid.
     */
    boolean hasOnlyRowsOf(
            Partition partition, StreamedWrites.Transaction writer, long commandId, IntPredicate isLaterXid)
            throws SQLException {
        long pageCount = fetchPageCount(partition);
        Optional<String> rows = formatRows(partition, pageCount);
        if (!writer.isInsertOnly() || pageCount > MAX_PAGE_COUNT || rows.isEmpty()) {
            return false;
        }
        // A transaction that sets xmax may overwrite cmin.
        List<RowGroup> groups = queryAndUnlock(
                """
                SELECT r.xmin::text::bigint, count(*), count(*) FILTER (WHERE r.xmax = '0' AND r.cmin::text::bigint > ?)
                FROM %s GROUP BY 1 LIMIT %d""".formatted(rows.get(), StreamedWrites.MAX_TRANSACTION_COUNT),
                row -> new RowGroup((int) row.getLong(1), row.getLong(2), row.getLong(3)),
                commandId);
        RowGroup own = groups.stream()
                .filter(group -> group.xid == writer.xid())
                .findFirst()
                .orElse(new RowGroup(writer.xid(), 0, 0));
        return groups.size() < StreamedWrites.MAX_TRANSACTION_COUNT
                && own.rowCount == writer.insertCount()
                && (commandId == NO_COMMAND_ID || own.laterCount == own.rowCount)
                && groups.stream().allMatch(group -> group.xid == writer.xid() || isLaterXid.test(group.xid));
    }

    /** Returns Long.MAX_VALUE for a dropped partition. */
    private long fetchPageCount(Partition partition) throws SQLException {
        return queryAndUnlock(
                        "SELECT coalesce(pg_relation_size(?::oid) / current_setting('block_size')::bigint, ?)",
                        row -> row.getLong(1),
                        partition.oid(),
                        Long.MAX_VALUE)
                .getFirst();
    }

    /** Returns FROM and WHERE clauses for the first pageCount pages. The partition's bounds avoid locking the others. */
    private Optional<String> formatRows(Partition partition, long pageCount) throws SQLException {
        return queryAndUnlock(
                        "SELECT coalesce(pg_get_partition_constraintdef(?::oid), 'true') WHERE has_table_privilege(?::text, 'SELECT')",
                        row -> row.getString(1),
                        partition.oid(),
                        qualifiedTableName)
                .stream()
                .findFirst()
                .map(bounds -> "%s r WHERE r.tableoid = '%d'::oid AND %s AND r.ctid < '(%d,0)'"
                        .formatted(qualifiedTableName, partition.oid(), bounds, pageCount));
    }

    /** Keeps no lock in an open transaction, which could deadlock with an upstream transaction that truncates several tables. */
    private <T> List<T> queryAndUnlock(String query, PostgresDatabase.RowReader<T> reader, Object... parameters)
            throws SQLException {
        Savepoint savepoint = connection.getAutoCommit() ? null : connection.setSavepoint();
        List<T> rows = PostgresDatabase.queryRows(connection, query, reader, parameters);
        if (savepoint != null) {
            connection.rollback(savepoint);
            connection.releaseSavepoint(savepoint);
        }
        return rows;
    }
}
