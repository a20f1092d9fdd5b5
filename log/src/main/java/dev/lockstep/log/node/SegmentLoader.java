package dev.lockstep.log.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.node.BlobFormat.Location;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.DiskRetries;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the blobs on a disk at startup: from the index of each sealed segment, and by scanning the others. */
final class SegmentLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLoader.class);

    private final Environment environment;
    private final Disk disk;
    private final BiConsumer<Segment, List<Location>> onSegment;
    private final Map<String, Long> fileSizes = new HashMap<>();

    private SegmentLoader(Environment environment, BiConsumer<Segment, List<Location>> onSegment) {
        this.environment = environment;
        this.disk = environment.getDisk();
        this.onSegment = onSegment;
    }

    /** Reports the segments of copies last, and otherwise all in order, so that a repaired copy follows the damaged one. Returns the highest number of any segment. */
    static CompletableFuture<Long> loadSegments(
            Environment environment, BiConsumer<Segment, List<Location>> onSegment) {
        return environment
                .getDisk()
                .listFiles(Segment.NAME_PREFIX)
                .thenCompose(new SegmentLoader(environment, onSegment)::loadFiles);
    }

    private CompletableFuture<Long> loadFiles(List<Disk.FileStatus> files) {
        files.forEach(file -> fileSizes.put(file.name(), file.sizeBytes()));
        List<Segment> segments = files.stream()
                .flatMap(file -> Segment.parseFile(file).stream())
                .sorted(Comparator.comparing(
                                (Segment segment) -> segment.getKind().isCopy())
                        .thenComparingLong(Segment::getNumber))
                .toList();
        CompletableFuture<Void> loaded = deleteOrphanIndexes(files);
        for (Segment segment : segments) {
            loaded = loaded.thenCompose(_ -> loadSegment(segment));
        }
        return loaded.thenApply(
                _ -> segments.stream().mapToLong(Segment::getNumber).max().orElse(0));
    }

    /** A segment whose file could not be created leaves an index, which would hide a later segment with its name. */
    private CompletableFuture<Void> deleteOrphanIndexes(List<Disk.FileStatus> files) {
        return CompletableFuture.allOf(files.stream()
                .map(Disk.FileStatus::name)
                .filter(name -> !fileSizes.containsKey(name.replace(Segment.INDEX_SUFFIX, "")))
                .map(disk::delete)
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> loadSegment(Segment segment) {
        if (!fileSizes.containsKey(segment.getIndexName())) {
            return scanSegment(segment);
        }
        return DiskRetries.readUnlessDamaged(environment.getScheduler(), () -> readFile(segment.getIndexName()))
                .thenCompose(index -> {
                    List<Location> locations =
                            index.map(BlobFormat::decodeIndex).orElse(null);
                    if (locations == null) {
                        return scanSegment(segment);
                    }
                    onSegment.accept(segment, locations);
                    segment.markSealed();
                    return completedFuture(null);
                });
    }

    /**
     * Syncs first: after a crash of the process alone, a blob may be readable although it is not durable. An unreadable file is neither
     * used nor deleted, since the error may end, and the file may have the last copies.
     */
    private CompletableFuture<Void> scanSegment(Segment segment) {
        return DiskRetries.readUnlessDamaged(
                        environment.getScheduler(),
                        () -> disk.sync(segment.getName(), Lane.BULK).thenCompose(_ -> readFile(segment.getName())))
                .thenAccept(file -> {
                    if (file.isEmpty()) {
                        LOGGER.warn(
                                "Starting without the unreadable file={}; delete it once all log nodes have verified their blobs",
                                segment.getName());
                        return;
                    }
                    onSegment.accept(segment, BlobFormat.scanSegment(file.get()));
                    segment.seal(environment);
                });
    }

    private CompletableFuture<byte[]> readFile(String name) {
        return disk.read(name, 0, Math.toIntExact(requireNonNull(fileSizes.get(name))), Lane.BULK);
    }
}
