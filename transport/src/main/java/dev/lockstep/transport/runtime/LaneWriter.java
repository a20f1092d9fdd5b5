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
    private final SpaceReclaimer reclaimer;
    private @Nullable AppendFile current;

    LaneWriter(DataDirectory directory, SpaceReclaimer reclaimer) {
        this.reclaimer = reclaimer;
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

    void replaceFile(Path path, Path temporaryPath, List<ByteBuffer> pieces) throws IOException {
        closeFile(path);
        try (AppendFile temporary = new AppendFile(directory, temporaryPath, 0)) {
            temporary.appendPieces(pieces);
            temporary.finishContent();
            reclaimer.unlinkFile(path, () -> {
                Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
                directory.syncEntries();
            });
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    void deleteFile(Path path) throws IOException {
        closeFile(path);
        reclaimer.unlinkFile(path, () -> {
            if (Files.deleteIfExists(path)) {
                directory.syncEntries();
            }
        });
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
