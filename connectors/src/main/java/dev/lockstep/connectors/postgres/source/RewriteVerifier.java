package dev.lockstep.connectors.postgres.source;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the unpartitioned tables whose new files may hold unreported changes, until the stream has delivered the transactions that
 * can show otherwise. Nothing is committed meanwhile; see {@link TransactionMerger}.
 */
final class RewriteVerifier {
    /**
     * @param probe sees the new file
     * @param wasScanned whether a scan has failed before the stream was caught up, so that the next one waits for that
     */
    private record Rewrite(PartitionVerifier verifier, Probe probe, boolean wasScanned) {}

    private final Map<String, Rewrite> rewritesByTableName = new HashMap<>();

    boolean isEmpty() {
        return rewritesByTableName.isEmpty();
    }

    boolean hasRewrite(String tableName) {
        return rewritesByTableName.containsKey(tableName);
    }

    /** Replaces an earlier rewrite of the table, since only its last file is verified. */
    void addRewrite(String tableName, PartitionVerifier verifier, Probe probe) {
        rewritesByTableName.put(tableName, new Rewrite(verifier, probe, false));
    }

    /**
     * Returns false if a rewrite needs more of the stream. The connection's transaction must have the snapshot of probe and mappings.
     *
     * @throws DivergenceException if rows may have changed unreported
     */
    boolean verifyRewrites(List<TableMapping> mappings, Probe probe, long receivedLsn) throws SQLException {
        for (TableMapping mapping : mappings) {
            SourceTable source = mapping.source();
            Rewrite rewrite = rewritesByTableName.get(source.name());
            if (rewrite == null) {
                continue;
            }
            boolean isCaughtUp = receivedLsn >= rewrite.probe.findCoveringLsn(probe);
            if (!isCaughtUp && (rewrite.wasScanned || rewrite.verifier.findTruncation(source) == null)) {
                continue;
            }
            boolean isVerified = rewrite.verifier.hasOnlyLoggedWrites(source, rewrite.probe, isCaughtUp);
            // A later TRUNCATE has hidden the rows from the snapshot. The next verification adds its rewrite.
            if (!rewrite.verifier.hasCurrentFile(source.getRootPartition())) {
                continue;
            }
            if (isVerified) {
                rewritesByTableName.remove(source.name());
            } else if (isCaughtUp) {
                throw DivergenceException.createUnreported(
                        source.name(),
                        "was rewritten, and may have been changed while it was UNLOGGED or published via an ancestor");
            } else {
                rewritesByTableName.put(source.name(), new Rewrite(rewrite.verifier, rewrite.probe, true));
            }
        }
        return isEmpty();
    }
}
