package dev.lockstep.backup.archive;

import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state from which a restore replays the log: a snapshot of the sequencers at {@code timestamp}, and the blobs that its leases
 * reach. A base shares packs only with its predecessor.
 *
 * @param firstSegmentNumber the oldest segment that a restore reads; {@code statePacks} have any older input that the snapshot refers to
 * @param segmentNumber the segment that contains {@code timestamp}, which has {@code segmentId}
 * @param poolLineages for each pool with a checkpoint, the timestamp up to which it had discarded its output
 * @param snapshotPacks their blobs are the snapshot's chunks, in order
 * @param namedSnapshotHash see {@link dev.lockstep.storage.LeaseTable#hashSnapshots}
 * @param retention null up to release 0.2.0
 */
public record Base(
        long number,
        long clusterId,
        long timestamp,
        long uptimeMillis,
        long firstSegmentNumber,
        long segmentNumber,
        long segmentId,
        Map<String, Long> poolLineages,
        List<String> snapshotPacks,
        List<PackIndex> statePacks,
        @Tag(540) long namedSnapshotHash,
        @Tag(660) @Nullable Retention retention) {
    public Retention getRetention() {
        return Objects.requireNonNullElse(retention, Retention.NONE);
    }

    public Base withRetention(Retention newRetention) {
        return new Base(
                number,
                clusterId,
                timestamp,
                uptimeMillis,
                firstSegmentNumber,
                segmentNumber,
                segmentId,
                poolLineages,
                snapshotPacks,
                statePacks,
                namedSnapshotHash,
                newRetention);
    }

    public List<String> listPackNames() {
        return Stream.concat(snapshotPacks.stream(), statePacks.stream().map(PackIndex::name))
                .toList();
    }
}
