package dev.lockstep.sequencer;

/** One version of the catalog, opaque to the sequencers and effective at {@code timestamp}. Version 0 has no bytes. */
public record StoredCatalog(long version, long timestamp, byte[] bytes) {
    public static final StoredCatalog INITIAL = new StoredCatalog(0, 0, new byte[0]);
}
