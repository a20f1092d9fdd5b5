package dev.lockstep.transport.simulation;

import dev.lockstep.transport.Disk.FileStatus;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The files of a simulated machine, and the faults that can strike them. */
public final class SimulatedDisk {
    /** A copy of all files, to which the disk can be rolled back. */
    public static final class Snapshot {
        private final Map<String, byte[]> contents = new TreeMap<>();

        private Snapshot() {}
    }

    private final RandomGenerator random;
    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private @Nullable SimulatedFile unreadableFile;
    private long capacityBytes = 1L << 40;
    private Duration latency = Duration.ofNanos(300_000);

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Sets the size beyond which writes fail. */
    public void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    /** Sets the mean duration of an operation. */
    public void setLatency(Duration newLatency) {
        latency = newLatency;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    /** Deletes all files. Call it while the node is down. */
    public void wipe() {
        files.clear();
    }

    public Snapshot takeSnapshot() {
        Snapshot snapshot = new Snapshot();
        files.forEach((name, file) -> snapshot.contents.put(name, file.read(0, file.getSize())));
        return snapshot;
    }

    /** Replaces all files by those of {@code snapshot}. Call it while the node is down. */
    public void rollBack(Snapshot snapshot) {
        files.clear();
        snapshot.contents.forEach((name, content) -> files.put(name, new SimulatedFile(content.clone(), true)));
    }

    /** Flips one bit of a random non-empty file, and returns whether there was one. */
    public boolean corruptRandomFile() {
        List<SimulatedFile> candidates =
                files.values().stream().filter(file -> file.getSize() > 0).toList();
        if (candidates.isEmpty()) {
            return false;
        }
        candidates.get(random.nextInt(candidates.size())).flipBit(random);
        return true;
    }

    public void corruptLargestFile() {
        findLargestFile().flipBit(random);
    }

    /** Makes every read of the largest file fail with an I/O error, as bad sectors do. */
    public void failReadsOfLargestFile() {
        unreadableFile = findLargestFile();
    }

    private SimulatedFile findLargestFile() {
        return Collections.max(files.values(), Comparator.comparingLong(SimulatedFile::getSize));
    }

    SimulatedFile getReadableFile(String name) throws IOException {
        SimulatedFile file = getFile(name);
        if (file == unreadableFile) {
            throw new IOException("Input/output error: name=" + name);
        }
        return file;
    }

    void loseUnsyncedWrites() {
        files.values().removeIf(file -> !file.loseUnsyncedWrites(random));
    }

    long drawLatencyNanos() {
        return random.nextLong(2 * latency.toNanos() + 1);
    }

    long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    SimulatedFile getFile(String name) throws NoSuchFileException {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    void write(String name, long offset, byte[] data) throws IOException {
        SimulatedFile file = files.computeIfAbsent(name, _ -> new SimulatedFile(new byte[0], false));
        checkSpace(name, offset + data.length - file.getSize());
        file.write(Math.toIntExact(offset), data);
    }

    void replace(String name, byte[] data) throws IOException {
        checkSpace(name, data.length);
        files.put(name, new SimulatedFile(data.clone(), true));
    }

    void delete(String name) {
        files.remove(name);
    }

    List<FileStatus> listFiles(String prefix) {
        return files.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .map(entry -> new FileStatus(entry.getKey(), entry.getValue().getSize()))
                .toList();
    }

    private void checkSpace(String name, long addedBytes) throws IOException {
        if (addedBytes > getFreeBytes()) {
            throw new IOException("No space left on device: name=%s, addedBytes=%d".formatted(name, addedBytes));
        }
    }
}
