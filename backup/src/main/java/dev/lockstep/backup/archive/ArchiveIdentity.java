package dev.lockstep.backup.archive;

import dev.lockstep.transport.rpc.StoredCodec;

/**
 * The object that marks a location as a continuous archive. It is never replaced.
 *
 * @param id a random number other than 0, which the sequencers store too
 * @param adoptsContinuousBases whether a continuous archive has written the bases that have no {@link Retention}
 */
public record ArchiveIdentity(long id, boolean adoptsContinuousBases) {
    static final String OBJECT_NAME = "head/identity";
    static final StoredCodec<ArchiveIdentity> CODEC = StoredCodec.of(ArchiveIdentity.class);
}
