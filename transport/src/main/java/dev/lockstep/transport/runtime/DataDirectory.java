package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Disk.FileStatus;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Blocking, thread-safe access to a locked directory, with direct I/O where its file system supports it.
 *
 * <p>Through the page cache, an fsync submits all dirty data at once, and every other fsync on the device queues behind
 * it. Direct transfers of {@link #TRANSFER_BYTES} bound that queue, and need no new memory (journal/disk-access.md).
 */
final class DataDirectory implements Closeable {
    /** The alignment of the offset, the length and the memory of each transfer. */
    static final int BLOCK_BYTES = 4 << 10;

    static final int TRANSFER_BYTES = 256 << 10;

    private static final String LOCK_FILE = "node.lock";
    private static final String TEMPORARY_SUFFIX = ".temporary";
    private static final OpenOption DIRECT_OPTION = loadDirectOption();
    private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFERS = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(TRANSFER_BYTES + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES));

    private final Path path;
    private final FileChannel lockChannel;
    private final boolean isDirect;

    DataDirectory(Path path) throws IOException {
        this.path = PrivateFiles.createDirectory(path).toAbsolutePath();
        this.lockChannel = lockDirectory(this.path);
        this.isDirect = probeDirectAccess(getTemporaryPath(LOCK_FILE));
        syncDirectory(requireNonNull(this.path.getParent()));
    }

    /** Returns the calling thread's aligned buffer of {@link #TRANSFER_BYTES}, cleared. */
    static ByteBuffer getTransferBuffer() {
        return TRANSFER_BUFFERS.get().clear();
    }

    static int alignUp(int sizeBytes) {
        return Math.ceilDiv(sizeBytes, BLOCK_BYTES) * BLOCK_BYTES;
    }

    Path getPath(String name) {
        checkArgument(name.indexOf('/') < 0, "name=%s must not contain a directory", name);
        return path.resolve(name);
    }

    Path getTemporaryPath(String name) {
        return getPath(name + TEMPORARY_SUFFIX);
    }

    /** Opens {@code file} for aligned transfers. */
    FileChannel openChannel(Path file, OpenOption... options) throws IOException {
        Set<OpenOption> allOptions = new HashSet<>(Arrays.asList(options));
        if (isDirect) {
            allOptions.add(DIRECT_OPTION);
        }
        return FileChannel.open(file, allOptions);
    }

    byte[] readBytes(Path file, long offset, int length) throws IOException {
        try (FileChannel input = openChannel(file, StandardOpenOption.READ)) {
            byte[] data = new byte[Math.clamp(input.size() - offset, 0, length)];
            for (int position = 0; position < data.length; ) {
                int skippedBytes = (int) ((offset + position) % BLOCK_BYTES);
                int expectedBytes = Math.min(TRANSFER_BYTES - skippedBytes, data.length - position);
                ByteBuffer buffer = getTransferBuffer().limit(alignUp(skippedBytes + expectedBytes));
                int count =
                        Math.min(expectedBytes, input.read(buffer, offset + position - skippedBytes) - skippedBytes);
                if (count <= 0) {
                    return Arrays.copyOf(data, position);
                }
                buffer.get(skippedBytes, data, position, count);
                position += count;
            }
            return data;
        }
    }

    List<FileStatus> listFiles(String prefix) throws IOException {
        try (Stream<Path> paths = Files.list(path)) {
            return paths.map(Path::toFile)
                    .filter(file -> file.getName().startsWith(prefix) && isDataFile(file))
                    .sorted()
                    .map(file -> new FileStatus(file.getName(), file.length()))
                    .toList();
        }
    }

    /** Makes the creations, renames and deletions so far durable. */
    void syncEntries() throws IOException {
        syncDirectory(path);
    }

    long measureFreeBytes() {
        return path.toFile().getUsableSpace();
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory, StandardOpenOption.READ)) {
            entries.force(true);
        }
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

    /** The module jdk.unsupported exports this option, but javac warns about each mention, and cannot be told not to. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("the runtime lacks module=jdk.unsupported", failure);
        }
    }

    /** Reads from an empty file, which checks the alignment and needs no free block. */
    private static boolean probeDirectAccess(Path file) {
        try (FileChannel probe = FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE,
                DIRECT_OPTION)) {
            probe.read(getTransferBuffer().limit(BLOCK_BYTES), 0);
            return true;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    private static boolean isDataFile(File file) {
        return file.isFile()
                && !file.getName().equals(LOCK_FILE)
                && !file.getName().endsWith(TEMPORARY_SUFFIX);
    }
}
