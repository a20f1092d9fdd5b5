package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class InterruptedDrainIT {
    @Test
    void givesUpALogNodesDiskOnlyIfTheRequestFindsItDead(@TempDir Path directory) throws Exception {
        LockstepCommand command = new LockstepCommand(CHECKOUT.launcher(), "-Xms256m -Xmx512m");
        command.run(
                "cluster start --sequencers 1 --gateways 1 --workers 1 --log-nodes 4 --data-directory " + directory);
        LocalCluster cluster = new LocalCluster(directory);
        try (AdminClient client = new AdminClient(cluster.getAccess())) {
            Database.waitUntil(() -> assertThat(client.fetchClusterStatus().nodes())
                    .filteredOn(
                            node -> node.descriptor().name().startsWith("log-") && node.state() == NodeStatus.State.UP)
                    .hasSize(4));
            NodeStatus requested = client.findNode("log-0");
            cluster.killNodes(cluster.getNodes().stream()
                    .filter(node -> node.id().equals("log-0"))
                    .toList());

            assertThatThrownBy(() -> {
                        while (!client.drainNode(requested)) {
                            Thread.sleep(Duration.ofMillis(500));
                        }
                    })
                    .hasMessageContaining("went silent before its drain ended");

            Database.waitUntil(
                    () -> assertThat(client.drainNode(client.findNode("log-0"))).isTrue());
        } finally {
            command.run("cluster stop --data-directory " + directory);
        }
    }
}
