package dev.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.LeaseService.WriterRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LeaseTableTest {
    private static final WriterRequest WRITER = new WriterRequest("writer", 5, 1);
    private static final BlobId ROOT = BlobId.forWriter(1, 10, 1);
    private static final BlobRanges OBJECTS = BlobRanges.of(List.of(BlobId.forWriter(1, 10, 2)));
    private static final Lease ROOT_LEASE = new Lease(List.of(ROOT), BlobRanges.EMPTY);

    private final LeaseTable table = new LeaseTable();

    @Test
    void keepsAWriteLeaseOnARetryAndOnADelayedRequest() {
        assertThat(table.openWriter(WRITER)).isTrue();
        assertThat(table.openWriter(WRITER)).isTrue();
        assertThat(table.openWriter(new WriterRequest("writer", 4, 2))).isFalse();

        assertThat(LeaseTable.fromSnapshot(table.takeSnapshot()).findWriterNumber(WRITER))
                .isEqualTo(1);
    }

    @Test
    void neverRetainsTheBlobsOfAReplacedWriterAgain() {
        table.openWriter(WRITER);
        table.openWriter(new WriterRequest("writer", 5, 2));
        LeaseTable restored = LeaseTable.fromSnapshot(table.takeSnapshot());
        restored.openWriter(WRITER);

        assertThat(restored.applyUpdate(LeaseUpdate.forAddition("checkpoint", ROOT_LEASE, BlobRanges.EMPTY), 0))
                .isFalse();
    }

    @Test
    void refusesAWholeUpdateThatNeedsReleasedBlobs() {
        table.openWriter(WRITER);
        table.applyUpdate(LeaseUpdate.forRelease(Map.of("writer", OBJECTS)), 0);
        LeaseTable.Snapshot expected = table.takeSnapshot();

        assertThat(table.applyUpdate(
                        LeaseUpdate.forAddition("checkpoint", ROOT_LEASE, OBJECTS)
                                .withRemoval(List.of("writer")),
                        0))
                .isFalse();
        assertThat(table.applyUpdate(
                        LeaseUpdate.forAddition("history", new Lease(List.of(), OBJECTS), BlobRanges.EMPTY), 0))
                .isFalse();
        assertThat(table.takeSnapshot()).isEqualTo(expected);
    }

    @Test
    void sharesARootOnlyWhileAnotherLeaseHasIt() {
        table.openWriter(WRITER);
        table.applyUpdate(
                LeaseUpdate.forAddition("checkpoint", ROOT_LEASE, OBJECTS).withRemoval(List.of("writer")), 0);
        LeaseUpdate snapshot = LeaseUpdate.forAddition("snapshot", ROOT_LEASE, BlobRanges.EMPTY);
        assertThat(table.applyUpdate(snapshot, 0)).isTrue();

        table.applyUpdate(LeaseUpdate.forRemoval(List.of("checkpoint", "snapshot")), 0);
        assertThat(table.applyUpdate(snapshot, 0)).isFalse();
    }
}
