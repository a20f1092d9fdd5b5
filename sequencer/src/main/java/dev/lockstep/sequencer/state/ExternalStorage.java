package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.ArchiveBinding;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what this cluster stores outside its nodes. A restore or a standby does not inherit it.
 *
 * @param coldOwnerId the random id of the last start of the sequencers, under which the log nodes write and delete cold objects
 * @param coldClaim the name of a claim that the cluster's cold storage holds
 */
record ExternalStorage(
        @Nullable ArchiveBinding archive,
        long coldOwnerId,
        @Nullable String coldClaim) {
    static final ExternalStorage NONE = new ExternalStorage(null, 0, null);

    ExternalStorage withArchive(ArchiveBinding binding) {
        return new ExternalStorage(binding, coldOwnerId, coldClaim);
    }

    ExternalStorage withColdOwner(long ownerId) {
        return new ExternalStorage(archive, ownerId, coldClaim);
    }

    ExternalStorage withColdClaim(String fileName) {
        return new ExternalStorage(archive, coldOwnerId, fileName);
    }
}
