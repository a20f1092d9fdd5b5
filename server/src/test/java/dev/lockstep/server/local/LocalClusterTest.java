package dev.lockstep.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.lockstep.sequencer.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    private Path directory;

    /** The server stands for the original of a copied cluster, and the launcher for a node that has yet to fail. */
    @Test
    void startsNoNodeWhileAnotherProcessServesOnItsPorts() throws Exception {
        HttpServer original = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        original.createContext("/health", exchange -> exchange.sendResponseHeaders(200, -1));
        original.start();
        int port = original.getAddress().getPort();
        Path launcher = Files.writeString(directory.resolve("launcher"), "#!/bin/sh\nsleep 5\nexit 1\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        LocalCluster copy = new LocalCluster(directory.resolve("copy"));
        List<LocalNode> nodes = Stream.of(NodeRole.values())
                .map(role -> new LocalNode(
                        role.name(),
                        role,
                        port,
                        role == NodeRole.GATEWAY ? new LocalNode.GatewayPorts(port, port, port) : null))
                .toList();
        try (var _ = copy.getDirectory().createAndLock()) {
            copy.getDirectory().writeLayout(new ClusterLayout(ClusterLayout.VERSION, Map.of(), nodes, Map.of()));
        }

        try {
            assertThatThrownBy(() -> copy.start(launcher, Map.of(), Map.of())).hasMessageContaining("is in use");
        } finally {
            original.stop(0);
        }

        assertThat(nodes).noneMatch(node -> Files.exists(copy.getDirectory().getPidFile(node)));
    }

    @Test
    void allocatesNoPortOfAStoppedClusterUntilItsDirectoryIsDeleted() throws IOException {
        Path stoppedDirectory = Files.createDirectory(directory.resolve("stopped"));
        ClusterLayout stopped = createLayout(stoppedDirectory, 1_500);
        List<Integer> stoppedPorts = listPorts(stopped);

        for (int index = 0; index < 100; index++) {
            assertThat(listPorts(createLayout(directory.resolve("deleted"), 1)))
                    .doesNotContainAnyElementsOf(stoppedPorts);
        }

        Files.delete(stoppedDirectory);
        try (PortReservations reservations = new PortReservations(directory.resolve("ports"))) {
            assertThat(stoppedPorts).noneMatch(reservations::isReserved);
        }
    }

    @Test
    void removesANodeOptionWithAnEmptyValue() throws IOException {
        ClusterLayout layout = new ClusterLayout(ClusterLayout.VERSION, Map.of(), List.of(), Map.of("thread", "1"));

        try (PortReservations reservations = new PortReservations(directory)) {
            assertThat(new LayoutPlanner(layout, reservations)
                            .extendLayout(Map.of(), Map.of("thread", ""))
                            .nodeOptions())
                    .isEmpty();
        }
    }

    @Test
    void passesDiscardAfterToOneStartOnly() throws IOException {
        Path launcher = Files.writeString(directory.resolve("launcher"), "#!/bin/sh\nexit 1\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));

        assertThatThrownBy(() -> cluster.start(launcher, Map.of(), Map.of("discard-after", "7", "threads", "5")))
                .hasMessageContaining("exited");
        Path file =
                cluster.getDirectory().getConfigurationFile(cluster.getNodes().getFirst());
        assertThat(file).content().contains("discard-after=7");
        while (cluster.getNodes().stream()
                .anyMatch(node -> cluster.getProcess(node).findProcess().isPresent())) {
            Thread.onSpinWait();
        }
        assertThatThrownBy(() -> cluster.start(launcher, Map.of(), Map.of())).hasMessageContaining("exited");

        assertThat(file).content().contains("threads=5").doesNotContain("discard-after");
    }

    private ClusterLayout createLayout(Path clusterDirectory, int workerCount) throws IOException {
        try (PortReservations reservations = new PortReservations(directory.resolve("ports"))) {
            ClusterLayout layout = new LayoutPlanner(ClusterLayout.EMPTY, reservations)
                    .extendLayout(Map.of(NodeRole.WORKER, workerCount), Map.of());
            reservations.reservePorts(layout, clusterDirectory);
            return layout;
        }
    }

    private static List<Integer> listPorts(ClusterLayout layout) {
        return layout.nodes().stream()
                .flatMap(node -> node.listPorts().stream())
                .toList();
    }

    @Test
    void keepsNoPortReservationsAtAPathThatIsNotADirectory(@TempDir Path parent) throws IOException {
        Path file = Files.createFile(parent.resolve("file"));
        Path danglingLink = Files.createSymbolicLink(parent.resolve("link"), parent.resolve("absent"));

        assertThat(PortReservations.tryCreateOwnDirectory(file)).isFalse();
        assertThat(PortReservations.tryCreateOwnDirectory(danglingLink)).isFalse();
        assertThat(PortReservations.tryCreateOwnDirectory(parent.resolve("new")))
                .isTrue();
    }
}
