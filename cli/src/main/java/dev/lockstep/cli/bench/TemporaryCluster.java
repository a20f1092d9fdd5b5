package dev.lockstep.cli.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local cluster that is stopped and deleted when it is closed or the process exits. */
public final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final LocalCluster cluster;
    private boolean isClosed;

    private TemporaryCluster(Path directory) {
        this.directory = directory;
        this.cluster = new LocalCluster(directory);
    }

    public static TemporaryCluster start(LocalClusterOptions options) throws IOException, InterruptedException {
        TemporaryCluster temporary = new TemporaryCluster(Files.createTempDirectory("lockstep-"));
        Runtime.getRuntime().addShutdownHook(new Thread(temporary::close));
        options.startCluster(temporary.cluster);
        return temporary;
    }

    public Path getDirectory() {
        return directory;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Waits for a {@link #close} that is under way. */
    public synchronized boolean isClosed() {
        return isClosed;
    }

    /** Stops the nodes and deletes their data. The logs stay if any of them reports an error. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            cluster.stop();
            boolean hasErrors = hasLoggedErrors();
            MoreFiles.deleteRecursively(
                    hasErrors ? directory.resolve("nodes") : directory, RecursiveDeleteOption.ALLOW_INSECURE);
            if (hasErrors) {
                System.err.println("lockstep: a node has logged an error; see " + directory.resolve("logs"));
            }
        } catch (IOException | InterruptedException failure) {
            System.err.println("lockstep: could not remove the cluster in " + directory + ": " + failure);
        }
    }

    private boolean hasLoggedErrors() throws IOException {
        for (var node : cluster.getNodes()) {
            Path logFile = cluster.getDirectory().getLogFile(node);
            String log = Files.exists(logFile) ? Files.readString(logFile) : "";
            if (log.contains("ERROR") || log.contains("lockstep: ") || log.contains("OutOfMemoryError")) {
                return true;
            }
        }
        return false;
    }
}
