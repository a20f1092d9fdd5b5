package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.Pools;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaLeasesTest {
    /** The reply to its first heartbeat names a checkpoint, which it starts to load before its next heartbeat. */
    @Test
    void retainsEverythingForARestartedWorkerWithoutAReplica() {
        Address worker = new Address("worker", 1);
        Layout layout = new Layout(1, 1, List.of(List.of(worker)));
        WorkerHealth health =
                new WorkerHealth(Reflection.newProxy(Clock.class, (_, _, _) -> 0L), CoordinatorConfiguration.DEFAULT);
        WorkerStatus status = new WorkerStatus(
                worker, Pools.DEFAULT, "", worker.host(), 1, false, false, MemoryStatus.UNKNOWN, List.of());
        health.addHeartbeats(new Heartbeats(0, List.of(new Heartbeats.Entry(status, 0))));
        health.refresh(Topology.INITIAL.withLayouts(layout, null, null));

        ReplicaLeases leases = ReplicaLeases.collectLeases(layout, health);

        assertThat(leases.checkpointTimestamps().contains(100L)).isTrue();
        assertThat(leases.inputTimestamp()).isZero();
    }
}
