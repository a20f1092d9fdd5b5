package dev.lockstep.server.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.server.Secrets;
import dev.lockstep.transport.runtime.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The files of a local cluster. Only {@code nodes/ID} belongs to a node, so that directory may be lost or replaced.
 *
 * <pre>
 * cluster.json      the nodes and their ports
 * password, secret  the administrator's password and the nodes' shared secret
 * nodes/ID/         a node's data directory
 * run/ID.properties, run/ID.pid, logs/ID.log
 * </pre>
 */
public record ClusterDirectory(Path path) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public ClusterDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public Path getDataDirectory(LocalNode node) {
        return path.resolve("nodes").resolve(node.id());
    }

    public Path getLogFile(LocalNode node) {
        return path.resolve("logs").resolve(node.id() + ".log");
    }

    public Path getPasswordFile() {
        return path.resolve(Secrets.PASSWORD_FILE);
    }

    public Path getSecretFile() {
        return path.resolve(Secrets.SECRET_FILE);
    }

    Path getConfigurationFile(LocalNode node) {
        return path.resolve("run").resolve(node.id() + ".properties");
    }

    Path getPidFile(LocalNode node) {
        return path.resolve("run").resolve(node.id() + ".pid");
    }

    boolean hasLayout() {
        return Files.exists(getLayoutFile());
    }

    /** Creates whatever is missing, and returns a channel whose lock excludes concurrent starts until it is closed. */
    FileChannel createAndLock() throws IOException {
        for (String name : List.of("nodes", "run", "logs")) {
            PrivateFiles.createDirectory(path.resolve(name));
        }
        PrivateFiles.restrictAccess(path);
        FileChannel channel =
                FileChannel.open(path.resolve("run/lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        Secrets.createSecrets(path);
        return channel;
    }

    ClusterLayout readLayout() throws IOException {
        if (!hasLayout()) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "data directory %s holds no cluster", path);
        }
        ClusterLayout layout = JSON.readValue(getLayoutFile().toFile(), ClusterLayout.class);
        if (layout.version() != ClusterLayout.VERSION) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "%s has the unknown version=%d", getLayoutFile(), layout.version());
        }
        return layout;
    }

    void writeLayout(ClusterLayout layout) throws IOException {
        Secrets.writePrivateFile(
                getLayoutFile(), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(layout));
    }

    private Path getLayoutFile() {
        return path.resolve("cluster.json");
    }
}
