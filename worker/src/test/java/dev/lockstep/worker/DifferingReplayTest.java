package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A group's only worker publishes a checksum that its replay does not reproduce. No input is known to do that, so its memory is corrupted. */
class DifferingReplayTest {
    /** Shorter than the interval of the topology's seal. */
    private static final Duration SHORT_DURATION = Duration.ofMillis(100);

    @AutoClose
    private final TestCluster cluster = createCluster(1);

    @Test
    void discardsRecentCursorsIfAGatewaySurvives() throws ReflectiveOperationException {
        checkCursorIsDiscarded(SHORT_DURATION, cluster.getWorkers());
    }

    @Test
    void discardsOlderCursorsAfterTheLossOfAllGatewaysAndWorkers() throws ReflectiveOperationException {
        checkCursorIsDiscarded(
                Duration.ofSeconds(2),
                List.of(cluster.getGateway(), cluster.getWorkers().getFirst()));
    }

    @Test
    void discardsRecentCursorsAfterTheLossOfAllGatewaysAndWorkers() throws ReflectiveOperationException {
        checkCursorIsDiscarded(
                SHORT_DURATION,
                List.of(cluster.getGateway(), cluster.getWorkers().getFirst()));
    }

    /** The other groups have applied messages of the lost group that its replay may not reproduce. */
    @Test
    void rollsBackAllGroupsIfTheReplayOfOneDiffers() throws ReflectiveOperationException {
        try (TestCluster twoGroups = createCluster(2)) {
            SimulatedNode lost = twoGroups.getWorkers().getFirst();
            SimulatedNode survivor = twoGroups.getWorkers().getLast();
            List<Long> generations = twoGroups.getGenerations(survivor);
            List<Long> discardedTimestamps = new ArrayList<>();
            twoGroups.getClient().getWorkers().setDiscardListener(discardedTimestamps::add);
            corruptChecksums(twoGroups.getProcess(lost));
            twoGroups.runForSeconds(2);
            long corruptTimestamp = twoGroups.getClient().getPublishedTimestamp();

            lost.kill();
            lost.start();
            twoGroups.runForSeconds(10);

            assertThat(twoGroups.getGenerations(survivor)).doesNotContainAnyElementsOf(generations);
            assertThat(discardedTimestamps).anyMatch(timestamp -> timestamp >= corruptTimestamp);
            assertThat(twoGroups.getClient().getPublishedTimestamp()).isGreaterThan(corruptTimestamp + 9_000);
        }
    }

    private static TestCluster createCluster(int groupCount) {
        return new TestCluster(
                1,
                groupCount,
                TestCluster.WORKER,
                TestCluster.COORDINATOR.withReplicaCount(1).withCheckpointInterval(Duration.ofMinutes(5)));
    }

    private void checkCursorIsDiscarded(Duration corruptDuration, List<SimulatedNode> lostNodes)
            throws ReflectiveOperationException {
        corruptChecksums(cluster.getProcess(cluster.getWorkers().getFirst()));
        cluster.simulation.runFor(corruptDuration);
        CompletedTimestamp published = cluster.getClient().getPublished();
        lostNodes.forEach(SimulatedNode::kill);
        lostNodes.forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofMillis(1));
        List<Long> discardedTimestamps = new ArrayList<>();
        cluster.getClient().getWorkers().setDiscardListener(discardedTimestamps::add);
        cluster.runForSeconds(20);

        OutputChecksum replayed =
                cluster.waitFor(cluster.getClient().getWorkers().readChecksum(published.timestamp()));
        assertThat(replayed).as("the replay's checksum").matches(published.checksum()::contradicts);
        assertThat(discardedTimestamps)
                .as("the timestamps up to which cursors are discarded")
                .anyMatch(timestamp -> timestamp >= published.timestamp());
    }

    private static void corruptChecksums(WorkerNode worker) throws ReflectiveOperationException {
        for (Object replica : ((Map<?, ?>) readField(worker, "replicas")).values()) {
            for (Object thread : (List<?>) readField(replica, "threads")) {
                Object checksums = readField(readField(thread, "shard"), "checksums");
                Field total = findField(checksums, "total");
                total.setLong(checksums, total.getLong(checksums) + 1);
            }
        }
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        return findField(owner, name).get(owner);
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
