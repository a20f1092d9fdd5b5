package dev.lockstep.storage.cold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.cold.ColdObjects.ObjectKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ColdClaimsTest {
    private static final long ORIGINAL = -1;
    private static final long CLONE = 2;
    private static final long CLONE_UPTIME_MILLIS = 500;

    private final List<String> fileNames = new ArrayList<>(List.of(ColdClaims.formatClaim(ORIGINAL, 100)));

    @Test
    void soleOwnerDeletesAllItsObjects() {
        assertThat(parseClaims(ORIGINAL).isDeletable(createKey(50, ORIGINAL))).isTrue();
    }

    @Test
    void neitherOwnerDeletesWhatTheOtherReliesOn() {
        fileNames.add(ColdClaims.formatClaim(CLONE, CLONE_UPTIME_MILLIS));
        ObjectKey inherited = createKey(CLONE_UPTIME_MILLIS, ORIGINAL);
        ObjectKey later = createKey(CLONE_UPTIME_MILLIS + 1, ORIGINAL);

        assertThat(parseClaims(CLONE).isRetained(inherited)).isTrue();
        assertThat(parseClaims(CLONE).isDeletable(inherited)).isFalse();
        assertThat(parseClaims(ORIGINAL).isDeletable(inherited)).isFalse();

        assertThat(parseClaims(CLONE).isRetained(later)).isFalse();
        assertThat(parseClaims(CLONE).isDeletable(later)).isFalse();
        assertThat(parseClaims(ORIGINAL).isDeletable(later)).isTrue();
    }

    @Test
    void purgeMarkerAppliesToOneOwnerUntilAnotherStarts() {
        fileNames.add(ColdClaims.formatClaim(CLONE, CLONE_UPTIME_MILLIS));
        fileNames.add(parseClaims(CLONE).formatPurgeMarker());
        ObjectKey inherited = createKey(200, ORIGINAL);

        assertThat(parseClaims(CLONE).isDeletable(inherited)).isTrue();
        assertThat(parseClaims(ORIGINAL).isDeletable(inherited)).isFalse();

        fileNames.add(ColdClaims.formatClaim(3, 900));
        assertThat(parseClaims(CLONE).isDeletable(inherited)).isFalse();
    }

    private ColdClaims parseClaims(long ownerId) {
        return ColdClaims.parseClaims(ownerId, fileNames);
    }

    private static ObjectKey createKey(long uptimeMillis, long ownerId) {
        return new ObjectKey(new BlobId(uptimeMillis, 7), ownerId);
    }
}
