package dev.lockstep.cli.cluster;

import dev.lockstep.cli.backup.DemoteCommand;
import dev.lockstep.cli.backup.PromoteCommand;
import dev.lockstep.cli.backup.StandbyOptions;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.cli.options.JsonPrinter;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.StatusReport;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep cluster}. */
@Command(
        name = "cluster",
        description = "Start, inspect, drain, promote and stop clusters.",
        subcommands = {PromoteCommand.class, DemoteCommand.class})
public final class ClusterCommand {
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(500);

    @Command(name = "start", description = "Start a local cluster, or those of its nodes that are not running.")
    void startCluster(
            @Option(names = "--data-directory", paramLabel = "DIRECTORY", required = true) Path dataDirectory,
            @Mixin LocalClusterOptions options,
            @Mixin StandbyOptions standby)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(dataDirectory);
        standby.prepareCluster(cluster, options);
        if (options.startCluster(cluster)) {
            System.out.printf(
                    "The cluster is serving, with %d nodes.%n",
                    cluster.getNodes().size());
        } else {
            System.out.printf("The nodes run; %s.%n", Gateway.OUTDATED_STANDBY_MESSAGE);
        }
        StatusPrinter.printConnectionHelp(cluster);
    }

    @Command(name = "stop", description = "Stop a local cluster. Its data stays.")
    void stopCluster(@Option(names = "--data-directory", paramLabel = "DIRECTORY", required = true) Path dataDirectory)
            throws IOException, InterruptedException {
        new LocalCluster(dataDirectory).stop();
    }

    @Command(name = "status", description = "Show every node, and the one that holds back the frontier.")
    void printStatus(@Mixin ClusterTarget target, @Option(names = "--json", description = "Print JSON.") boolean isJson)
            throws IOException {
        LocalCluster cluster = target.findLocalCluster();
        StatusReport report = cluster != null
                ? StatusReport.fetchLocalStatus(cluster)
                : StatusReport.fetchRemoteStatus(target.createAccess());
        if (isJson) {
            Map<String, @Nullable Object> fields = new LinkedHashMap<>(report.getClusterFields());
            fields.put("nodes", report.getNodes());
            JsonPrinter.printJson(fields);
        } else {
            StatusPrinter.printStatus(report);
        }
    }

    @Command(name = "drain", description = "Move a node's data to the others and wait. A local node is then removed.")
    void drainNode(
            @Mixin ClusterTarget target,
            @Parameters(paramLabel = "NODE", description = "The node's id or address.") String nodeName)
            throws IOException, InterruptedException {
        LocalCluster cluster = target.findLocalCluster();
        try (AdminClient client = new AdminClient(target.createAccess())) {
            NodeStatus node = client.findNode(nodeName);
            boolean isBlockReported = false;
            while (!client.drainNode(node)) {
                if (!isBlockReported && node.descriptor().role() == NodeRole.WORKER) {
                    isBlockReported = reportBlockedDrain(client.fetchWorkerStatus(node.address()), node, nodeName);
                }
                Thread.sleep(DRAIN_POLL_INTERVAL);
            }
            if (cluster != null) {
                cluster.removeNode(node.address());
            }
            System.out.printf("%s is drained and %s.%n", nodeName, cluster != null ? "removed" : "may be stopped");
        }
    }

    /** Prints why the drain of {@code worker} waits for the operator, and returns whether it does. */
    private static boolean reportBlockedDrain(WorkerClusterStatus status, NodeStatus worker, String nodeName) {
        if (status.isDrainBlocked(worker.address())) {
            System.err.printf(
                    "Waiting: %s is the last worker of its group that can compute every view. Start a worker"
                            + " with its heap size, or drop the view that the others' logs name.%n",
                    nodeName);
            return true;
        }
        if (status.isRescalingHeld()) {
            System.err.println("Waiting: the drain takes effect when the READ ONLY blocks and exports"
                    + " that precede it have ended, within 10 minutes.");
            return true;
        }
        if (status.rescalingMissingLogBytes() > 0) {
            System.err.printf(
                    "Waiting: a change of the group count needs %d MB more on each log node for a full checkpoint."
                            + " Free that space, or start a worker to replace %s.%n",
                    Math.ceilDiv(status.rescalingMissingLogBytes(), 1 << 20), nodeName);
            return true;
        }
        return false;
    }
}
