package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.state.SharedValueSize;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointSchedulerTest {
    private static final long TIMESTAMP = 100;
    private static final long REUSED_TIMESTAMP = 50;
    private static final OutputChecksum CHECKSUM = new OutputChecksum(1, 7);

    private final Set<Long> retainedTimestamps = new HashSet<>(Set.of(REUSED_TIMESTAMP));
    private final Address writer = new Address("writer", 1);
    private final Address peer = new Address("peer", 1);
    private final Layout layout = new Layout(1, 1, List.of(List.of(writer, peer)));
    private final Topology topology = Topology.INITIAL.withLayouts(layout, null, null);
    private final Clock clock = Reflection.newProxy(Clock.class, (_, _, _) -> 0L);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheOtherReplicasChecksum(boolean isEqual) {
        CheckpointScheduler scheduler = createSchedulerWithReport();
        assertThat(scheduler.takeCompleteCheckpoint(topology, layout)).isNull();

        scheduler.addVote(peer, new CheckpointVote(1, 0, TIMESTAMP, isEqual ? CHECKSUM : new OutputChecksum(1, 8)));
        assertThat(scheduler.takeCompleteCheckpoint(topology, layout).isAgreed())
                .isEqualTo(isEqual);
    }

    @Test
    void refusesAReportWhoseReusedCheckpointIsReleasedBeforeTheCommit() {
        CheckpointScheduler scheduler = createSchedulerWithReport();
        scheduler.addVote(peer, new CheckpointVote(1, 0, TIMESTAMP, CHECKSUM));

        retainedTimestamps.clear();

        assertThat(scheduler.takeCompleteCheckpoint(topology, layout)).isNull();
    }

    private CheckpointScheduler createSchedulerWithReport() {
        WorkerHealth health = new WorkerHealth(clock, CoordinatorConfiguration.DEFAULT);
        health.addHeartbeats(new Heartbeats(0, List.of(createHeartbeat(writer), createHeartbeat(peer))));
        health.refresh(topology);
        CheckpointScheduler scheduler =
                new CheckpointScheduler(clock, health, Duration.ofSeconds(10), retainedTimestamps::contains);
        scheduler.addVote(writer, new CheckpointVote(1, 0, TIMESTAMP, CHECKSUM));
        scheduler.addReport(
                topology,
                new CheckpointReport(
                        1,
                        0,
                        TIMESTAMP,
                        0,
                        List.of(REUSED_TIMESTAMP),
                        new BlobId(1, 1),
                        BlobRanges.EMPTY,
                        BlobRanges.EMPTY,
                        CHECKSUM,
                        0,
                        SemanticsVersion.CURRENT));
        return scheduler;
    }

    private static Heartbeats.Entry createHeartbeat(Address worker) {
        ReplicaStatus replica = new ReplicaStatus(
                1,
                ReplicaStatus.Phase.RUNNING,
                TIMESTAMP - 1,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                SemanticsVersion.CURRENT,
                false,
                List.of(),
                Map.of(),
                VoteChecksum.NONE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                SharedValueSize.ZERO,
                0);
        return new Heartbeats.Entry(
                new WorkerStatus(
                        worker,
                        Pools.DEFAULT,
                        "",
                        worker.host(),
                        1,
                        false,
                        false,
                        MemoryStatus.UNKNOWN,
                        List.of(replica)),
                0);
    }
}
