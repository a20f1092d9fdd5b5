package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds catalog rows that were inserted and deleted between two reads of the catalog. PostgreSQL keeps such a row and its index
 * entries until every logical slot has passed its deletion. No query returns the row, but a bitmap index scan counts the entries,
 * whatever the transaction's snapshot.
 */
record CatalogIndexes(Connection connection) {
    private static final Pattern ENTRY_COUNT = Pattern.compile("Bitmap Index Scan on .*actual rows=(\\d+)");
    private static final long MAX_OID = 0xFFFF_FFFFL;

    private static final String ANCESTORS_QUERY = """
            SELECT relid::oid, p.oid FROM pg_partition_ancestors(?::oid) AS relid, pg_publication p
            WHERE relid::oid <> ?::oid AND pubname = ?""";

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

    /** Returns false only if the publication has named none of the table's ancestors since the slot's position. */
    boolean mayHaveListedAncestor(SourceTable table, String publicationName) throws SQLException {
        if (!table.mayPublishViaAncestor()) {
            return false;
        }
        // Unlike equalities, row comparisons cannot use the index on prpubid alone.
        List<String> keys = queryRows(
                connection,
                ANCESTORS_QUERY,
                row -> "('%d', '%d')".formatted(row.getLong(1), row.getLong(2)),
                table.oid(),
                table.oid(),
                publicationName);
        for (String key : keys) {
            if (hasEntries("pg_publication_rel", "(prrelid, prpubid) BETWEEN %1$s AND %1$s".formatted(key))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a row of pg_publication_rel, deleted or not, has a higher OID than oid. */
    boolean hasMembershipAfter(long oid) throws SQLException {
        return hasEntries("pg_publication_rel", "oid > '%d'".formatted(oid));
    }

    /** Returns the highest OID of a row of pg_publication_rel, deleted or not. */
    long findLastMembership() throws SQLException {
        long low = 0;
        long high = MAX_OID;
        while (low < high) {
            long middle = (low + high) / 2;
            if (hasMembershipAfter(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean hasEntries(String catalogName, String condition) throws SQLException {
        String query = "SELECT xmin FROM pg_catalog.%s WHERE %s".formatted(catalogName, condition);
        // A plain index scan discards the entries that no slot needs any longer, which otherwise last until a VACUUM.
        executeUpdate(connection, "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexscan = on");
        queryRows(connection, query, _ -> true);
        executeUpdate(connection, "SET enable_bitmapscan = on; SET enable_indexscan = off");
        List<String> plan = queryRows(connection, "EXPLAIN (ANALYZE, TIMING OFF) " + query, row -> row.getString(1));
        executeUpdate(connection, "RESET enable_seqscan; RESET enable_indexscan; RESET enable_bitmapscan");
        Matcher matcher = ENTRY_COUNT.matcher(String.join("\n", plan));
        if (!matcher.find()) {
            throw ConnectorException.createPermanent(
                    "the upstream has not used an index of %s: plan=%s", catalogName, plan);
        }
        return Long.parseLong(matcher.group(1)) > 0;
    }
}
