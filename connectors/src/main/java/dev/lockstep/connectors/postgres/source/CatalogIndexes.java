package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds catalog rows that were inserted and deleted between two reads of the catalog. PostgreSQL keeps such a row and its index
 * entries until every logical slot has passed its deletion. No query returns the row, but a bitmap index scan counts the entries,
 * whatever the transaction's snapshot.
 */
record CatalogIndexes(Connection connection) {
    private static final Pattern ENTRY_COUNT = Pattern.compile("Bitmap Index Scan on .*actual rows=(\\d+)");
    private static final Pattern ROW_COUNT = Pattern.compile("Bitmap Heap Scan on .*actual rows=(\\d+)");
    private static final long MAX_OID = 0xFFFF_FFFFL;

    /** The two boolean parameters select the table itself and its ancestors. */
    private static final String MEMBERSHIP_KEYS_QUERY = """
            SELECT relid::oid, p.oid FROM pg_partition_ancestors(?::oid) AS relid, pg_publication p
            WHERE CASE relid::oid WHEN ?::oid THEN ? ELSE ? END AND pubname = ?""";

    /** rowCount counts the entries whose rows are visible and pass the conditions that the index cannot evaluate. */
    private record Scan(long entryCount, long rowCount) {
        long countOtherEntries() {
            return entryCount - rowCount;
        }
    }

    /** Returns false only if the table has had no child or partition since the slot's position. */
    boolean mayHaveHadDescendants(SourceTable table) throws SQLException {
        return table.mayHaveHadDescendants() || hasEntries("pg_inherits", "inhparent = '%d'".formatted(table.oid()));
    }

    /**
     * Returns false only if no ALTER TABLE, CLUSTER or VACUUM FULL has rewritten the table since the slot's position. Unlike TRUNCATE,
     * those create and drop a second table that is named after its OID.
     */
    boolean mayHaveBeenRewritten(SourceTable table) throws SQLException {
        return hasEntries("pg_class", "relname = 'pg_temp_%d'".formatted(table.oid()));
    }

    /**
     * Returns false only if the publication has had no further membership whose row filter would apply to the table since the slot's
     * position. That of a partition applies even if an ancestor is published too, and an ancestor's under publish_via_partition_root.
     */
    boolean mayHaveBeenFiltered(SourceTable table, String publicationName) throws SQLException {
        if (!table.isPartition() || (table.isListed() && !table.isPublishedViaRoot())) {
            return false;
        }
        // Unlike equalities, row comparisons cannot use the index on prpubid alone.
        List<String> keys = queryRows(
                connection,
                MEMBERSHIP_KEYS_QUERY,
                row -> "('%d', '%d')".formatted(row.getLong(1), row.getLong(2)),
                table.oid(),
                table.oid(),
                !table.isListed(),
                table.isPublishedViaRoot(),
                publicationName);
        for (String key : keys) {
            if (hasEntries("pg_publication_rel", "(prrelid, prpubid) BETWEEN %1$s AND %1$s".formatted(key))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns false only if no object that lacks the text of object now has had it since the slot's position. Such an object has
     * an entry with the same unqualified name. For a role, {@link #mayHaveRenamedOrDroppedRole} may still rule it out.
     *
     * @param mayHaveNewText false if the xids of object show that it has kept its name and schema since that position
     */
    boolean mayHaveSharedText(ObjectNameType type, ObjectNameVerifier.NamedObject object, boolean mayHaveNewText)
            throws SQLException {
        String condition = type.getNameColumn() + " = " + SqlText.quoteLiteral(object.name());
        if (mayHaveNewText || type.isRole()) {
            if (scanIndex(type.getCatalogName(), condition).entryCount <= 1) {
                return false;
            }
            return type.isRole()
                    || type == ObjectNameType.REGNAMESPACE
                    || mayHaveSharedQualifier(type, condition, object);
        }
        if (type.isAmbiguous()) {
            return scanIndex(type.getCatalogName(), condition).countOtherEntries() > 0;
        }
        for (long schemaOid : object.precedingSchemaOids()) {
            String schemaCondition = "%s AND %s = '%d'".formatted(condition, type.getSchemaColumn(), schemaOid);
            if (scanIndex(type.getCatalogName(), schemaCondition).countOtherEntries() > 0) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns false only if object's text is qualified, and at most one entry that matches nameCondition is in a schema that has
     * had that qualifier since the slot's position. An unqualified text may have been printed with any search path.
     */
    private boolean mayHaveSharedQualifier(
            ObjectNameType type, String nameCondition, ObjectNameVerifier.NamedObject object) throws SQLException {
        List<Long> schemaOids = queryRows(
                connection,
                "SELECT oid FROM pg_namespace WHERE nspname = ?::name AND starts_with(?, quote_ident(nspname) || '.')",
                row -> row.getLong(1),
                object.schemaName(),
                object.text());
        if (schemaOids.isEmpty()) {
            return true;
        }
        String condition = "%s AND %s = '%d'".formatted(nameCondition, type.getSchemaColumn(), schemaOids.getFirst());
        return scanIndex(type.getCatalogName(), condition).entryCount > 1
                || mayHaveSharedSchemaName(object.schemaName());
    }

    /**
     * Returns false only if no role has been renamed or dropped since the slot's position. The name that the last such statement
     * released either has no role now, or one that was created later, and so has more entries than that role's OID. Any other
     * ALTER ROLE adds an entry to both indexes or to neither.
     */
    boolean mayHaveRenamedOrDroppedRole() throws SQLException {
        // Entries may be added or discarded between the scans, so the total is counted both first and last.
        long totalCount = countRoleEntries("rolname >= ''");
        List<Map.Entry<String, Long>> roles = queryRows(
                connection, "SELECT rolname, oid FROM pg_roles", row -> Map.entry(row.getString(1), row.getLong(2)));
        return hasReusedRoleName(roles)
                || scanRoleNames(roles).entryCount < Math.max(totalCount, countRoleEntries("rolname >= ''"));
    }

    /** Returns whether one of roles has more entries with its name than with its OID. It bisects roles. */
    private boolean hasReusedRoleName(List<Map.Entry<String, Long>> roles) throws SQLException {
        if (roles.size() == 1) {
            return countRoleEntries("oid = '%d'".formatted(roles.getFirst().getValue()))
                    < scanRoleNames(roles).entryCount;
        }
        int middleIndex = roles.size() / 2;
        return scanRoleNames(roles).countOtherEntries() > 0
                && (hasReusedRoleName(roles.subList(0, middleIndex))
                        || hasReusedRoleName(roles.subList(middleIndex, roles.size())));
    }

    private Scan scanRoleNames(List<Map.Entry<String, Long>> roles) throws SQLException {
        return scanIndex(
                "pg_roles",
                roles.stream()
                        .map(role -> SqlText.quoteLiteral(role.getKey()))
                        .collect(Collectors.joining(",", "rolname = ANY (ARRAY[", "]::name[])")));
    }

    private long countRoleEntries(String condition) throws SQLException {
        return scanIndex("pg_roles", condition).entryCount;
    }

    private long countSchemaEntries(String schemaName) throws SQLException {
        return scanIndex("pg_namespace", "nspname = " + SqlText.quoteLiteral(schemaName)).entryCount;
    }

    /** Returns false only if no other column of the table has had columnName since the slot's position. */
    boolean mayHaveSharedName(SourceTable table, String columnName) throws SQLException {
        String condition = "attrelid = '%d' AND attname = %s".formatted(table.oid(), SqlText.quoteLiteral(columnName));
        return scanIndex("pg_attribute", condition).entryCount > 1;
    }

    /** Returns false only if no other schema has had schemaName since the slot's position. */
    boolean mayHaveSharedSchemaName(String schemaName) throws SQLException {
        return countSchemaEntries(schemaName) > 1;
    }

    /** Returns whether pg_publication_rel has a deleted or uncommitted row whose OID is not among oids. */
    boolean hasInvisibleMembershipExcept(List<Long> oids) throws SQLException {
        long entryCount = scanMemberships("oid >= '0' AND oid <> ALL (%s)".formatted(formatOidArray(oids)))
                .countOtherEntries();
        // The entries of oids can only vanish, so counting them last never hides another entry.
        return entryCount > countMembershipEntries(oids);
    }

    /** Returns those of oids that still have an entry in pg_publication_rel. PostgreSQL may assign the others again. */
    List<Long> filterIndexedMemberships(List<Long> oids) throws SQLException {
        if (countMembershipEntries(oids) == oids.size()) {
            return oids;
        }
        List<Long> indexedOids = new ArrayList<>();
        for (long oid : oids) {
            if (countMembershipEntries(List.of(oid)) > 0) {
                indexedOids.add(oid);
            }
        }
        return indexedOids;
    }

    private long countMembershipEntries(List<Long> oids) throws SQLException {
        return oids.isEmpty() ? 0 : scanMemberships("oid = ANY (%s)".formatted(formatOidArray(oids))).entryCount;
    }

    private static String formatOidArray(List<Long> oids) {
        return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "'{", "}'::oid[]"));
    }

    /** Returns the OIDs of the deleted and uncommitted rows of pg_publication_rel. */
    List<Long> listInvisibleMemberships() throws SQLException {
        List<Long> oids = new ArrayList<>();
        collectInvisibleMemberships(0, MAX_OID, oids);
        return oids;
    }

    private void collectInvisibleMemberships(long minOid, long maxOid, List<Long> oids) throws SQLException {
        if (scanMemberships("oid BETWEEN '%d' AND '%d'".formatted(minOid, maxOid))
                        .countOtherEntries()
                == 0) {
            return;
        }
        if (minOid == maxOid) {
            oids.add(minOid);
        } else {
            long middleOid = (minOid + maxOid) / 2;
            collectInvisibleMemberships(minOid, middleOid, oids);
            collectInvisibleMemberships(middleOid + 1, maxOid, oids);
        }
    }

    private boolean hasEntries(String catalogName, String condition) throws SQLException {
        return scanIndex(catalogName, condition).entryCount > 0;
    }

    private Scan scanMemberships(String condition) throws SQLException {
        return scanIndex("pg_publication_rel", condition);
    }

    private Scan scanIndex(String catalogName, String condition) throws SQLException {
        // The column is in no index, which prevents an index-only scan.
        String query = "SELECT %s FROM pg_catalog.%s WHERE %s"
                .formatted(catalogName.equals("pg_roles") ? "rolsuper" : "xmin", catalogName, condition);
        // A plain index scan discards the entries that no slot needs any longer, which otherwise last until a VACUUM.
        executeUpdate(connection, "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexscan = on");
        queryRows(connection, query, _ -> true);
        executeUpdate(connection, "SET enable_bitmapscan = on; SET enable_indexscan = off");
        List<String> plan = queryRows(connection, "EXPLAIN (ANALYZE, TIMING OFF) " + query, row -> row.getString(1));
        executeUpdate(connection, "RESET enable_seqscan; RESET enable_indexscan; RESET enable_bitmapscan");
        String planText = String.join("\n", plan);
        Matcher entryMatcher = ENTRY_COUNT.matcher(planText);
        Matcher rowMatcher = ROW_COUNT.matcher(planText);
        if (!entryMatcher.find() || !rowMatcher.find()) {
            throw ConnectorException.createPermanent(
                    "the upstream has not used an index of %s: plan=%s", catalogName, plan);
        }
        return new Scan(Long.parseLong(entryMatcher.group(1)), Long.parseLong(rowMatcher.group(1)));
    }
}
