package dev.lockstep.server.local;

import dev.lockstep.transport.runtime.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * The ports of one user's local clusters, which are in use even while no node listens on them. A port is reserved by a
 * symbolic link to its cluster's directory, for as long as that exists. An open instance excludes other processes.
 */
final class PortReservations implements AutoCloseable {
    /** Independent of {@code TMPDIR}, since all clusters of the user must share it. */
    private static final Path USER_DIRECTORY = Path.of("/tmp", "lockstep-ports-" + System.getProperty("user.name"));

    private final Path directory;
    private final FileChannel lockChannel;

    PortReservations(Path directory) throws IOException {
        this.directory = directory;
        PrivateFiles.createDirectory(directory);
        lockChannel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lockChannel.lock();
        try (Stream<Path> links = Files.list(directory)) {
            for (Path link : links.filter(Files::notExists).toList()) {
                Files.delete(link);
            }
        }
    }

    /** Opens the user's reservations, or those in {@code fallbackDirectory} if another user has taken that path. */
    static PortReservations openForUser(Path fallbackDirectory) throws IOException {
        return new PortReservations(tryCreateOwnDirectory(USER_DIRECTORY) ? USER_DIRECTORY : fallbackDirectory);
    }

    /** Returns whether path is, or has become, a directory of this process's user. */
    static boolean tryCreateOwnDirectory(Path path) {
        try {
            return Files.getOwner(Files.createDirectories(path), LinkOption.NOFOLLOW_LINKS)
                    .equals(Files.getOwner(Path.of("/proc/self")));
        } catch (IOException _) {
            return false;
        }
    }

    boolean isReserved(int port) {
        return Files.isSymbolicLink(getLink(port));
    }

    void reservePorts(ClusterLayout layout, Path clusterDirectory) throws IOException {
        for (LocalNode node : layout.nodes()) {
            for (int port : node.listPorts()) {
                if (!isReserved(port)) {
                    Files.createSymbolicLink(getLink(port), clusterDirectory);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private Path getLink(int port) {
        return directory.resolve(Integer.toString(port));
    }
}
