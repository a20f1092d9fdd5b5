package dev.lockstep.storage.cold;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.core.Hashing;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.cold.ColdObjects.ObjectKey;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The owners of a cluster's objects, as one of them has listed them. Each start of the sequencers is a new owner, because it may be that of
 * a clone. Its <i>claim</i> has its uptime at that time, and so covers every blob that it has inherited.
 *
 * <p>Invariant: an owner deletes only its own objects that no other owner's claim covers, unless the operator has created its purge marker.
 *
 * @param uptimeMillisByOwner the highest claim of each owner
 */
record ColdClaims(long ownerId, SortedMap<Long, Long> uptimeMillisByOwner, List<String> fileNames) {
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})");

    static ColdClaims parseClaims(long ownerId, List<String> fileNames) {
        return new ColdClaims(
                ownerId,
                fileNames.stream()
                        .map(FILE_NAME::matcher)
                        .filter(Matcher::matches)
                        .collect(ImmutableSortedMap.toImmutableSortedMap(
                                Long::compare,
                                name -> HexFormat.fromHexDigitsToLong(name.group(1)),
                                name -> HexFormat.fromHexDigitsToLong(name.group(2)),
                                Math::max)),
                fileNames);
    }

    static String formatClaim(long ownerId, long uptimeMillis) {
        return "%016x-%016x".formatted(ownerId, uptimeMillis);
    }

    boolean hasOwnClaim() {
        return uptimeMillisByOwner.containsKey(ownerId);
    }

    /** Returns whether no other owner deletes the object. */
    boolean isRetained(ObjectKey key) {
        return key.ownerId() == ownerId || isCovered(key.blob(), ownerId);
    }

    /** Returns whether this owner may delete the object of a blob that it no longer leases. */
    boolean isDeletable(ObjectKey key) {
        return fileNames.contains(formatPurgeMarker())
                || (key.ownerId() == ownerId
                        && uptimeMillisByOwner.keySet().stream()
                                .noneMatch(otherId -> otherId != ownerId && isCovered(key.blob(), otherId)));
    }

    /** Returns the file with which the operator declares that all other owners have ended. A further owner changes the name. */
    String formatPurgeMarker() {
        return "purge-%016x"
                .formatted(uptimeMillisByOwner.keySet().stream().reduce(Hashing.combine(0, ownerId), Hashing::combine));
    }

    private boolean isCovered(BlobId blob, long claimantId) {
        return blob.getCreatedUptimeMillis() <= uptimeMillisByOwner.getOrDefault(claimantId, Long.MIN_VALUE);
    }
}
