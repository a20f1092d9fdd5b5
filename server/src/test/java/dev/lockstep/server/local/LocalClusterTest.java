package dev.lockstep.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.sequencer.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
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
            assertThatThrownBy(() -> copy.start(launcher, Map.of(), Map.of(), Map.of()))
                    .hasMessageContaining("is in use");
        } finally {
            original.stop(0);
        }

        assertThat(nodes).noneMatch(node -> Files.exists(copy.getDirectory().getPidFile(node)));
    }

    /** The launcher replaces itself all the time. */
    @Test
    void findsEachNodeDuringTheExecsOfItsLaunch() throws Exception {
        Path launcher = Files.writeString(directory.resolve("launcher"), "#!/bin/sh\nexec \"$0\" \"$@\"\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        Map<NodeRole, Integer> nodeCounts = Maps.toMap(List.of(NodeRole.values()), _ -> 1);
        cluster.start(launcher, nodeCounts, Map.of(), Map.of(LocalCluster.RESTORE_OPTION, "true"));
        List<NodeProcess> processes =
                cluster.getNodes().stream().map(cluster::getProcess).toList();
        try {
            for (int index = 0; index < 500; index++) {
                assertThat(processes).allMatch(process -> process.findProcess().isPresent());
            }
        } finally {
            cluster.stop();
        }
        assertThat(processes).noneMatch(process -> process.findProcess().isPresent());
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
                            .extendLayout(Map.of(), Map.of(), Map.of("thread", ""))
                            .nodeOptions())
                    .isEmpty();
        }
    }

    @Test
    void passesDiscardAfterToOneStartOnly() throws IOException {
        Path launcher = Files.writeString(directory.resolve("launcher"), "#!/bin/sh\nexit 1\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));

        assertThatThrownBy(
                        () -> cluster.start(launcher, Map.of(), Map.of(), Map.of("discard-after", "7", "threads", "5")))
                .hasMessageContaining("exited");
        Path file =
                cluster.getDirectory().getConfigurationFile(cluster.getNodes().getFirst());
        assertThat(file).content().contains("discard-after=7");
        while (cluster.getNodes().stream()
                .anyMatch(node -> cluster.getProcess(node).findProcess().isPresent())) {
            Thread.onSpinWait();
        }
        assertThatThrownBy(() -> cluster.start(launcher, Map.of(), Map.of(), Map.of()))
                .hasMessageContaining("exited");

        assertThat(file).content().contains("threads=5").doesNotContain("discard-after");
    }

    @Test
    void startsWorkersWithThePriorityAndCompilerOfTheRunningOnes() throws Exception {
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        int logNodeCount = Math.max(16, 3 * Runtime.getRuntime().availableProcessors());
        try {
            String normalSettings = startWorkers(cluster, 2, 3).getFirst();
            assertThat(startWorkers(cluster, 3, logNodeCount)).containsOnly(normalSettings);

            String crowdedSettings = startWorkers(cluster, 10, logNodeCount).getLast();
            assertThat(crowdedSettings).isNotEqualTo(normalSettings);

            cluster.stop();
            assertThat(startWorkers(cluster, 10, logNodeCount)).containsOnly(crowdedSettings);

            ClusterLayout layout = cluster.getDirectory().readLayout();
            for (NodeRole role : List.of(NodeRole.WORKER, NodeRole.LOG)) {
                for (LocalNode node : layout.getNodes(role).stream().skip(3).toList()) {
                    cluster.removeNode(node.toAddress());
                }
            }
            assertThat(startWorkers(cluster, 6, 3)).containsOnly(crowdedSettings);
        } finally {
            cluster.stop();
        }
    }

    /** Starts stubs, of which only the workers keep running, and returns each worker's niceness and compiler options. */
    private List<String> startWorkers(LocalCluster cluster, int workerCount, int logNodeCount) throws Exception {
        Path launcher = Files.writeString(Files.createTempFile(directory, "launcher", ""), """
            #!/bin/sh
            grep -q '^role=WORKER' "$3" || exit 1
            echo "$(nice) $(echo "$LOCKSTEP_JAVA_OPTIONS" | grep -o TieredStopAtLevel)" > "$3.tmp"
            mv "$3.tmp" "$3.$$"
            while [ -e "$3" ]; do sleep 1; done
            """);
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        Map<NodeRole, Integer> nodeCounts = Map.of(NodeRole.WORKER, workerCount, NodeRole.LOG, logNodeCount);
        assertThatThrownBy(() -> cluster.start(launcher, nodeCounts, Map.of(), Map.of()))
                .hasMessageContaining("exited");
        ClusterDirectory files = cluster.getDirectory();
        List<String> settings = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            long pid = Long.parseLong(Files.readString(files.getPidFile(node)).strip());
            Path settingsFile = Path.of(files.getConfigurationFile(node) + "." + pid);
            while (!Files.exists(settingsFile) && ProcessHandle.of(pid).isPresent()) {
                Thread.sleep(10);
            }
            if (node.role() == NodeRole.WORKER) {
                settings.add(Files.readString(settingsFile));
            }
        }
        return settings;
    }

    private ClusterLayout createLayout(Path clusterDirectory, int workerCount) throws IOException {
        try (PortReservations reservations = new PortReservations(directory.resolve("ports"))) {
            ClusterLayout layout = new LayoutPlanner(ClusterLayout.EMPTY, reservations)
                    .extendLayout(Map.of(NodeRole.WORKER, workerCount), Map.of(), Map.of());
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
