package dev.lockstep.transport.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.Closeables;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Scheduler;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a directory. Each lane has one thread for modifications and a few for reads. */
final class FileDisk implements Disk, Closeable {
    private static final int READ_THREAD_COUNT = 4;
    private static final int MAX_BUFFERED_CHANNEL_COUNT = 2048;
    private static final Duration BUFFERED_CHANNEL_LIFETIME = Duration.ofMinutes(1);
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

    /** Opening a file takes longer than a cached read. A channel expires in case it was opened during its file's deletion. */
    private final Cache<String, FileChannel> bufferedChannels = CacheBuilder.newBuilder()
            .maximumSize(MAX_BUFFERED_CHANNEL_COUNT)
            .expireAfterWrite(BUFFERED_CHANNEL_LIFETIME)
            .<String, FileChannel>removalListener(
                    removal -> Closeables.closeQuietly(Channels.newInputStream(requireNonNull(removal.getValue()))))
            .build();

    private volatile long freeBytes;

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
        return getQueues(lane).submitCommand(true, writer -> writer.appendPieces(path, offset, pieces));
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
        try {
            FileChannel input = bufferedChannels.get(name, () -> FileChannel.open(directory.getPath(name)));
            ByteBuffer data = ByteBuffer.allocate(length);
            int count = 0;
            while (data.hasRemaining() && count >= 0) {
                count = input.read(data, offset + data.position());
            }
            return data.hasRemaining() ? Arrays.copyOf(data.array(), data.position()) : data.array();
        } catch (ExecutionException failure) {
            throw new IOException("cannot open file=" + name, failure.getCause());
        }
    }

    @Override
    public CompletableFuture<Void> replace(String name, List<ByteBuffer> pieces, Lane lane) {
        Path path = directory.getPath(name);
        Path temporaryPath = directory.getTemporaryPath(name);
        return getQueues(lane).submitCommand(false, writer -> {
            writer.replaceFile(path, temporaryPath, pieces);
            bufferedChannels.invalidate(name);
        });
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        Path path = directory.getPath(name);
        return bulk.submitCommand(false, writer -> {
            writer.deleteFile(path);
            bufferedChannels.invalidate(name);
        });
    }

    @Override
    public CompletableFuture<List<FileStatus>> listFiles(String prefix) {
        return submitQuery(bulk.readThreads, () -> directory.listFiles(prefix));
    }

    @Override
    public long getFreeBytes() {
        return freeBytes;
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() throws IOException {
        try (directory;
                reclaimer) {
            live.close();
            bulk.close();
            bufferedChannels.invalidateAll();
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
        freeBytes = directory.measureFreeBytes();
    }
}
