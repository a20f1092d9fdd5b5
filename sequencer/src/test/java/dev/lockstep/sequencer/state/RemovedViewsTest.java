package dev.lockstep.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.sequencer.RemovedCatalogEntry;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.testing.KnownBug;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each version has its number as its timestamp. */
class RemovedViewsTest {
    private CatalogHistory history = new CatalogHistory();
    private long version;

    private void createAndDropView(int sizeBytes) {
        String key = CatalogDifference.VIEW_PREFIX + version;
        for (byte[] value : new byte[][] {new byte[sizeBytes], new byte[0]}) {
            version++;
            byte[] difference = new CatalogDifference(new TreeMap<>(Map.of(key, value))).encode();
            history.addVersion(
                    new SnapshotPart.CatalogVersion(version, new StoredCatalog(version, version, 0, difference)));
        }
    }

    private void restoreFromSnapshot() {
        CatalogHistory restored = new CatalogHistory();
        history.takeSnapshot()
                .forEach(part -> restored.addPage((SnapshotPart.CatalogPage) SnapshotPart.CODEC.decode(part), part));
        history = restored;
    }

    @Test
    void keepsTheNewestDefinitionsWithinTheLimitAfterTheirRecordsExpire() {
        for (int count = 0; count < 5; count++) {
            createAndDropView(1 << 20);
        }
        createAndDropView((1 << 20) + 1);
        restoreFromSnapshot();
        assertThat(history.listRemovedViews(0))
                .extracting(RemovedCatalogEntry::timestamp)
                .containsExactly(4L, 6L, 8L, 10L);

        history.truncateVersions(6);

        assertThat(history.getFirstRemovedViewTimestamp()).isEqualTo(4);
        assertThat(history.listRemovedViews(8))
                .extracting(RemovedCatalogEntry::timestamp)
                .containsExactly(10L);
    }

    @Test
    @KnownBug(id = "R6", failure = "the drops whose definitions are kept")
    void keepsASmallDefinitionThatLargeOnesFollow() {
        createAndDropView(100);
        for (int count = 0; count < 4; count++) {
            createAndDropView(1 << 20);
        }

        assertThat(history.listRemovedViews(0))
                .extracting(RemovedCatalogEntry::timestamp)
                .as("the drops whose definitions are kept")
                .contains(2L);
    }
}
