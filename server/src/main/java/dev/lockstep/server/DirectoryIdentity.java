package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.lockstep.sequencer.DirectoryOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that tells a sequencer's data directory from its copies. It holds the machine's id, the directory's path, and the inode
 * number and creation time of an empty file, which a restore to the same path replaces.
 */
record DirectoryIdentity(Path directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryIdentity.class);
    private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");
    private static final String IDENTITY_NAME = "directory.identity";
    private static final String INODE_NAME = "directory.inode";

    DirectoryOrigin readOrigin() throws IOException {
        Path file = directory.resolve(IDENTITY_NAME);
        if (Files.notExists(file)) {
            return DirectoryOrigin.UNKNOWN;
        }
        return Arrays.equals(Files.readAllBytes(file), computeIdentity())
                ? DirectoryOrigin.ORIGINAL
                : DirectoryOrigin.COPIED;
    }

    /** Makes the directory an original. After a failure, the next start finds the same origin as this one. */
    void saveIdentity() {
        Path temporaryFile = directory.resolve(IDENTITY_NAME + ".temporary");
        try {
            Files.write(temporaryFile, computeIdentity(), CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(temporaryFile, directory.resolve(IDENTITY_NAME), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException failure) {
            LOGGER.warn("Cannot save the identity of dataDirectory={}: {}", directory, failure.toString());
        }
    }

    private byte[] computeIdentity() throws IOException {
        Path inodeFile = directory.resolve(INODE_NAME);
        if (Files.notExists(inodeFile)) {
            Files.createFile(inodeFile);
        }
        return "machine_id=%s path=%s inode=%s creation_time=%s\n"
                .formatted(
                        Files.isReadable(MACHINE_ID_FILE)
                                ? Files.readString(MACHINE_ID_FILE).strip()
                                : "",
                        directory.toRealPath(),
                        Files.getAttribute(inodeFile, "unix:ino"),
                        Files.getAttribute(inodeFile, "creationTime"))
                .getBytes(UTF_8);
    }
}
