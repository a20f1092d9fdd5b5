package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.LeaseUpdate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LargeCatalogChangesTest {
    @Test
    void hasNoCapacityForMoreDifferencesUntilEarlierOnesExpire() {
        TestCluster cluster = new TestCluster(1, 1, 1);
        int sizeBytes = 95 << 20;
        cluster.waitFor(cluster.client.compareAndSetCatalog(0, createDifference(2 << 20), false));

        cluster.waitFor(cluster.client.checkCatalogCapacity(1 << 20));
        assertThat(cluster.waitForFailure(cluster.client.checkCatalogCapacity(sizeBytes)))
                .isEqualTo(ErrorCode.OVERLOADED);

        SequencerNode leader = cluster.getLeader();
        cluster.waitFor(leader.compareAndSetWorkerState(
                Pools.DEFAULT, new WorkerState(1, new byte[0], leader.getLatestTimestamp()), LeaseUpdate.NONE));
        cluster.simulation.runFor(TestCluster.RETENTION.plusSeconds(2));
        cluster.waitFor(cluster.client.checkCatalogCapacity(sizeBytes));
    }

    /** Sequencers that an earlier release has filled with differences cannot hold a second copy of them. */
    @Test
    void sharesALargeDifferenceWithItsSnapshots() {
        byte[] difference = createDifference(1 << 20);
        SequencerState state = new SequencerState();
        for (int version = 0; version < 2; version++) {
            CatalogChange change =
                    new CatalogChange(1, version, version == 0 ? difference : new byte[0], false, null, 0, false);
            state.applyCommand(Command.CODEC.encode(
                    new Command.CommitTimestamp(1, List.of(), change, false, 1_000, new byte[0], 1L, 0)));
        }
        List<byte[]> snapshot = state.takeSnapshot();
        SequencerState restored = new SequencerState();

        restored.installSnapshot(snapshot);

        assertThat(restored.getCatalogs().getCatalog(1).bytes()).isEqualTo(difference);
        assertThat(restored.takeSnapshot())
                .anyMatch(chunk ->
                        chunk.length > difference.length && snapshot.stream().anyMatch(earlier -> earlier == chunk));
    }

    private static byte[] createDifference(int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        new Random(1).nextBytes(value);
        return new CatalogDifference(new TreeMap<>(Map.of("key", value))).encode();
    }
}
