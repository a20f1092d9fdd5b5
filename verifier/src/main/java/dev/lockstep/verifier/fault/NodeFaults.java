package dev.lockstep.verifier.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.verifier.history.Findings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults of single nodes, applied to several at once. */
final class NodeFaults {
    private static final int MAX_DOWNTIME_MILLIS = 3_000;
    private static final int MIN_PAUSE_MILLIS = 2_500;
    private static final int MAX_PAUSE_MILLIS = 12_000;
    private static final int MAX_COPY_AGE_MILLIS = 8_000;

    private final LocalCluster cluster;
    private final Random random;
    private final Findings findings;

    NodeFaults(LocalCluster cluster, Random random, Findings findings) {
        this.cluster = cluster;
        this.random = random;
        this.findings = findings;
    }

    void injectFault(Fault fault, List<Node> nodes) throws IOException, InterruptedException {
        injectFaults(nodes.stream().collect(Collectors.toMap(Function.identity(), _ -> fault)));
    }

    /** Injects the faults together, resumes the paused nodes and restarts the others. */
    void injectFaults(Map<Node, Fault> faults) throws IOException, InterruptedException {
        findings.logMessage("injecting " + faults);
        List<Node> pausedNodes = selectNodes(faults, Fault.PAUSE::equals);
        saveDirectories(selectNodes(faults, Fault.OLD_DISK::equals));
        try {
            for (Node node : pausedNodes) {
                LocalCluster.sendSignal("STOP", node);
            }
            cluster.killNodes(selectNodes(faults, fault -> fault != Fault.PAUSE));
            for (Node node : selectNodes(faults, fault -> fault == Fault.EMPTY_DISK || fault == Fault.OLD_DISK)) {
                replaceDirectory(node);
            }
            for (Node node : selectNodes(faults, Fault.CORRUPT_DISK::equals)) {
                corruptFiles(node);
            }
            Thread.sleep(
                    pausedNodes.isEmpty()
                            ? random.nextInt(MAX_DOWNTIME_MILLIS)
                            : random.nextInt(MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS));
        } finally {
            for (Node node : pausedNodes) {
                LocalCluster.sendSignal("CONT", node);
            }
        }
        if (pausedNodes.size() < faults.size()) {
            cluster.startNodes();
        }
    }

    /** A copy that is taken while the node is paused equals its disk after a crash. */
    private void saveDirectories(List<Node> nodes) throws IOException, InterruptedException {
        for (Node node : nodes) {
            LocalCluster.sendSignal("STOP", node);
            try {
                saveDirectory(node);
            } finally {
                LocalCluster.sendSignal("CONT", node);
            }
        }
        Thread.sleep(nodes.isEmpty() ? 0 : random.nextInt(MAX_COPY_AGE_MILLIS / 4, MAX_COPY_AGE_MILLIS));
    }

    static void saveDirectory(Node node) throws IOException, InterruptedException {
        if (Files.exists(node.getDataDirectory())) {
            LocalCluster.copyDirectory(node.getDataDirectory(), getCopyPath(node));
        }
    }

    static void replaceDirectory(Node node) throws IOException {
        if (Files.exists(node.getDataDirectory())) {
            MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        if (Files.exists(getCopyPath(node))) {
            Files.move(getCopyPath(node), node.getDataDirectory());
        } else {
            Files.createDirectories(node.getDataDirectory());
        }
    }

    private void corruptFiles(Node node) throws IOException {
        if (!Files.exists(node.getDataDirectory())) {
            return;
        }
        try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                if (Files.size(path) > 0 && random.nextBoolean()) {
                    invertByte(path, random.nextLong(Files.size(path)));
                }
            }
        }
    }

    private void invertByte(Path path, long offset) throws IOException {
        findings.logMessage("inverting offset=%d of %s".formatted(offset, path.getFileName()));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        }
    }

    private static Path getCopyPath(Node node) {
        return node.getDataDirectory().resolveSibling(node.getId() + ".old");
    }

    private static List<Node> selectNodes(Map<Node, Fault> faults, Predicate<Fault> predicate) {
        return faults.entrySet().stream()
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
