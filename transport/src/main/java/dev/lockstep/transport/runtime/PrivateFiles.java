package dev.lockstep.transport.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restricts data directories to their owner. The launcher's umask does the same for the files that are created later. */
public final class PrivateFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(PrivateFiles.class);
    private static final String MODE_ATTRIBUTE = "unix:mode";
    private static final int OWNER_BITS = 0700;
    private static final int STICKY_BIT = 01000;

    private PrivateFiles() {}

    /** Creates directory if it is absent, and removes all access of other users to it and its files. */
    public static Path createDirectory(Path directory) throws IOException {
        if (restrictAccess(Files.createDirectories(directory))) {
            try (Stream<Path> entries = Files.list(directory)) {
                entries.filter(entry -> Files.isRegularFile(entry, LinkOption.NOFOLLOW_LINKS))
                        .forEach(PrivateFiles::restrictAccess);
            }
        }
        return directory;
    }

    /** Removes all access of other users. Returns false for another owner's path, and for a shared directory like /tmp. */
    public static boolean restrictAccess(Path path) {
        try {
            int mode = (int) Files.getAttribute(path, MODE_ATTRIBUTE);
            if ((mode & STICKY_BIT) == 0) {
                Files.setAttribute(path, MODE_ATTRIBUTE, mode & OWNER_BITS);
                return true;
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot make path={} private: {}", path, failure.toString());
        }
        return false;
    }
}
