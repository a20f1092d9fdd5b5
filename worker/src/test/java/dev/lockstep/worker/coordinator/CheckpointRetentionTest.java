package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.log.BlobId;
import dev.lockstep.worker.coordinator.CheckpointScheduler.CompleteCheckpoint;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checkpoints are 20 s apart, and each lists one blob of its own and one that all share. */
class CheckpointRetentionTest {
    private static final BlobId SHARED_BLOB = new BlobId(0, 0);

    private final RangeSet<Long> leasedTimestamps = TreeRangeSet.create();
    private CheckpointRetention retention = new CheckpointRetention();
    private Checkpoint newest = Checkpoint.INITIAL;
    private List<Checkpoint> bases = List.of(Checkpoint.INITIAL);
    private List<BlobId> liveBlobs = List.of();

    @Test
    void keepsOnlyBlobsOfReplayBasesAndNewestCheckpoint() {
        commitCheckpointsThrough(220);

        assertThat(bases)
                .extracting(Checkpoint::timestamp)
                .containsExactly(140_000L, 160_000L, 180_000L, 200_000L, 220_000L);
        assertThat(liveBlobs).containsExactlyInAnyOrder(listBlobs(140, 160, 180, 200, 220));
    }

    @Test
    void newLeaderKeepsInheritedBlobsUntilTheirBasesExpire() {
        commitCheckpointsThrough(180);
        retention = new CheckpointRetention();

        commitCheckpointsThrough(220);
        assertThat(liveBlobs).contains(listBlobs(140, 160, 180));

        commitCheckpointsThrough(320);
        assertThat(liveBlobs).containsExactlyInAnyOrder(listBlobs(240, 260, 280, 300, 320));
    }

    @Test
    void keepsLeasedCheckpointUntilItsLeaseEnds() {
        commitCheckpointsThrough(100);
        leasedTimestamps.add(Range.singleton(100_000L));
        commitCheckpointsThrough(320);
        assertThat(liveBlobs).containsExactlyInAnyOrder(listBlobs(100, 240, 260, 280, 300, 320));

        leasedTimestamps.clear();
        commitCheckpointsThrough(340);
        assertThat(liveBlobs).doesNotContain(createBlob(100));
    }

    private void commitCheckpointsThrough(int lastSecond) {
        for (long second = newest.timestamp() / 1_000 + 20; second <= lastSecond; second += 20) {
            Checkpoint added = new Checkpoint(second * 1_000, 1, List.of());
            CompleteCheckpoint complete =
                    new CompleteCheckpoint(added, List.of(SHARED_BLOB, createBlob(second)), 0, true);
            bases = CheckpointRetention.advanceBases(bases, added);
            liveBlobs = List.copyOf(retention.selectBlobs(newest, liveBlobs, complete, bases, leasedTimestamps));
            newest = added;
        }
    }

    /** Returns the shared blob and those of the checkpoints at {@code seconds}. */
    private static BlobId[] listBlobs(long... seconds) {
        return Stream.concat(
                        Stream.of(SHARED_BLOB), LongStream.of(seconds).mapToObj(CheckpointRetentionTest::createBlob))
                .toArray(BlobId[]::new);
    }

    private static BlobId createBlob(long second) {
        return new BlobId(0, second);
    }
}
