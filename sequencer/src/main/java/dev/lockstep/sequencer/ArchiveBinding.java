package dev.lockstep.sequencer;

/**
 * Names the cluster's continuous archive. Writes also succeed in a location that is unmounted, emptied or replaced, so only those that find
 * {@code archiveId} there count.
 *
 * @param archiveId the random id that the location holds, or 0 if it has none yet
 */
public record ArchiveBinding(String location, long archiveId) {
    /** The archive of a cluster that release 0.2.0 ran, which stored neither its location nor an id. */
    public static final ArchiveBinding UNIDENTIFIED = new ArchiveBinding("", 0);
}
