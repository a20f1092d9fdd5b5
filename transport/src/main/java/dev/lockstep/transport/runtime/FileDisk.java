package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Scheduler;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} on a directory. Each file's operations run in order on a shared pool of threads. */
final class FileDisk implements Disk, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
    private static final String LOCK_FILE = "node.lock";
    private static final int THREAD_COUNT = 8;
    private static final int MAX_OPEN_FILE_COUNT = 128;
    private static final Duration FREE_SPACE_INTERVAL = Duration.ofMillis(250);

    private interface Query<T> {
        T execute(DataFile file) throws IOException;
    }

    private interface Command {
        void execute(DataFile file) throws IOException;
    }

    private static final class FileQueue {
        final DataFile file;
        final Executor executor;
        int pendingCount;

        FileQueue(DataFile file, Executor executor) {
            this.file = file;
            this.executor = executor;
        }
    }

    private final Path directory;
    private final Scheduler scheduler;
    private final FileChannel lockChannel;
    private final ThreadPoolExecutor pool;
    private final Map<String, FileQueue> queuesByRecency = new LinkedHashMap<>(16, 0.75f, true);
    private volatile long freeBytes;

    FileDisk(Path directory, Scheduler scheduler) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        this.scheduler = scheduler;
        this.lockChannel = lockDirectory(this.directory);
        DataFile.syncDirectory(requireNonNull(this.directory.getParent()));
        ThreadFactory threads = Thread.ofPlatform().name("disk-", 0).daemon().factory();
        this.pool = new ThreadPoolExecutor(
                THREAD_COUNT, THREAD_COUNT, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
        pool.allowCoreThreadTimeOut(true);
        measureFreeBytes();
        scheduler.scheduleRepeating(FREE_SPACE_INTERVAL, () -> pool.execute(this::measureFreeBytes));
    }

    @Override
    public CompletableFuture<Void> write(String name, long offset, byte[] data) {
        return submitCommand(name, file -> file.writeBytes(offset, data));
    }

    @Override
    public CompletableFuture<Void> sync(String name) {
        return submitCommand(name, DataFile::syncFile);
    }

    @Override
    public CompletableFuture<byte[]> read(String name, long offset, int length) {
        return submitQuery(name, file -> file.readBytes(offset, length));
    }

    @Override
    public CompletableFuture<Void> truncate(String name, long sizeBytes) {
        return submitCommand(name, file -> file.truncateFile(sizeBytes));
    }

    @Override
    public CompletableFuture<Void> replace(String name, byte[] data) {
        return submitCommand(name, file -> file.replaceFile(data));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return submitCommand(name, DataFile::deleteFile);
    }

    @Override
    public CompletableFuture<List<FileStatus>> listFiles(String prefix) {
        return submitQuery(LOCK_FILE, _ -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(Path::toFile)
                        .filter(file -> file.getName().startsWith(prefix) && isDataFile(file))
                        .sorted()
                        .map(file -> new FileStatus(file.getName(), file.length()))
                        .toList();
            }
        });
    }

    @Override
    public long getFreeBytes() {
        return freeBytes;
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() throws IOException {
        pool.close();
        for (FileQueue queue : queuesByRecency.values()) {
            queue.file.close();
        }
        lockChannel.close();
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException _) {
            // Another node in this process holds the lock.
        }
        channel.close();
        throw new IOException("dataDirectory=%s is in use by another node".formatted(directory));
    }

    private static boolean isDataFile(File file) {
        return file.isFile()
                && !file.getName().equals(LOCK_FILE)
                && !file.getName().endsWith(DataFile.TEMPORARY_SUFFIX);
    }

    private void measureFreeBytes() {
        freeBytes = directory.toFile().getUsableSpace();
    }

    private CompletableFuture<Void> submitCommand(String name, Command command) {
        return submitQuery(name, file -> {
                    command.execute(file);
                    return name;
                })
                .thenAccept(_ -> {});
    }

    private <T> CompletableFuture<T> submitQuery(String name, Query<T> query) {
        FileQueue queue = queuesByRecency.computeIfAbsent(name, this::createQueue);
        queue.pendingCount++;
        closeIdleFiles();
        CompletableFuture<T> result = new CompletableFuture<>();
        queue.executor.execute(() -> {
            Runnable completion = runQuery(query, queue.file, result);
            scheduler.execute(() -> {
                queue.pendingCount--;
                completion.run();
            });
        });
        return result;
    }

    /** Returns the action that passes on the outcome. An unexpected exception is rethrown there and halts the node. */
    private static <T> Runnable runQuery(Query<T> query, DataFile file, CompletableFuture<T> result) {
        try {
            T value = query.execute(file);
            return () -> result.complete(value);
        } catch (IOException failure) {
            return () -> result.completeExceptionally(failure);
        } catch (RuntimeException | Error violation) {
            return () -> {
                throw violation;
            };
        }
    }

    private FileQueue createQueue(String name) {
        checkArgument(name.indexOf('/') < 0, "name=%s must not contain a directory", name);
        return new FileQueue(new DataFile(directory.resolve(name)), MoreExecutors.newSequentialExecutor(pool));
    }

    private void closeIdleFiles() {
        Iterator<FileQueue> oldest = queuesByRecency.values().iterator();
        while (queuesByRecency.size() > MAX_OPEN_FILE_COUNT && oldest.hasNext()) {
            FileQueue queue = oldest.next();
            if (queue.pendingCount == 0) {
                oldest.remove();
                pool.execute(() -> closeFile(queue.file));
            }
        }
    }

    private static void closeFile(DataFile file) {
        try {
            file.close();
        } catch (IOException failure) {
            LOGGER.warn("Closing a file failed", failure);
        }
    }
}
