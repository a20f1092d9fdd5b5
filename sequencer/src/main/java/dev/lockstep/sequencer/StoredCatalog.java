package dev.lockstep.sequencer;

/**
 * One version of the catalog, which is effective at {@code timestamp}.
 *
 * @param workerStateVersion the version of the {@link WorkerState} when this catalog was committed; unused,
 *     but part of the stored format
 * @param bytes the encoded {@link dev.lockstep.core.CatalogDifference} from the previous version
 */
public record StoredCatalog(long version, long timestamp, long workerStateVersion, byte[] bytes) {
    public static final StoredCatalog INITIAL = new StoredCatalog(0, 0, 0, new byte[0]);

    public StoredCatalog withBytes(byte[] newBytes) {
        return new StoredCatalog(version, timestamp, workerStateVersion, newBytes);
    }
}
