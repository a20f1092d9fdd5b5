package dev.lockstep.sequencer;

/**
 * One version of the catalog, opaque to the sequencers and effective at {@code timestamp}. Version 0 has no bytes.
 *
 * @param workerStateVersion the version of the {@link WorkerState} when this catalog was committed
 */
public record StoredCatalog(long version, long timestamp, long workerStateVersion, byte[] bytes) {
    public static final StoredCatalog INITIAL = new StoredCatalog(0, 0, 0, new byte[0]);
}
