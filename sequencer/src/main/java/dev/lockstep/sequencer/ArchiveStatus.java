package dev.lockstep.sequencer;

import org.jspecify.annotations.Nullable;

/**
 * What the log node that writes or follows the continuous archive has last reported.
 *
 * @param archivedTimestamp the newest timestamp that can be restored, or 0 if that is unknown or there is none
 * @param snapshotTimestamp a timestamp as of which a base has the named snapshots, or 0
 * @param confirmedStateId that of the newest cluster state after whose receipt the archive had the whole log and no fence, or 0
 * @param gap the last interval of timestamps that expired before it was archived
 * @param error why the last attempt has failed
 */
public record ArchiveStatus(
        ArchiveBinding binding,
        long archivedTimestamp,
        long snapshotTimestamp,
        long confirmedStateId,
        @Nullable Gap gap,
        @Nullable String error) {
    /** The archive lacks the timestamps after {@code startTimestamp} through {@code endTimestamp}. */
    public record Gap(long startTimestamp, long endTimestamp) {}

    public String location() {
        return binding.location();
    }

    /** Keeps the present error if {@code newError} is null. */
    public ArchiveStatus withError(@Nullable String newError) {
        return newError == null
                ? this
                : new ArchiveStatus(binding, archivedTimestamp, snapshotTimestamp, confirmedStateId, gap, newError);
    }
}
