package dev.lockstep.connectors.postgres.source;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table in PostgreSQL's catalog, with the traces of the statements that change its rows without logical replication
 * reporting it. Hashes of its descriptions are saved, so their formats are fixed.
 *
 * @param structure changes when a copied column is dropped and added, or the table leaves the publication for any time
 * @param bindings changes when a copied name moves to another column, or a composite type changes
 * @param columnVersions changes with every ALTER of a copied column
 * @param omittedColumnVersions changes when any other column is added, altered or dropped
 * @param objectNameColumns describes the copied columns that contain a {@code reg*} or {@code aclitem} value, at any depth
 * @param rootColumnXids the transactions that last changed its first two columns
 * @param fileNumber changes with every rewrite, including TRUNCATE and VACUUM FULL
 * @param classXid the transaction that last changed its pg_class row
 * @param schemaXid the transaction that last changed its schema's pg_namespace row
 * @param toastOid 0 without a TOAST table; changes when ALTER rewrites the table, but not with TRUNCATE or VACUUM FULL
 * @param keyOid the key's constraint, which REINDEX CONCURRENTLY keeps, else its index, else 0
 * @param keyColumnCount the number of the key's columns, including generated ones, which {@code columns} omits
 * @param isListed whether the publication names the table itself, which prevents SET UNLOGGED
 * @param isPublishedViaRoot whether the publication has {@code publish_via_partition_root}
 * @param partitions the partitions at every level, in the order of their attachment
 * @param enumColumns the copied columns whose type is an enum or an array of one
 * @param labels the labels of the enums in the copied columns, in the order of their creation
 * @param hasChildren whether other tables inherit from it
 * @param mayHaveHadDescendants whether it is partitioned, or has had an INHERITS child since its last ANALYZE
 */
record SourceTable(
        String name,
        long oid,
        boolean isLogged,
        boolean isListed,
        boolean isPublishedViaRoot,
        boolean isPartition,
        boolean hasChildren,
        boolean mayHaveHadDescendants,
        List<SourceColumn> columns,
        String structure,
        String bindings,
        String columnVersions,
        String omittedColumnVersions,
        List<String> objectNameColumns,
        List<Long> rootColumnXids,
        long fileNumber,
        long classXid,
        long schemaXid,
        long toastOid,
        long keyOid,
        int keyColumnCount,
        List<Partition> partitions,
        List<EnumColumn> enumColumns,
        List<Label> labels) {
    record EnumColumn(String name, long enumOid, boolean isArray) {}

    /**
     * A label of an enum.
     *
     * @param description its OID and name
     * @param xid the transaction that added it or last renamed it
     * @param isNested whether a copied column has the enum inside a domain, range or composite type
     */
    record Label(String description, long enumOid, String name, long xid, boolean isNested) {}

    /** {@code attachmentXid} is the transaction that attached it. A partition that has partitions has no file. */
    record Partition(long oid, long fileNumber, long attachmentXid) {
        boolean hasFile() {
            return fileNumber != 0;
        }
    }

    boolean isPartitioned() {
        return fileNumber == 0;
    }

    boolean hasPartition(long partitionOid) {
        return partitions.stream().anyMatch(partition -> partition.oid() == partitionOid);
    }

    /** Describes the structure as it was with only the first partitionCount partitions. */
    String describeStructure(int partitionCount) {
        return partitions.subList(0, partitionCount).stream()
                .sorted(Comparator.comparingLong(Partition::oid))
                .map(partition -> "\"(" + partition.oid() + "," + partition.fileNumber() + ","
                        + partition.attachmentXid() + ")\"")
                .collect(Collectors.joining(",", structure + "{", "}"));
    }

    /** Describes the bindings as they were with only the first labelCount labels. */
    String describeBindings(int labelCount) {
        return bindings + Lists.transform(labels.subList(0, labelCount), Label::description);
    }

    /** Describes the versions of the first labelCount labels, which also change with a rename that is reversed. */
    String describeLabelVersions(int labelCount) {
        return Lists.transform(labels.subList(0, labelCount), Label::xid).toString();
    }
}
