package dev.lockstep.transport.simulation;

import dev.lockstep.transport.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One process's access to a {@link SimulatedDisk}: operations take time, and those on one file stay in order. */
final class DiskQueue implements Disk {
    /** Runs a task in the process at a simulated time. */
    interface TaskRunner {
        void runAt(long timeNanos, Runnable task);
    }

    private interface Query<T> {
        T execute() throws IOException;
    }

    private interface Command {
        void execute() throws IOException;
    }

    private final Simulation simulation;
    private final SimulatedDisk disk;
    private final TaskRunner runner;
    private final Map<String, Long> idleAtNanosByFile = new HashMap<>();

    DiskQueue(Simulation simulation, SimulatedDisk disk, TaskRunner runner) {
        this.simulation = simulation;
        this.disk = disk;
        this.runner = runner;
    }

    @Override
    public CompletableFuture<Void> write(String name, long offset, byte[] data) {
        return submitCommand(name, () -> disk.write(name, offset, data));
    }

    @Override
    public CompletableFuture<Void> sync(String name) {
        return submitCommand(name, () -> disk.getFile(name).sync());
    }

    @Override
    public CompletableFuture<byte[]> read(String name, long offset, int length) {
        return submitQuery(name, () -> disk.getFile(name).read(offset, length));
    }

    @Override
    public CompletableFuture<Void> truncate(String name, long sizeBytes) {
        return submitCommand(name, () -> disk.getFile(name).truncate(Math.toIntExact(sizeBytes)));
    }

    @Override
    public CompletableFuture<Void> replace(String name, byte[] data) {
        return submitCommand(name, () -> disk.replace(name, data));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return submitCommand(name, () -> disk.delete(name));
    }

    @Override
    public CompletableFuture<List<FileStatus>> listFiles(String prefix) {
        return submitQuery("", () -> disk.listFiles(prefix));
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    private CompletableFuture<Void> submitCommand(String name, Command command) {
        return submitQuery(name, () -> {
                    command.execute();
                    return name;
                })
                .thenAccept(_ -> {});
    }

    private <T> CompletableFuture<T> submitQuery(String name, Query<T> query) {
        long startNanos = Math.max(simulation.getNanos(), idleAtNanosByFile.getOrDefault(name, 0L));
        long endNanos = startNanos + disk.drawLatencyNanos();
        idleAtNanosByFile.put(name, endNanos);
        CompletableFuture<T> result = new CompletableFuture<>();
        runner.runAt(endNanos, () -> {
            idleAtNanosByFile.remove(name, endNanos);
            try {
                result.complete(query.execute());
            } catch (IOException failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
