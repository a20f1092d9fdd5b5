package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnreadableFilesTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void startsAndRepairsLogNode() {
        BlobId blob = cluster.waitFor(cluster.client.getLogClient().write(new byte[100_000], BlobKind.INPUT));
        cluster.waitUntil(() -> cluster.countCopies(blob) == 3);

        restartWithUnreadableFile(cluster.logMachines.getFirst());

        assertThat(cluster.countCopies(blob)).isEqualTo(2);
        cluster.waitUntil(() -> cluster.countCopies(blob) == 3);
    }

    @Test
    void startsAndRepairsSequencer() {
        SimulatedNode machine = cluster.getFollowerMachines().getFirst();

        restartWithUnreadableFile(machine);

        cluster.waitUntil(() -> cluster.sequencers.get(machine.getAddress()).isCaughtUp());
    }

    @Test
    void keepsFilesOfOnlySequencer() {
        TestCluster single = new TestCluster(1, 1, 1);

        restartWithUnreadableFile(single.sequencerMachines.getFirst());

        assertThatThrownBy(() -> single.simulation.runFor(Duration.ofSeconds(5)))
                .hasStackTraceContaining("of the only sequencer is unreadable");
    }

    private static void restartWithUnreadableFile(SimulatedNode machine) {
        machine.kill();
        machine.getDisk().failReadsOfLargestFile();
        machine.start();
    }
}
