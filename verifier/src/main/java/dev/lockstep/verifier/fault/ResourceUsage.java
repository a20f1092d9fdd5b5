package dev.lockstep.verifier.fault;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the running nodes of one role use together, from {@code /proc} and their directories. */
public record ResourceUsage(int nodeCount, long residentMegabytes, long diskMegabytes, long fileDescriptorCount) {
    private static final int MEGABYTE_SHIFT = 20;
    private static final Pattern RESIDENT_KILOBYTES = Pattern.compile("VmRSS:\\s*(\\d+)");

    /** Returns the usage by role. It omits a node that exits while it is measured. */
    public static Map<String, ResourceUsage> measureCluster(LocalCluster cluster)
            throws IOException, InterruptedException {
        Map<String, ResourceUsage> usageByRole = new TreeMap<>();
        for (Node node : cluster.getStatus().getNodes()) {
            measureNode(node)
                    .ifPresent(usage ->
                            usageByRole.merge(Ascii.toLowerCase(node.getRole().name()), usage, ResourceUsage::add));
        }
        return usageByRole;
    }

    private static Optional<ResourceUsage> measureNode(Node node) {
        Path process = Path.of("/proc", Long.toString(node.getPid()));
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"));
                Stream<Path> files =
                        Files.exists(node.getDataDirectory()) ? Files.walk(node.getDataDirectory()) : Stream.empty()) {
            Matcher resident = RESIDENT_KILOBYTES.matcher(Files.readString(process.resolve("status")));
            long residentBytes = resident.find() ? Long.parseLong(resident.group(1)) * 1024 : 0;
            long diskBytes = files.mapToLong(file -> file.toFile().length()).sum();
            return Optional.of(new ResourceUsage(
                    1, residentBytes >> MEGABYTE_SHIFT, diskBytes >> MEGABYTE_SHIFT, descriptors.count()));
        } catch (IOException | UncheckedIOException _) {
            return Optional.empty();
        }
    }

    private ResourceUsage add(ResourceUsage other) {
        return new ResourceUsage(
                nodeCount + other.nodeCount,
                residentMegabytes + other.residentMegabytes,
                diskMegabytes + other.diskMegabytes,
                fileDescriptorCount + other.fileDescriptorCount);
    }

    @Override
    public String toString() {
        return "%d nodes, %d MB resident, %d MB on disk, %d descriptors"
                .formatted(nodeCount, residentMegabytes, diskMegabytes, fileDescriptorCount);
    }
}
