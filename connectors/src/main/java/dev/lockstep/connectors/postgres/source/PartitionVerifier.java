package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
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
    private final String qualifiedTableName;

    /** The partitions that were empty when this attempt first saw them, and have had no streamed change since. */
    private final Set<Long> emptyOids = new HashSet<>();

    /** The oldest transaction that has changed each partition under a new description, since the last verification. */
    private final Map<Long, Integer> writerXidsByOid = new HashMap<>();

    /** The last streamed transaction whose last change of the table was a TRUNCATE, or 0. */
    private int truncationXid;

    PartitionVerifier(Connection connection, String qualifiedTableName) {
        this.connection = connection;
        this.qualifiedTableName = qualifiedTableName;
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

    void recordWriter(long partitionOid, int xid) {
        writerXidsByOid.merge(partitionOid, xid, Probe::getOlderXid);
    }

    void clearWriters() {
        writerXidsByOid.clear();
    }

    /**
     * Returns whether a partition may have been written by the transaction that created it. That transaction truncates it in
     * place, which neither the stream nor the catalog shows. probe follows partitions.
     */
    boolean wasWrittenByCreator(List<Partition> partitions, Probe probe) {
        return partitions.stream().anyMatch(partition -> {
            Integer xid = writerXidsByOid.get(partition.oid());
            return xid != null && probe.isWrittenSince(partition.attachmentXid(), xid);
        });
    }

    void recordTruncation(int xid) {
        truncationXid = xid;
    }

    /**
     * Returns true if an unpartitioned table's new file cannot hold writes that were made while it was UNLOGGED.
     *
     * @param verifiedProbe precedes the verification of the previous file, if this attempt has verified it
     * @param isCaughtUp whether every transaction before the rewrite has arrived
     */
    boolean hasOnlyLoggedWrites(Partition table, @Nullable Probe verifiedProbe, boolean isCaughtUp)
            throws SQLException {
        if (queryBoolean(
                "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ?::oid AND xmin::text = ?)",
                table.oid(),
                Integer.toUnsignedString(truncationXid))) {
            return isEmpty(table);
        }
        return emptyOids.contains(table.oid())
                ? isCaughtUp && isEmpty(table)
                : verifiedProbe != null && hasOldRow(table, verifiedProbe.getHorizonXid());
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
                                    && (wasEmpty ? isCaughtUp && isEmpty(next) : hasOldRow(next, horizonXid)));
            if (!hasKeptRows) {
                return false;
            }
        }
        return true;
    }

    /** Returns true if each new partition was created as one, or is empty. */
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

    /**
     * VACUUM FULL and CLUSTER keep the rows' transaction ids. No old one outlasts TRUNCATE or an ALTER that rewrites values. It
     * reads through the table, on which the user has privileges. The bounds avoid locking the other partitions.
     */
    private boolean hasOldRow(Partition partition, int horizonXid) throws SQLException {
        List<String> bounds = queryRows(
                connection,
                "SELECT coalesce(pg_get_partition_constraintdef(?::oid), 'true') WHERE has_table_privilege(?::text, 'SELECT')",
                row -> row.getString(1),
                partition.oid(),
                qualifiedTableName);
        return !bounds.isEmpty()
                && queryBoolean(
                        "SELECT EXISTS (SELECT FROM %s r WHERE r.tableoid = ?::oid AND %s AND r.ctid < '(64,0)' AND age(r.xmin) > age(?::text::xid))"
                                .formatted(qualifiedTableName, bounds.getFirst()),
                        partition.oid(),
                        Integer.toUnsignedString(horizonXid));
    }

    private boolean queryBoolean(String query, Object... parameters) throws SQLException {
        return queryRows(connection, query, row -> row.getBoolean(1), parameters)
                .getFirst();
    }
}
