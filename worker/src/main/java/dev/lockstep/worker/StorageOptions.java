package dev.lockstep.worker;

import dev.lockstep.state.checkpoint.PartSource;

/**
 * How a worker uses the parts of its checkpoints.
 *
 * @param minOffloadBytes the size from which one shard's keyless table or delta table is read from its runs instead of memory,
 *     and from which a replica's checkpoint is worth caching
 * @param cacheLimitBytes limits the copies of parts on the worker's disk, which also take at most half of its free space
 * @param minOwnChainBytes see {@link PartSource#getMinOwnChainBytes}
 */
public record StorageOptions(long minOffloadBytes, long cacheLimitBytes, long minOwnChainBytes) {
    public static final StorageOptions DEFAULT =
            new StorageOptions(PartSource.DEFAULT_MIN_OFFLOAD_BYTES, Long.MAX_VALUE);

    public StorageOptions withCacheLimitBytes(long limitBytes) {
        return new StorageOptions(minOffloadBytes, limitBytes);
    }

    public StorageOptions(long minOffloadBytes, long cacheLimitBytes) {
        this(minOffloadBytes, cacheLimitBytes, PartSource.DEFAULT_MIN_OWN_CHAIN_BYTES);
    }
}
