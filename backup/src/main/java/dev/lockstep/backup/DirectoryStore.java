package dev.lockstep.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Objects as files that only their owner can read. */
record DirectoryStore(Path directory) implements ObjectStore {
    @Override
    public void writeObject(String name, byte[] bytes) throws IOException {
        Path temporaryFile =
                Files.write(Files.createTempFile(Files.createDirectories(directory), "partial-", ""), bytes);
        syncFile(temporaryFile);
        Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        syncFile(directory);
    }

    @Override
    public byte[] readObject(String name) throws IOException {
        return Files.readAllBytes(directory.resolve(name));
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(prefix))
                    .toList();
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
