package dev.lockstep.server.local;

import static dev.lockstep.core.Machine.getMemoryBytes;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.local.LocalNode.GatewayPorts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The options of local nodes. A node on its own assumes that it has the machine, so these divide it.
 *
 * @param hasCrowdedWorkers whether workers start with a lower priority and without the optimizing compiler
 */
record LocalSettings(ClusterDirectory directory, ClusterLayout layout, boolean hasCrowdedWorkers) {
    private static final long MEBIBYTE = 1 << 20;
    private static final int MAX_WORKER_THREAD_COUNT = 6;
    /** With fewer processors for each node, concurrent collection competes with the node itself. */
    private static final int MIN_CONCURRENT_COLLECTOR_PROCESSORS = 6;
    /** A heap below 2 GB, in which a worker needs the compressed references that ZGC lacks. */
    private static final Pattern SMALL_HEAP_OPTION = Pattern.compile("-Xmx(1[gG]|1?\\d{1,3}[mM])\\b");

    /** With more processes than this for each core, optimizing compilation costs more than it gains. */
    private static final int MAX_OPTIMIZED_NODES_PER_CORE = 3;

    /** Timestamps otherwise follow each other without a gap, and take all cores of a crowded machine at any load. */
    private static final String CROWDED_TIMESTAMP_INTERVAL = "200ms";

    private static final int CROWDED_WORKER_NICENESS = 10;
    private static final String CROWDED_WORKER_OPTIONS = " -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages";

    /** If less than this share of the workers is fast, some group of up to this many replicas has only slow ones. */
    private static final int FAST_WORKER_SHARE_DIVISOR = 3;

    /**
     * Returns the settings for the nodes of {@code layout} that are not running. While every group has a replica of normal priority,
     * timestamps wait for no other, so a worker of lower priority would never catch up.
     */
    static LocalSettings chooseSettings(ClusterDirectory directory, ClusterLayout layout) {
        List<LocalNode> workers = layout.getNodes(NodeRole.WORKER);
        List<String> environments = workers.stream()
                .flatMap(worker -> new NodeProcess(directory, worker).readEnvironment().stream())
                .toList();
        long fastCount = environments.stream()
                .filter(environment -> !environment.contains(CROWDED_WORKER_OPTIONS))
                .count();
        return new LocalSettings(
                directory,
                layout,
                (isCrowded(layout) || fastCount < environments.size())
                        && fastCount * FAST_WORKER_SHARE_DIVISOR < workers.size());
    }

    Map<String, String> getNodeOptions(LocalNode node) {
        int workerCount = layout.getNodes(NodeRole.WORKER).size();
        Map<String, String> options = new TreeMap<>();
        options.put("role", node.role().name());
        options.put("name", node.id());
        options.put("machine", node.id());
        options.put("address", node.toAddress().toString());
        options.put("data-directory", directory.getDataDirectory(node).toString());
        options.put("secret-file", directory.getSecretFile().toString());
        options.put(
                "join",
                layout.getNodes(NodeRole.SEQUENCER).stream()
                        .map(sequencer -> sequencer.toAddress().toString())
                        .collect(Collectors.joining(",")));
        options.put("initial-workers", Integer.toString(layout.countNodes(NodeRole.WORKER, null)));
        options.put(
                "min-log-copies", Integer.toString(layout.getNodes(NodeRole.LOG).size()));
        int threadCount = node.role() == NodeRole.WORKER ? getCoreCount() / 2 / workerCount : getCoreCount() / 8;
        options.put("threads", Integer.toString(Math.clamp(threadCount, 1, MAX_WORKER_THREAD_COUNT)));
        options.put("memory-budget", Long.toString(getMemoryBytes() / 2 / workerCount));
        if (isCrowded(layout)) {
            options.put("timestamp-interval", CROWDED_TIMESTAMP_INTERVAL);
        }
        GatewayPorts ports = node.gatewayPorts();
        if (ports != null) {
            options.put("password-file", directory.getPasswordFile().toString());
            options.put("standby-password", "true");
            options.put(LocalCluster.PASSWORD_NONCE_OPTION, Long.toString(layout.getReplacedPasswordNonce()));
            options.put("sql-port", Integer.toString(ports.sql()));
            options.put("http-port", Integer.toString(ports.http()));
            options.put("client-port", Integer.toString(ports.client()));
        }
        options.putAll(layout.nodeOptions());
        options.compute("pool", (_, _) -> node.pool());
        return options;
    }

    String getJavaOptions(LocalNode node) {
        int nodeCount = layout.nodes().size();
        long maxHeapMebibytes = switch (node.role()) {
            case SEQUENCER, LOG -> 1024;
            case WORKER -> 6144;
            case GATEWAY -> 8192;
        };
        long heapMebibytes = Math.clamp(getMemoryBytes() / MEBIBYTE / nodeCount, 256, maxHeapMebibytes);
        int processorCount = Math.clamp(2L * getCoreCount() / nodeCount, 1, getCoreCount());
        String options = "-Xmx%dm -XX:ActiveProcessorCount=%d".formatted(heapMebibytes, processorCount);
        boolean hasSmallHeap = SMALL_HEAP_OPTION
                .matcher(System.getenv().getOrDefault("LOCKSTEP_JAVA_OPTIONS", ""))
                .find();
        if (processorCount >= MIN_CONCURRENT_COLLECTOR_PROCESSORS
                && heapMebibytes == maxHeapMebibytes
                && !(node.role() == NodeRole.WORKER && hasSmallHeap)) {
            return options + " -XX:+UseZGC" + (hasSmallHeap ? "" : " -Xms1g");
        }
        return isCrowdedWorker(node) ? options + CROWDED_WORKER_OPTIONS : options;
    }

    /** Every request passes the few nodes of the other roles, so they must not queue for a core behind the workers. */
    int getNiceness(LocalNode node) {
        return isCrowdedWorker(node) ? CROWDED_WORKER_NICENESS : 0;
    }

    private boolean isCrowdedWorker(LocalNode node) {
        return hasCrowdedWorkers && node.role() == NodeRole.WORKER;
    }

    private static boolean isCrowded(ClusterLayout layout) {
        return layout.nodes().size() > Math.max(16, MAX_OPTIMIZED_NODES_PER_CORE * getCoreCount());
    }

    private static int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }
}
