package dev.lockstep.sequencer.state;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.protocol.CatalogChange;
import java.util.Arrays;

/**
 * Compresses the whole catalogs that release 0.1.0 stored with each change, while a sequencer reads its files. Together they
 * can take half of the heap, which would leave none for applying them.
 */
final class WholeCatalogUpgrade {
    private WholeCatalogUpgrade() {}

    static byte[] upgradeCommand(byte[] command) {
        if (!(Command.CODEC.decode(command) instanceof Command.CommitTimestamp commit)
                || commit.catalogChange() == null) {
            return command;
        }
        CatalogChange change = commit.catalogChange();
        byte[] bytes = CatalogDifference.upgradeFormat(change.bytes());
        return Arrays.equals(bytes, change.bytes())
                ? command
                : Command.CODEC.encode(new Command.CommitTimestamp(
                        commit.timestamp(),
                        commit.submissions(),
                        new CatalogChange(
                                change.requestId(),
                                change.expectedVersion(),
                                bytes,
                                change.invalidatesInput(),
                                null,
                                0,
                                false),
                        commit.checkpoint(),
                        commit.retentionMillis(),
                        commit.control(),
                        commit.elapsedMillis(),
                        commit.catchUpMillis()));
    }

    static byte[] upgradeSnapshotChunk(byte[] chunk) {
        return SnapshotPart.CODEC.decode(chunk)
                        instanceof SnapshotPart.CatalogVersion(long requestId, StoredCatalog stored)
                ? SnapshotPart.CODEC.encode(new SnapshotPart.CatalogVersion(
                        requestId, stored.withBytes(CatalogDifference.upgradeFormat(stored.bytes()))))
                : chunk;
    }
}
