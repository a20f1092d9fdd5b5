package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import dev.lockstep.connectors.postgres.source.StreamedWrites.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a change of one table's partitions or files has left its rows as the stream reports them. */
final class PartitionVerifier {
    /** ATTACH PARTITION updates the catalog rows of all columns, but never that of {@code ctid}. */
    private static final String CREATED_AS_PARTITION_QUERY = """
            SELECT EXISTS (
                SELECT FROM pg_attribute a JOIN pg_attribute original USING (attrelid)
                WHERE attrelid = ?::oid AND original.attname = 'ctid' AND a.attnum > 0 AND NOT a.attislocal
                    AND a.xmin = original.xmin AND a.cmin = original.cmin)""";

    private final Connection connection;
    private final PartitionScanner scanner;
    private final StreamedWrites writes = new StreamedWrites();

    /** The partitions that were empty when this attempt first saw them, and have had no streamed change since. */
    private final Set<Long> emptyOids = new HashSet<>();

    PartitionVerifier(Connection connection, String qualifiedTableName) {
        this.connection = connection;
        scanner = new PartitionScanner(connection, qualifiedTableName);
    }

    StreamedWrites getWrites() {
        return writes;
    }

    /** Notes which of the partitions are empty, so that they can later be dropped or rewritten. */
    void addPartitions(Collection<Partition> partitions) throws SQLException {
        for (Partition partition : partitions) {
            if (partition.hasFile() && isEmpty(partition)) {
                emptyOids.add(partition.oid());
            }
        }
    }

    void recordChange(long partitionOid) {
        emptyOids.remove(partitionOid);
    }

    /**
     * Returns whether the transaction that created a partition may have truncated it. It does so in place, which neither the stream
     * nor the catalog shows, but then the partition lacks some of its streamed rows. probe follows partitions.
     */
    boolean mayBeTruncatedByCreator(List<Partition> partitions, Probe probe) throws SQLException {
        for (Transaction writer : writes.getTransactions()) {
            if (writer.partitionOids().isEmpty()) {
                continue;
            }
            boolean mayBeCreator = false;
            long rowCount = 0;
            for (Partition partition : partitions) {
                if (writer.partitionOids().contains(partition.oid())
                        && probe.isWrittenSince(partition.attachmentXid(), writer.xid())) {
                    mayBeCreator = true;
                    rowCount += scanner.countRows(partition, writer.xid());
                }
            }
            if (mayBeCreator && (!writer.isInsertOnly() || rowCount != writer.insertCount())) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if a partition's new file has kept the rows of the one that verifiedProbe precedes. */
    boolean hasOldRow(Partition partition, Probe verifiedProbe) throws SQLException {
        return scanner.hasOldRow(partition, verifiedProbe.getHorizonXid());
    }

    /** Returns the streamed transaction that has truncated an unpartitioned table and last changed its pg_class row. */
    @Nullable
    Transaction findTruncation(SourceTable table) {
        return writes.findTransaction(
                transaction -> transaction.isTruncating() && transaction.xid() == (int) table.classXid());
    }

    /**
     * Returns true if an unpartitioned table has exactly the streamed rows, although it may have been UNLOGGED before its new file.
     * SET LOGGED copies the rows and then changes the pg_class row, so a row from a later command was logged.
     *
     * @param rewriteProbe sees the new file
     * @param isCaughtUp whether every transaction that rewriteProbe sees has arrived
     */
    boolean hasOnlyLoggedWrites(SourceTable table, Probe rewriteProbe, boolean isCaughtUp) throws SQLException {
        Partition root = table.getRootPartition();
        Transaction truncation = findTruncation(table);
        if (truncation == null) {
            return isCaughtUp && emptyOids.contains(table.oid()) && isEmpty(root);
        }
        if (truncation.isInsertOnly() && truncation.insertCount() == 0 && isEmpty(root)) {
            return true;
        }
        // A later update of an unlogged row streams all of it, unless it has TOAST values.
        Set<Integer> laterXids =
                writes.listLaterXids(truncation, later -> later.isInsertOnly() || table.toastOid() == 0);
        return scanner.hasOnlyRowsOf(
                root,
                truncation,
                fetchCommandId("pg_class", "oid", root, truncation),
                xid -> laterXids.contains(xid) || (table.toastOid() == 0 && !rewriteProbe.areVisible(Set.of(xid))));
    }

    /** Returns whether the partition's file is still the one that its description has, whatever the transaction's snapshot. */
    boolean hasCurrentFile(Partition partition) throws SQLException {
        return queryBoolean("SELECT pg_relation_filenode(?::oid) = ?::oid", partition.oid(), partition.fileNumber());
    }

    /**
     * Returns whether the known partitions have gained or lost no rows on the way to the current ones.
     *
     * @param horizonXid all transactions before it had ended when the known partitions were verified
     * @param isCaughtUp whether every transaction before the change has arrived
     */
    boolean haveKeptRows(List<Partition> known, List<Partition> current, int horizonXid, boolean isCaughtUp)
            throws SQLException {
        Map<Long, Partition> currentByOid = Maps.uniqueIndex(current, Partition::oid);
        for (Partition previous : known) {
            Partition next = currentByOid.get(previous.oid());
            boolean wasEmpty = !previous.hasFile() || emptyOids.contains(previous.oid());
            boolean hasKeptRows = next == null
                    ? wasEmpty
                    : next.equals(previous)
                            || (next.attachmentXid() == previous.attachmentXid()
                                    && (wasEmpty ? isCaughtUp && isEmpty(next) : scanner.hasOldRow(next, horizonXid)));
            if (!hasKeptRows) {
                return false;
            }
        }
        return true;
    }

    /** Returns true if each new partition was created as one, is empty, or has only streamed rows. probe follows partitions. */
    boolean wereAddedEmpty(Collection<Partition> partitions, Probe probe) throws SQLException {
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
                                            && (queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid())
                                                    || hasOnlyStreamedRows(partition, probe)))));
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

    /**
     * ATTACH PARTITION excludes the partition's writers. So a transaction that has streamed a change of it has made all its changes
     * after the attachment, unless it is the attaching one, and so have the transactions that commit later.
     */
    private boolean hasOnlyStreamedRows(Partition partition, Probe probe) throws SQLException {
        Transaction writer = writes.findTransaction(
                transaction -> transaction.partitionOids().contains(partition.oid()));
        if (writer == null) {
            return false;
        }
        long commandId = probe.isWrittenSince(partition.attachmentXid(), writer.xid())
                ? fetchCommandId("pg_inherits", "inhrelid", partition, writer)
                : PartitionScanner.NO_COMMAND_ID;
        return scanner.hasOnlyRowsOf(
                partition, writer, commandId, writes.listLaterXids(writer, Transaction::isInsertOnly)::contains);
    }

    /** Returns the command of writer that wrote the partition's row in a catalog table, or Long.MAX_VALUE if that is unknown. */
    private long fetchCommandId(String catalogName, String oidColumn, Partition partition, Transaction writer)
            throws SQLException {
        return queryRows(
                        connection,
                        "SELECT cmin::text::bigint FROM %s WHERE %s = ?::oid AND xmin = ?::text::xid AND xmax = '0'"
                                .formatted(catalogName, oidColumn),
                        row -> row.getLong(1),
                        partition.oid(),
                        Integer.toUnsignedString(writer.xid()))
                .stream()
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private boolean queryBoolean(String query, Object... parameters) throws SQLException {
        return queryRows(connection, query, row -> row.getBoolean(1), parameters)
                .getFirst();
    }
}
