package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;

/**
 * One group's saved checkpoint.
 *
 * @param baseTimestamp the complete checkpoint whose blobs it shares
 * @param historyBlobs the feed history that {@code manifest} lists
 * @param writtenBlobs the other blobs that it does not share with its base, which only the writer's lease retains
 * @param loggedFailureId the id of the newest view failure that the checkpoint holds
 */
public record CheckpointReport(
        long generation,
        int groupIndex,
        long timestamp,
        long baseTimestamp,
        BlobId manifest,
        BlobRanges historyBlobs,
        BlobRanges writtenBlobs,
        OutputChecksum checksum,
        long loggedFailureId) {}
