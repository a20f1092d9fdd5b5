package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.lockstep.sequencer.DirectoryOrigin;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that tells a sequencer's data directory from its copies. It holds the machine's id, the directory's path, and its own
 * inode number and creation time. Each start replaces it, so an earlier version does not match even if it is restored in place. It also
 * empties that version, which a backup by hard links would otherwise keep with its inode.
 */
record DirectoryIdentity(Path directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryIdentity.class);
    private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");
    private static final String IDENTITY_NAME = "directory.identity";

    DirectoryOrigin readOrigin() throws IOException {
        Path file = directory.resolve(IDENTITY_NAME);
        if (Files.notExists(file)) {
            return DirectoryOrigin.UNKNOWN;
        }
        byte[] stored;
        try (InputStream input = Files.newInputStream(file)) {
            stored = readUnlessDamaged(input);
        }
        return Arrays.equals(stored, computeIdentity(file)) ? DirectoryOrigin.ORIGINAL : DirectoryOrigin.COPIED;
    }

    /** Makes the directory an original. After a failure, the next start finds the same origin as this one. */
    void saveIdentity() {
        Path temporaryFile = directory.resolve(IDENTITY_NAME + ".temporary");
        try {
            Files.deleteIfExists(temporaryFile);
            FileTime modificationTime = Files.getLastModifiedTime(Files.createFile(temporaryFile));
            Files.write(temporaryFile, computeIdentity(temporaryFile));
            // On a file system without creation times, Java reports the modification time instead.
            Files.setLastModifiedTime(temporaryFile, modificationTime);
            try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
                channel.force(true);
            }
            Path file = directory.resolve(IDENTITY_NAME);
            // The file of a copy may be a hard link to that of the original, which must stay valid.
            try (FileChannel previous =
                    readOrigin() == DirectoryOrigin.ORIGINAL ? FileChannel.open(file, WRITE) : null) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                if (previous != null) {
                    // After a crash, the directory must not name the emptied file.
                    try (FileChannel entries = FileChannel.open(directory)) {
                        entries.force(true);
                    }
                    previous.truncate(0).force(true);
                }
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot save the identity of dataDirectory={}: {}", directory, failure.toString());
        }
    }

    private byte[] readUnlessDamaged(InputStream input) {
        try {
            return input.readAllBytes();
        } catch (IOException failure) {
            LOGGER.warn("Cannot read the identity of dataDirectory={}: {}", directory, failure.toString());
            return new byte[0];
        }
    }

    private byte[] computeIdentity(Path file) throws IOException {
        return "machine_id=%s path=%s inode=%s creation_time=%s\n"
                .formatted(
                        Files.isReadable(MACHINE_ID_FILE)
                                ? Files.readString(MACHINE_ID_FILE).strip()
                                : "",
                        directory.toRealPath(),
                        Files.getAttribute(file, "unix:ino"),
                        Files.getAttribute(file, "creationTime"))
                .getBytes(UTF_8);
    }
}
