package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.worker.coordinator.CheckpointScheduler.CompleteCheckpoint;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints are 20 s apart. */
class CheckpointRetentionTest {
    private final RangeSet<Long> leasedTimestamps = TreeRangeSet.create();
    private final LeaseTable table = new LeaseTable();
    private Checkpoint newest = Checkpoint.INITIAL;
    private List<Checkpoint> bases = List.of(Checkpoint.INITIAL);

    @Test
    void leasesOnlyReplayBasesAndNewestCheckpoint() {
        commitCheckpointsThrough(220);

        assertThat(bases).extracting(Checkpoint::timestamp).containsExactly(80_000L, 160_000L);
        assertThat(listLeasedSeconds()).containsExactlyInAnyOrder(80L, 160L, 220L);
    }

    @Test
    void keepsLeasedCheckpointUntilItsLeaseEnds() {
        commitCheckpointsThrough(100);
        leasedTimestamps.add(Range.singleton(100_000L));
        commitCheckpointsThrough(320);
        assertThat(listLeasedSeconds()).containsExactlyInAnyOrder(100L, 240L, 320L);

        leasedTimestamps.clear();
        commitCheckpointsThrough(340);
        assertThat(listLeasedSeconds()).doesNotContain(100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLegacyLeaseWhileAReplayBaseOrAReplicaNeedsIt(boolean isReadByReplica) {
        BlobId manifest = new BlobId(1, 1);
        table.updateLegacyLease(List.of(manifest), List.of());
        newest = new Checkpoint(20_000, 1, List.of(manifest));
        bases = List.of(newest);

        commitCheckpointsThrough(160);
        assertThat(table.getLegacyBlobs().contains(manifest)).isTrue();

        if (isReadByReplica) {
            leasedTimestamps.add(Range.singleton(20_000L));
        }
        commitCheckpointsThrough(180);
        assertThat(table.getLegacyBlobs().contains(manifest)).isEqualTo(isReadByReplica);
    }

    private void commitCheckpointsThrough(int lastSecond) {
        table.openWriter(new LeaseService.WriterRequest("writer", 0, 0));
        for (long second = newest.timestamp() / 1_000 + 20; second <= lastSecond; second += 20) {
            newest = new Checkpoint(second * 1_000, 1, List.of(BlobId.forWriter(1, 0, second)));
            bases = CheckpointRetention.advanceBases(bases, newest);
            CompleteCheckpoint complete = new CompleteCheckpoint(newest, BlobRanges.EMPTY, BlobRanges.EMPTY, 0, true);
            LeaseUpdate update = new WorkerLeases(table, Pools.DEFAULT)
                    .leaseCheckpoint(complete, BlobRanges.EMPTY)
                    .withRemoval(new WorkerLeases(table, Pools.DEFAULT)
                            .findUnusedCheckpoints(newest, bases, leasedTimestamps));
            assertThat(table.applyUpdate(update, 0)).isTrue();
        }
    }

    private List<Long> listLeasedSeconds() {
        return table.listLeases().stream()
                .flatMap(lease -> lease.roots().stream())
                .map(BlobId::uniqueId)
                .toList();
    }
}
