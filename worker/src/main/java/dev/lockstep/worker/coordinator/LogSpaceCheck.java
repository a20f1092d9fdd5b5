package dev.lockstep.worker.coordinator;

import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.checkpoint.GroupManifest;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Estimates whether the log nodes can store a full checkpoint in addition to their current blobs. */
final class LogSpaceCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogSpaceCheck.class);

    /** A measurement also serves newer checkpoints for this long, since it may take longer than the checkpoint interval. */
    private static final long MEASUREMENT_VALIDITY_MILLIS = 1_000;

    private record DiskUsage(long storedBytes, long freeBytes) {}

    private final Environment environment;
    private final SequencerNode sequencer;
    private final LogClient log;
    private Checkpoint measuredCheckpoint = Checkpoint.INITIAL;
    private long measuredBytes;
    private long measurementExpiryMillis = Long.MIN_VALUE;
    private boolean isMeasuring;

    LogSpaceCheck(Environment environment, SequencerNode sequencer) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.log = sequencer.getClient().getLogClient();
    }

    /**
     * Returns whether the state in {@code checkpoint} can be written again, with {@code addedBytes} more. Its manifests are read only if the nodes could not double
     * their stored bytes, and the result is false until they have been.
     */
    boolean canRewriteCheckpoint(Checkpoint checkpoint, long addedBytes) {
        if (computeMissingBytes(Long.MAX_VALUE, addedBytes) == 0) {
            return true;
        }
        if (!checkpoint.equals(measuredCheckpoint)
                && environment.getClock().getMonotonicMillis() > measurementExpiryMillis) {
            measureCheckpoint(checkpoint);
            return false;
        }
        return getMissingBytes(addedBytes) == 0;
    }

    boolean isMeasuring() {
        return isMeasuring;
    }

    /** Returns the space that a log node lacks for a rewrite of the last measured checkpoint. */
    long getMissingBytes(long addedBytes) {
        return computeMissingBytes(measuredBytes, addedBytes);
    }

    /** Returns how many more bytes the log can store with all their copies, if every node is like the median one. */
    long getFreeBytes() {
        long[] freeBytes =
                listDisks().stream().mapToLong(DiskUsage::freeBytes).sorted().toArray();
        if (freeBytes.length == 0) {
            return 0;
        }
        int copyCount = Math.clamp(log.getPlacement().getView().copyCount(), 1, freeBytes.length);
        return freeBytes[(freeBytes.length - 1) / 2] / copyCount * freeBytes.length;
    }

    /** Returns whether a log node has used over two thirds of the space that it can have. */
    boolean isSpaceLow() {
        return listDisks().stream()
                .anyMatch(disk -> disk.freeBytes - LogClient.BULK_RESERVED_BYTES < disk.storedBytes / 2);
    }

    /** Returns the median over the nodes, because a write quorum tolerates a minority of full disks. */
    private long computeMissingBytes(long checkpointBytes, long addedBytes) {
        LogView view = log.getPlacement().getView();
        List<DiskUsage> disks = listDisks();
        if (disks.isEmpty()) {
            return 0;
        }
        double share = Math.min(1.0, (double) view.copyCount() / disks.size());
        long shareBytes = (long) (checkpointBytes * share);
        long extraBytes = (long) (addedBytes * share) + LogClient.BULK_RESERVED_BYTES;
        long[] missingBytes = disks.stream()
                .mapToLong(disk -> Math.min(shareBytes, disk.storedBytes) + extraBytes - disk.freeBytes)
                .sorted()
                .toArray();
        return Math.max(0, missingBytes[missingBytes.length / 2]);
    }

    private List<DiskUsage> listDisks() {
        List<DiskUsage> disks = new ArrayList<>();
        for (NodeStatus node : sequencer.getNodes()) {
            String storedBytes = node.attributes().get(LogService.STORED_BYTES_ATTRIBUTE);
            String freeBytes = node.attributes().get(LogService.FREE_BYTES_ATTRIBUTE);
            if (storedBytes != null && freeBytes != null && node.state() == NodeStatus.State.UP) {
                disks.add(new DiskUsage(Long.parseLong(storedBytes), Long.parseLong(freeBytes)));
            }
        }
        return disks;
    }

    private void measureCheckpoint(Checkpoint checkpoint) {
        if (isMeasuring) {
            return;
        }
        isMeasuring = true;
        environment.whenComplete(
                GroupManifest.readLiveBytes(new ObjectClient(environment, log), checkpoint),
                liveBytes -> {
                    isMeasuring = false;
                    measuredCheckpoint = checkpoint;
                    measuredBytes = liveBytes;
                    measurementExpiryMillis = environment.getClock().getMonotonicMillis() + MEASUREMENT_VALIDITY_MILLIS;
                },
                failure -> {
                    isMeasuring = false;
                    LOGGER.warn(
                            "Cannot measure checkpoint timestamp={}: {}", checkpoint.timestamp(), failure.getMessage());
                });
    }
}
