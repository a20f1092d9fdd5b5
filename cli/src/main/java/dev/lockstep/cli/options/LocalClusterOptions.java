package dev.lockstep.cli.options;

import com.google.common.collect.Maps;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.cli.node.NodeCommand;
import dev.lockstep.core.Pools;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.storage.archive.ArchiveLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The size and settings of a local cluster. */
public final class LocalClusterOptions {
    private static final String ARCHIVE_OPTION = "archive";

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Worker processes, two to a replica group. Default: 2.")
    private @Nullable Integer workerCount;

    @Option(
            names = "--pool",
            paramLabel = "NAME=WORKERS",
            showDefaultValue = Visibility.NEVER,
            description = "Worker processes of another pool, in addition to --workers. Repeatable.")
    private Map<String, Integer> poolSizes = new LinkedHashMap<>();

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
            description = "An option of 'lockstep node' for every node, such as threads=4. An empty value removes it.")
    private Map<String, String> nodeOptions = new LinkedHashMap<>();

    public static Path getLauncher() {
        return Path.of(System.getProperty("lockstep.home", "."), "bin", "lockstep");
    }

    public void addNodeOption(String name, String value) {
        nodeOptions.put(name, value);
    }

    /** Gives two workers to each pool of {@code point} that the command line does not name, and notes which password the cluster's own replaces. */
    public void adoptRestorePoint(RestorePoint point) {
        point.listPools().forEach(pool -> poolSizes.putIfAbsent(pool, 2));
        addNodeOption(
                LocalCluster.PASSWORD_NONCE_OPTION,
                Long.toString(AdministratorPassword.getNonce(point.decodeCatalog())));
    }

    public @Nullable ArchiveLocation findArchiveLocation() {
        String text = nodeOptions.getOrDefault(ARCHIVE_OPTION, "");
        return text.isEmpty() ? null : ArchiveLocation.parseLocation(text);
    }

    /** Returns the result of {@link LocalCluster#start}. */
    public boolean startCluster(LocalCluster cluster) throws IOException, InterruptedException {
        // A later start may have another working directory.
        for (String name : List.of(ARCHIVE_OPTION, "standby-of", "cold-storage")) {
            nodeOptions.computeIfPresent(
                    name,
                    (_, text) -> text.isEmpty()
                            ? text
                            : ArchiveLocation.parseLocation(text).formatLocation());
        }
        Map<String, String> allOptions = new TreeMap<>(cluster.readNodeOptions());
        allOptions.putAll(nodeOptions);
        NodeCommand.checkSharedOptions(Maps.filterValues(allOptions, value -> !value.isEmpty()));
        Map<NodeRole, Integer> counts = new EnumMap<>(NodeRole.class);
        counts.compute(NodeRole.WORKER, (_, _) -> poolSizes.getOrDefault(Pools.DEFAULT, workerCount));
        counts.compute(NodeRole.GATEWAY, (_, _) -> gatewayCount);
        counts.compute(NodeRole.LOG, (_, _) -> logNodeCount);
        counts.compute(NodeRole.SEQUENCER, (_, _) -> sequencerCount);
        return cluster.start(
                getLauncher(), counts, Maps.filterKeys(poolSizes, pool -> !Pools.isDefault(pool)), nodeOptions);
    }
}
