package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** Selects a file's first row if it is newer than the row of a catalog table with the given OID column. */
    private static final String FIRST_ROW_AFTER = """
            r.ctid = '(0,1)' AND EXISTS (
                SELECT FROM %s c WHERE c.%s = r.tableoid
                    AND (age(r.xmin) < age(c.xmin) OR r.xmin = c.xmin AND r.cmin::text::bigint > c.cmin::text::bigint))""";

    private static final String FIRST_ROW_AFTER_ATTACHMENT = FIRST_ROW_AFTER.formatted("pg_inherits", "inhrelid");
    private static final String FIRST_ROW_AFTER_REWRITE = FIRST_ROW_AFTER.formatted("pg_class", "oid");

    private final Connection connection;
    private final String qualifiedTableName;

    /** The partitions that were empty when this attempt first saw them, and have had no streamed change since. */
    private final Set<Long> emptyOids = new HashSet<>();

    /** The last streamed transaction that truncated the table, or 0. */
    private int truncationXid;

    /** The number of series of changes that followed in that transaction. DDL, which describes the table again, ends one. */
    private int refillCount;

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

    void recordTruncation(int xid) {
        truncationXid = xid;
        refillCount = 0;
    }

    void recordRefill(int xid, boolean isRedescribed) {
        if (xid == truncationXid && (isRedescribed || refillCount == 0)) {
            refillCount++;
        }
    }

    /**
     * Returns true if an unpartitioned table's new file cannot hold writes that were made while it was UNLOGGED.
     *
     * @param verifiedProbe precedes the verification of the previous file, if this attempt has verified it
     */
    boolean hasOnlyLoggedWrites(Partition table, @Nullable Probe verifiedProbe) throws SQLException {
        if (queryBoolean(
                "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ?::oid AND xmin::text = ?)",
                table.oid(),
                Integer.toUnsignedString(truncationXid))) {
            // The file was empty after the transaction's last rewrite, so no streamed row may precede that.
            Optional<Integer> firstRowXid = findRowXid(table, FIRST_ROW_AFTER_REWRITE);
            return refillCount == 0
                    ? isEmpty(table) || firstRowXid.isPresent()
                    : refillCount == 1 && firstRowXid.equals(Optional.of(truncationXid));
        }
        return emptyOids.contains(table.oid())
                ? isEmpty(table)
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

    /**
     * Returns true if each new partition was created as one, has never had a row, or got its first row from a streamed
     * transaction after its attachment.
     */
    boolean wereAddedEmpty(Collection<Partition> partitions, Set<Integer> streamedXids) throws SQLException {
        boolean hasAttachedSubtree = false;
        for (Partition partition : partitions) {
            hasAttachedSubtree |= !partition.hasFile() && !queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid());
        }
        for (Partition partition : partitions) {
            // A table's first file has the number of its OID; TRUNCATE replaces it.
            boolean wasEmpty = !partition.hasFile()
                    || (partition.fileNumber() == partition.oid()
                            && (isEmpty(partition)
                                    || (!hasAttachedSubtree && hasOnlyStreamedRows(partition, streamedXids))));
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

    private boolean hasOnlyStreamedRows(Partition partition, Set<Integer> streamedXids) throws SQLException {
        return queryBoolean(CREATED_AS_PARTITION_QUERY, partition.oid())
                || findRowXid(partition, FIRST_ROW_AFTER_ATTACHMENT)
                        .filter(streamedXids::contains)
                        .isPresent();
    }

    /** VACUUM FULL and CLUSTER keep the rows' transaction ids. No old one outlasts TRUNCATE or an ALTER that rewrites values. */
    private boolean hasOldRow(Partition partition, int horizonXid) throws SQLException {
        return findRowXid(
                        partition,
                        "r.ctid < '(64,0)' AND age(r.xmin) > age('%s'::xid)"
                                .formatted(Integer.toUnsignedString(horizonXid)))
                .isPresent();
    }

    /** Reads through the table, on which the user has privileges. The bounds avoid locking the other partitions. */
    private Optional<Integer> findRowXid(Partition partition, String predicate) throws SQLException {
        List<String> bounds = queryRows(
                connection,
                "SELECT coalesce(pg_get_partition_constraintdef(?::oid), 'true') WHERE has_table_privilege(?::text, 'SELECT')",
                row -> row.getString(1),
                partition.oid(),
                qualifiedTableName);
        if (bounds.isEmpty()) {
            return Optional.empty();
        }
        String query = "SELECT r.xmin::text::bigint FROM %s r WHERE r.tableoid = ?::oid AND %s AND %s LIMIT 1"
                .formatted(qualifiedTableName, bounds.getFirst(), predicate);
        return queryRows(connection, query, row -> (int) row.getLong(1), partition.oid()).stream()
                .findFirst();
    }

    private boolean queryBoolean(String query, Object... parameters) throws SQLException {
        return queryRows(connection, query, row -> row.getBoolean(1), parameters)
                .getFirst();
    }
}
