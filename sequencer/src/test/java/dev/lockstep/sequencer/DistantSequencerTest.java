package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistantSequencerTest {
    private static final int PRODUCER_COUNT = 90_000;

    private final TestCluster cluster = new TestCluster(1, 3);

    /** The snapshot has about 350 chunks, far more than there are round trips between two snapshots. */
    @Test
    void catchesUpWhileLeaderKeepsTakingSnapshots() {
        SimulatedNode distant = cluster.getFollowerMachines().getFirst();
        distant.kill();
        InputEntry template = cluster.createEntry(null, 0, 1, 0);
        for (List<Integer> indexes :
                Lists.partition(IntStream.range(0, PRODUCER_COUNT).boxed().toList(), 1_000)) {
            cluster.waitFor(cluster.client.submit(
                    Lists.transform(indexes, index -> new InputEntry("user/" + index, 1, 1, 0, template.chunks())), 0));
        }
        cluster.simulation.getNetwork().setExtraDelay(distant.getAddress(), Duration.ofMillis(22));
        distant.start();

        for (int count = 0;
                count < 500 && !cluster.sequencers.get(distant.getAddress()).isCaughtUp();
                count++) {
            cluster.submitEntry(cluster.createEntry(null, 0, 1, 0));
        }

        assertThat(cluster.sequencers.get(distant.getAddress()).isCaughtUp()).isTrue();
    }
}
