package dev.lockstep.transport.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The blocking modifications of one lane, on one thread. The file of the last append stays open. */
final class LaneWriter implements Closeable {
    private final DataDirectory directory;
    private @Nullable AppendFile current;

    LaneWriter(DataDirectory directory) {
        this.directory = directory;
    }

    void appendPieces(Path path, long offset, List<ByteBuffer> pieces) throws IOException {
        if (current == null || !current.getPath().equals(path) || current.getEndOffset() != offset) {
            close();
            current = new AppendFile(directory, path, offset);
        }
        try {
            current.appendPieces(pieces);
        } catch (IOException failure) {
            close();
            throw failure;
        }
    }

    void syncFile(Path path) throws IOException {
        if (current != null && current.getPath().equals(path)) {
            current.syncFile();
            return;
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.force(false);
        }
        directory.syncEntries();
    }

    void replaceFile(Path path, Path temporaryPath, byte[] data) throws IOException {
        closeFile(path);
        try (AppendFile temporary = new AppendFile(directory, temporaryPath, 0)) {
            temporary.appendPieces(List.of(ByteBuffer.wrap(data)));
            temporary.finishContent();
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
        directory.syncEntries();
    }

    void deleteFile(Path path, SpaceReclaimer reclaimer) throws IOException {
        closeFile(path);
        if (Files.exists(path)) {
            reclaimer.deleteFile(path);
            directory.syncEntries();
        }
    }

    @Override
    public void close() throws IOException {
        AppendFile opened = current;
        current = null;
        if (opened != null) {
            opened.close();
        }
    }

    private void closeFile(Path path) throws IOException {
        if (current != null && current.getPath().equals(path)) {
            close();
        }
    }
}
