package dev.lockstep.storage;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An atomic change of the {@link LeaseTable}. It is refused unless the table still retains {@code requiredBlobs}, and the roots
 * and blobs of {@code addedLeases}.
 *
 * @param addedLeases by name; each replaces any lease of that name
 * @param releasedBlobs by name, the blobs that a lease no longer retains directly
 * @param requiredBlobs the blobs that a new root reaches and no leased root does
 */
public record LeaseUpdate(
        Map<String, Lease> addedLeases,
        List<String> removedNames,
        Map<String, BlobRanges> releasedBlobs,
        BlobRanges requiredBlobs) {
    public static final LeaseUpdate NONE = forRemoval(List.of());

    public static LeaseUpdate forAddition(String name, Lease lease, BlobRanges requiredBlobs) {
        return new LeaseUpdate(Map.of(name, lease), List.of(), Map.of(), requiredBlobs);
    }

    public static LeaseUpdate forRemoval(List<String> names) {
        return new LeaseUpdate(Map.of(), names, Map.of(), BlobRanges.EMPTY);
    }

    public static LeaseUpdate forRelease(Map<String, BlobRanges> blobsByName) {
        return new LeaseUpdate(Map.of(), List.of(), blobsByName, BlobRanges.EMPTY);
    }

    /** Returns an update that also removes the leases in {@code names}. */
    public LeaseUpdate withRemoval(List<String> names) {
        return new LeaseUpdate(
                addedLeases,
                Stream.concat(removedNames.stream(), names.stream()).toList(),
                releasedBlobs,
                requiredBlobs);
    }
}
