package dev.lockstep.transport.simulation;

import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Disk.FileStatus;
import dev.lockstep.transport.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to a {@link SimulatedDisk}: operations take time, and the modifications of one file stay in
 * order.
 */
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
    public CompletableFuture<Void> append(String name, long offset, List<ByteBuffer> pieces, Lane lane) {
        byte[] data = concatenatePieces(pieces);
        return submitCommand(name, () -> disk.write(name, offset, data));
    }

    @Override
    public CompletableFuture<Void> sync(String name, Lane lane) {
        return submitCommand(name, () -> disk.getFile(name).sync());
    }

    @Override
    public CompletableFuture<byte[]> read(String name, long offset, int length, Lane lane) {
        return submitQuery(null, () -> disk.getReadableFile(name).read(offset, length));
    }

    @Override
    public byte[] readBuffered(String name, long offset, int length) throws IOException {
        return disk.getFile(name).read(offset, length);
    }

    @Override
    public CompletableFuture<Void> replace(String name, List<ByteBuffer> pieces, Lane lane) {
        byte[] data = concatenatePieces(pieces);
        return submitCommand(name, () -> disk.replace(name, data));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return submitCommand(name, () -> disk.delete(name));
    }

    @Override
    public CompletableFuture<List<FileStatus>> listFiles(String prefix) {
        return submitQuery(null, () -> disk.listFiles(prefix));
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    private static byte[] concatenatePieces(List<ByteBuffer> pieces) {
        ByteBuffer data = ByteBuffer.allocate(
                pieces.stream().mapToInt(ByteBuffer::remaining).sum());
        pieces.forEach(piece -> data.put(piece.duplicate()));
        return data.array();
    }

    private CompletableFuture<Void> submitCommand(String name, Command command) {
        return submitQuery(name, () -> {
                    command.execute();
                    return name;
                })
                .thenAccept(_ -> {});
    }

    /** The operation follows the earlier ones with the same {@code name}, unless that is null. */
    private <T> CompletableFuture<T> submitQuery(@Nullable String name, Query<T> query) {
        long startNanos = Math.max(simulation.getNanos(), idleAtNanosByFile.getOrDefault(name, 0L));
        long endNanos = startNanos + disk.drawLatencyNanos();
        if (name != null) {
            idleAtNanosByFile.put(name, endNanos);
        }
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
