package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.log.BlobId;
import java.util.List;

/**
 * One group's saved checkpoint.
 *
 * @param baseTimestamp the complete checkpoint whose blobs it shares
 * @param blobs everything that a restore needs, {@code manifest} included
 * @param writtenBlobs those of {@code blobs} that no other checkpoint can list unless this one completes
 * @param loggedFailureId the id of the newest view failure that the checkpoint holds
 */
public record CheckpointReport(
        long generation,
        int groupIndex,
        long timestamp,
        long baseTimestamp,
        BlobId manifest,
        List<BlobId> blobs,
        List<BlobId> writtenBlobs,
        OutputChecksum checksum,
        long loggedFailureId) {}
