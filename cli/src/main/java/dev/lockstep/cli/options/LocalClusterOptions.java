package dev.lockstep.cli.options;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The size and settings of a local cluster. */
public final class LocalClusterOptions {
    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Worker processes, two to a replica group. Default: 2.")
    private @Nullable Integer workerCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Default: 2.")
    private @Nullable Integer gatewayCount;

    @Option(names = "--log-nodes", paramLabel = "N", description = "Default: 3.")
    private @Nullable Integer logNodeCount;

    @Option(names = "--sequencers", paramLabel = "N", description = "Default: 3.")
    private @Nullable Integer sequencerCount;

    @Option(
            names = "--node-option",
            paramLabel = "NAME=VALUE",
            showDefaultValue = Visibility.NEVER,
            description = "An option of 'lockstep node' for every node, such as threads=4.")
    private Map<String, String> nodeOptions = new LinkedHashMap<>();

    public static Path getLauncher() {
        return Path.of(System.getProperty("lockstep.home", "."), "bin", "lockstep");
    }

    public void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
        launchNodes(cluster, Map.of()).waitUntilServing();
    }

    public LocalCluster.Startup launchNodes(LocalCluster cluster, Map<String, String> extraOptions)
            throws IOException, InterruptedException {
        nodeOptions.putAll(extraOptions);
        Map<NodeRole, Integer> counts = new EnumMap<>(NodeRole.class);
        counts.compute(NodeRole.WORKER, (_, _) -> workerCount);
        counts.compute(NodeRole.GATEWAY, (_, _) -> gatewayCount);
        counts.compute(NodeRole.LOG, (_, _) -> logNodeCount);
        counts.compute(NodeRole.SEQUENCER, (_, _) -> sequencerCount);
        return cluster.launchNodes(getLauncher(), counts, nodeOptions);
    }
}
