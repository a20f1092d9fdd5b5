package dev.lockstep.storage.archive;

import dev.lockstep.transport.runtime.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An archive in a directory, whose file system must have hard links, because a rename cannot be conditional. */
record DirectoryStore(Path root) implements ArchiveLocation, ArchiveStore {
    private static final String TEMPORARY_DIRECTORY = "lockstep-temporary";
    private static final Duration TEMPORARY_FILE_RETENTION = Duration.ofHours(1);

    /** Bounds the dirty data behind which the fsync of a log node on the same device can queue. */
    private static final int SYNC_BYTES = 1 << 20;

    @Override
    public ArchiveStore openStore() {
        return this;
    }

    @Override
    public String formatLocation() {
        return root.toString();
    }

    @Override
    public boolean createObject(String name, byte[] bytes) throws IOException {
        Path directory = createDirectory(root.resolve(name).resolveSibling(""));
        Path temporaryFile = createTemporaryFile();
        try {
            Files.createLink(root.resolve(name), writeDurably(temporaryFile, bytes));
            syncDirectory(directory);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    @Override
    public void replaceObject(String name, byte[] bytes) throws IOException {
        Path directory = createDirectory(root.resolve(name).resolveSibling(""));
        Path temporaryFile = createTemporaryFile();
        try {
            Files.move(writeDurably(temporaryFile, bytes), root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    @Override
    public Optional<byte[]> readObject(String name) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public List<String> listFileNames(String directory, String afterFileName, String beforeFileName)
            throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(directory))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(fileName -> fileName.compareTo(afterFileName) > 0 && fileName.compareTo(beforeFileName) < 0)
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        Files.deleteIfExists(root.resolve(name));
    }

    @Override
    public String toString() {
        return root.toString();
    }

    /** Also deletes the files of writers that were killed. */
    private Path createTemporaryFile() throws IOException {
        Path directory = createDirectory(root.resolve(TEMPORARY_DIRECTORY));
        Path created = Files.createTempFile(directory, null, null);
        long expiryMillis = created.toFile().lastModified() - TEMPORARY_FILE_RETENTION.toMillis();
        for (String fileName : listFileNames(TEMPORARY_DIRECTORY, "", "~")) {
            if (directory.resolve(fileName).toFile().lastModified() < expiryMillis) {
                Files.deleteIfExists(directory.resolve(fileName));
            }
        }
        return created;
    }

    private static Path writeDurably(Path file, byte[] bytes) throws IOException {
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
            for (int offset = 0; offset < bytes.length; offset += SYNC_BYTES) {
                output.write(bytes, offset, Math.min(SYNC_BYTES, bytes.length - offset));
            }
        }
        return file;
    }

    private static Path createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = createDirectory(directory.resolveSibling(""));
            PrivateFiles.createDirectory(directory);
            syncDirectory(parent);
        }
        return directory;
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory)) {
            entries.force(true);
        }
    }
}
