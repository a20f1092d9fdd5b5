package dev.lockstep.worker.topology;

import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;

/**
 * A complete checkpoint: the state and the feed history of every group at one timestamp.
 *
 * @param generation that of the layout that wrote it
 * @param manifests one blob for each group of that layout
 * @param isSeed whether the default pool wrote it, and another pool starts from its tables
 * @param hasVoteChecksum whether the log had reached {@link VoteChecksum#FIRST_REVISION}, from which on all pools decide transactions alike
 * @param shardCount that of the layout that wrote it; 0 up to release 0.2.0
 */
public record Checkpoint(
        long timestamp,
        long generation,
        List<BlobId> manifests,
        @Tag(250) boolean isSeed,
        @Tag(251) boolean hasVoteChecksum,
        @Tag(252) int shardCount) {
    /** The empty state before the first timestamp. */
    public static final Checkpoint INITIAL = new Checkpoint(0, 0, List.of());

    public Checkpoint(long timestamp, long generation, List<BlobId> manifests) {
        this(timestamp, generation, manifests, false, false, 0);
    }

    public Checkpoint toSeed() {
        return new Checkpoint(timestamp, generation, manifests, true, hasVoteChecksum, shardCount);
    }

    /** Returns whether {@code layout} has this checkpoint's shards, and so can write increments. Without a shard count, the group count decides. */
    public boolean isExtensibleBy(Layout layout) {
        return shardCount == 0 ? manifests.size() == layout.getGroupCount() : shardCount == layout.getShardCount();
    }

    /** Returns whether a build up to 2bbc5462 wrote this checkpoint, which then has no lease of its own. */
    public boolean isLegacy() {
        return !manifests.isEmpty() && !manifests.getFirst().hasWriter();
    }
}
