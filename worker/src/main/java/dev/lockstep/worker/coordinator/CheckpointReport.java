package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import java.util.List;

/**
 * One group's saved checkpoint.
 *
 * @param baseTimestamp the complete checkpoint whose feed history and manifest pages it shares
 * @param reusedTimestamps the other checkpoints whose parts it shares, because the writer has missed the confirmation of the base
 * @param historyBlobs the feed history that {@code manifest} lists
 * @param writtenBlobs the other blobs that it does not share with its base, which only the writer's lease retains
 * @param loggedFailureId the id of the newest view failure that the checkpoint holds
 * @param semantics the logged version at {@code timestamp}
 */
public record CheckpointReport(
        long generation,
        int groupIndex,
        long timestamp,
        long baseTimestamp,
        List<Long> reusedTimestamps,
        BlobId manifest,
        BlobRanges historyBlobs,
        BlobRanges writtenBlobs,
        OutputChecksum checksum,
        long loggedFailureId,
        SemanticsVersion semantics) {}
