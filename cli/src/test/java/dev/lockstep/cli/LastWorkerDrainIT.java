package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Pools;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.Worker;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class LastWorkerDrainIT {
    @Test
    void refusesTheDrainOfTheLastWorkerThatIsAlive(@TempDir Path directory) throws Exception {
        LockstepCommand command = new LockstepCommand(CHECKOUT.launcher(), "-Xms256m -Xmx512m");
        command.run(
                "cluster start --sequencers 1 --gateways 1 --workers 2 --log-nodes 1 --data-directory " + directory);
        LocalCluster cluster = new LocalCluster(directory);
        try (AdminClient client = new AdminClient(cluster.getAccess())) {
            Database.waitUntil(() -> assertThat(
                            client.fetchPoolStatuses().get(Pools.DEFAULT).workers())
                    .extracting(Worker::state)
                    .containsExactly(State.SERVING, State.SERVING));
            cluster.killNodes(cluster.getNodes().stream()
                    .filter(node -> node.id().equals("worker-1"))
                    .toList());
            Database.waitUntil(() -> assertThat(
                            client.fetchPoolStatuses().get(Pools.DEFAULT).workers())
                    .extracting(Worker::state)
                    .contains(State.UNRESPONSIVE));

            assertThatThrownBy(() -> client.drainNode(client.findNode("worker-0")))
                    .hasMessageContaining("is the last worker");

            assertThat(client.fetchPoolStatuses().get(Pools.DEFAULT).workers())
                    .extracting(Worker::state)
                    .doesNotContain(State.DRAINING);
        } finally {
            command.run("cluster stop --data-directory " + directory);
        }
    }
}
