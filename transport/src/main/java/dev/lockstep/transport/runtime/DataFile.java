package dev.lockstep.transport.runtime;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Blocking access to one file, whose channel stays open between operations. One thread at a time uses it. */
final class DataFile implements Closeable {
    static final String TEMPORARY_SUFFIX = ".temporary";

    /** The JDK copies each transfer through a native buffer of its size, which it keeps for the life of the thread. */
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    private final Path path;
    private @Nullable FileChannel channel;
    private boolean isEntryDurable;

    DataFile(Path path) {
        this.path = path;
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory, StandardOpenOption.READ)) {
            entries.force(true);
        }
    }

    void writeBytes(long offset, byte[] data) throws IOException {
        FileChannel output = openChannel(StandardOpenOption.CREATE);
        for (int position = 0; position < data.length; ) {
            position += output.write(wrapTransfer(data, position), offset + position);
        }
    }

    byte[] readBytes(long offset, int length) throws IOException {
        FileChannel input = openChannel();
        byte[] data = new byte[Math.clamp(input.size() - offset, 0, length)];
        for (int position = 0; position < data.length; ) {
            int count = input.read(wrapTransfer(data, position), offset + position);
            if (count < 0) {
                return Arrays.copyOf(data, position);
            }
            position += count;
        }
        return data;
    }

    void syncFile() throws IOException {
        openChannel().force(false);
        if (!isEntryDurable) {
            syncEntry();
            isEntryDurable = true;
        }
    }

    void truncateFile(long sizeBytes) throws IOException {
        openChannel().truncate(sizeBytes);
    }

    void replaceFile(byte[] data) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
        try (DataFile temporary = new DataFile(temporaryPath)) {
            Files.deleteIfExists(temporaryPath);
            temporary.writeBytes(0, data);
            temporary.openChannel().force(false);
            close();
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
        syncEntry();
        isEntryDurable = true;
    }

    void deleteFile() throws IOException {
        close();
        if (Files.deleteIfExists(path)) {
            syncEntry();
        }
    }

    @Override
    public void close() throws IOException {
        FileChannel opened = channel;
        channel = null;
        isEntryDurable = false;
        if (opened != null) {
            opened.close();
        }
    }

    private void syncEntry() throws IOException {
        syncDirectory(requireNonNull(path.getParent()));
    }

    private FileChannel openChannel(StandardOpenOption... extraOptions) throws IOException {
        if (channel == null) {
            Set<StandardOpenOption> options = EnumSet.of(StandardOpenOption.READ, StandardOpenOption.WRITE);
            Collections.addAll(options, extraOptions);
            channel = FileChannel.open(path, options);
        }
        return channel;
    }

    private static ByteBuffer wrapTransfer(byte[] data, int position) {
        return ByteBuffer.wrap(data, position, Math.min(MAX_TRANSFER_BYTES, data.length - position));
    }
}
