package dev.lockstep.worker.topology;

import dev.lockstep.log.BlobId;
import java.util.List;

/**
 * A complete checkpoint: the state and the feed history of every group at one timestamp.
 *
 * @param generation that of the layout that wrote it
 * @param manifests one blob for each group of that layout
 */
public record Checkpoint(long timestamp, long generation, List<BlobId> manifests) {
    /** The empty state before the first timestamp. */
    public static final Checkpoint INITIAL = new Checkpoint(0, 0, List.of());

    /** Returns whether a build up to 2bbc5462 wrote this checkpoint, which then has no lease of its own. */
    public boolean isLegacy() {
        return !manifests.isEmpty() && !manifests.getFirst().hasWriter();
    }
}
