package dev.lockstep.transport.runtime;

import com.google.common.math.LongMath;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Disk.FileStatus;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Scheduler;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a directory. Each lane has one thread for modifications and a few for reads. */
final class FileDisk implements Disk, Closeable {
    private static final int READ_THREAD_COUNT = 4;
    private static final Duration FREE_SPACE_INTERVAL = Duration.ofMillis(250);

    private interface Query<T> {
        @Nullable
        T execute() throws IOException;
    }

    private interface Command {
        void execute(LaneWriter writer) throws IOException;
    }

    private final class LaneQueues {
        final ThreadPoolExecutor readThreads;
        final ThreadPoolExecutor writeThread;
        final LaneWriter writer = new LaneWriter(directory, reclaimer);

        /** Confined to the write thread. */
        private final List<Runnable> completions = new ArrayList<>();

        LaneQueues(String threadName) {
            this.readThreads = createPool(threadName + "-read-", READ_THREAD_COUNT);
            this.writeThread = createPool(threadName + "-write-", 1);
        }

        /** If {@code isDeferrable} and another command waits, their completions share a wake-up of the event loop. */
        CompletableFuture<Void> submitCommand(boolean isDeferrable, Command command) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            writeThread.execute(() -> {
                completions.add(runQuery(result, () -> {
                    command.execute(writer);
                    return null;
                }));
                if (!isDeferrable || writeThread.getQueue().isEmpty()) {
                    List<Runnable> batch = List.copyOf(completions);
                    completions.clear();
                    scheduler.execute(() -> batch.forEach(Runnable::run));
                }
            });
            return result;
        }

        void close() throws IOException {
            readThreads.close();
            writeThread.close();
            writer.close();
        }
    }

    private final DataDirectory directory;
    private final Scheduler scheduler;
    private final LaneQueues live;
    private final LaneQueues bulk;
    private final SpaceReclaimer reclaimer = new SpaceReclaimer();
    private final AtomicLong appendedBytes = new AtomicLong();

    /** The value of {@link #appendedBytes} at which the disk is full, as of the last measurement. */
    private volatile long maxAppendedBytes;

    FileDisk(Path path, Scheduler scheduler) throws IOException {
        this.directory = new DataDirectory(path);
        this.scheduler = scheduler;
        this.live = new LaneQueues("disk-live");
        this.bulk = new LaneQueues("disk-bulk");
        measureFreeBytes();
        scheduler.scheduleRepeating(FREE_SPACE_INTERVAL, () -> bulk.readThreads.execute(this::measureFreeBytes));
    }

    @Override
    public CompletableFuture<Void> append(String name, long offset, List<ByteBuffer> pieces, Lane lane) {
        Path path = directory.getPath(name);
        long sizeBytes = pieces.stream().mapToLong(ByteBuffer::remaining).sum();
        return getQueues(lane).submitCommand(true, writer -> {
            writer.appendPieces(path, offset, pieces);
            appendedBytes.addAndGet(sizeBytes);
        });
    }

    @Override
    public CompletableFuture<Void> sync(String name, Lane lane) {
        Path path = directory.getPath(name);
        return getQueues(lane).submitCommand(false, writer -> writer.syncFile(path));
    }

    @Override
    public CompletableFuture<byte[]> read(String name, long offset, int length, Lane lane) {
        Path path = directory.getPath(name);
        return submitQuery(getQueues(lane).readThreads, () -> directory.readBytes(path, offset, length));
    }

    @Override
    public byte[] readBuffered(String name, long offset, int length) throws IOException {
        try (RandomAccessFile input =
                new RandomAccessFile(directory.getPath(name).toFile(), "r")) {
            byte[] bytes = new byte[length];
            input.seek(offset);
            input.readFully(bytes);
            return bytes;
        }
    }

    @Override
    public CompletableFuture<Void> replace(String name, List<ByteBuffer> pieces, Lane lane) {
        Path path = directory.getPath(name);
        Path temporaryPath = directory.getTemporaryPath(name);
        return getQueues(lane).submitCommand(false, writer -> writer.replaceFile(path, temporaryPath, pieces));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        Path path = directory.getPath(name);
        return bulk.submitCommand(false, writer -> writer.deleteFile(path));
    }

    @Override
    public CompletableFuture<List<FileStatus>> listFiles(String prefix) {
        return submitQuery(bulk.readThreads, () -> directory.listFiles(prefix));
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, maxAppendedBytes - appendedBytes.get());
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() throws IOException {
        try (directory;
                reclaimer) {
            live.close();
            bulk.close();
        }
    }

    private static ThreadPoolExecutor createPool(String threadPrefix, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadPrefix, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Returns the action that passes on the outcome. An unexpected exception is rethrown there and halts the node. */
    private static <T> Runnable runQuery(CompletableFuture<T> result, Query<T> query) {
        try {
            T value = query.execute();
            return () -> result.complete(value);
        } catch (IOException failure) {
            return () -> result.completeExceptionally(failure);
        } catch (RuntimeException | Error violation) {
            return () -> {
                throw violation;
            };
        }
    }

    private <T> CompletableFuture<T> submitQuery(Executor threads, Query<T> query) {
        CompletableFuture<T> result = new CompletableFuture<>();
        threads.execute(() -> scheduler.execute(runQuery(result, query)));
        return result;
    }

    private LaneQueues getQueues(Lane lane) {
        return lane == Lane.LIVE ? live : bulk;
    }

    private void measureFreeBytes() {
        maxAppendedBytes = LongMath.saturatedAdd(appendedBytes.get(), directory.measureFreeBytes());
    }
}
