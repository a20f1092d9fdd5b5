package dev.lockstep.transport.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;

/** The blocking modifications of one lane, on one thread. The files of the last appends stay open. */
final class LaneWriter implements Closeable {
    private static final int MAX_OPEN_FILE_COUNT = 8;

    private final DataDirectory directory;
    private final SpaceReclaimer reclaimer;
    private final LinkedHashMap<Path, AppendFile> openFiles = new LinkedHashMap<>();

    LaneWriter(DataDirectory directory, SpaceReclaimer reclaimer) {
        this.reclaimer = reclaimer;
        this.directory = directory;
    }

    void appendPieces(Path path, long offset, List<ByteBuffer> pieces) throws IOException {
        AppendFile file = openFiles.get(path);
        if (file == null || file.getEndOffset() != offset) {
            closeFile(path);
            file = new AppendFile(directory, path, offset);
        }
        openFiles.putLast(path, file);
        if (openFiles.size() > MAX_OPEN_FILE_COUNT) {
            closeFile(openFiles.firstEntry().getKey());
        }
        try {
            file.appendPieces(pieces);
        } catch (IOException failure) {
            closeFile(path);
            throw failure;
        }
    }

    void syncFile(Path path) throws IOException {
        AppendFile file = openFiles.get(path);
        if (file != null) {
            file.syncFile();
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
        for (Path path : List.copyOf(openFiles.keySet())) {
            closeFile(path);
        }
    }

    private void closeFile(Path path) throws IOException {
        AppendFile file = openFiles.remove(path);
        if (file != null) {
            file.close();
        }
    }
}
