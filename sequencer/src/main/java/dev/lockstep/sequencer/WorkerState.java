package dev.lockstep.sequencer;

import dev.lockstep.log.BlobId;
import java.util.List;

/**
 * The replicated register in which the workers' coordinator keeps placement and checkpoint manifests.
 *
 * @param version starts at 0, with an empty value, and grows by one with each update
 * @param replayFloorTimestamp the records after this timestamp and their input are retained; it never decreases
 * @param liveBlobs the blobs that are retained. One that leaves the list is deleted and can never return to it.
 */
public record WorkerState(long version, byte[] value, long replayFloorTimestamp, List<BlobId> liveBlobs) {}
