package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.ArchiveBinding;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what this cluster stores outside its sequencers. A restore or a standby does not inherit it.
 *
 * @param startId the random id of the last start of the sequencers, under which the log nodes write and delete cold objects
 * @param startUptimeMillis the uptime at that start
 * @param bindingToken a random number that each binding of the archive replaces, so that an operator's abandonment applies once
 * @param coldClaim the name of a claim that the cluster's cold storage holds
 */
record ExternalStorage(
        @Nullable ArchiveBinding archive,
        long startId,
        @Nullable String coldClaim,
        long startUptimeMillis,
        long bindingToken) {
    static final ExternalStorage NONE = new ExternalStorage(null, 0, null, 0, 0);

    ExternalStorage withArchive(ArchiveBinding binding, long token) {
        return new ExternalStorage(binding, startId, coldClaim, startUptimeMillis, token);
    }

    ExternalStorage withStart(long id, long uptimeMillis) {
        return new ExternalStorage(archive, id, coldClaim, uptimeMillis, bindingToken);
    }

    ExternalStorage withColdClaim(String fileName) {
        return new ExternalStorage(archive, startId, fileName, startUptimeMillis, bindingToken);
    }
}
