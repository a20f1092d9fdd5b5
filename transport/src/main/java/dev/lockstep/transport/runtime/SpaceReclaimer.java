package dev.lockstep.transport.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of deleted and replaced files in small steps. A file system that is mounted with {@code discard} sends
 * the device one request for all the freed blocks, behind which every fsync waits.
 */
final class SpaceReclaimer implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final long STEP_BYTES = 4 << 20;

    /** Each waiting file holds a descriptor. Beyond this count, a file is freed at once. */
    private static final int MAX_WAITING_FILE_COUNT = 256;

    /** Removes a file's directory entry durably. */
    interface UnlinkAction {
        void run() throws IOException;
    }

    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("disk-reclaim").daemon().factory());
    private final Semaphore descriptors = new Semaphore(MAX_WAITING_FILE_COUNT);

    /** Runs {@code action} for {@code path}, which may be absent, and then truncates the file in the background. */
    void unlinkFile(Path path, UnlinkAction action) throws IOException {
        if (path.toFile().length() <= STEP_BYTES || descriptors.availablePermits() == 0 || hasOtherLinks(path)) {
            action.run();
            return;
        }
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
        try {
            action.run();
        } catch (IOException failure) {
            channel.close();
            throw failure;
        }
        descriptors.acquireUninterruptibly();
        executor.execute(() -> truncateGradually(channel));
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Truncating such a file would destroy the content under its other names, as in a backup. */
    private static boolean hasOtherLinks(Path path) throws IOException {
        return Files.isSymbolicLink(path) || (int) Files.getAttribute(path, "unix:nlink") > 1;
    }

    /** Leaves the device idle for half of the time. */
    private void truncateGradually(FileChannel channel) {
        try (channel) {
            for (long sizeBytes = channel.size() - STEP_BYTES; sizeBytes > 0; sizeBytes -= STEP_BYTES) {
                long startNanos = System.nanoTime();
                channel.truncate(sizeBytes);
                LockSupport.parkNanos(System.nanoTime() - startNanos);
            }
        } catch (IOException failure) {
            LOGGER.warn("Truncating a deleted file failed: {}", failure.toString());
        } finally {
            descriptors.release();
        }
    }
}
