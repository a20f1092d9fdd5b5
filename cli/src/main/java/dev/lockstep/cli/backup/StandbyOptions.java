package dev.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.storage.archive.ArchiveLocation;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options with which {@code cluster start} creates a standby. */
public final class StandbyOptions {
    private static final String NODE_OPTION = "standby-of";

    @Option(
            names = "--standby-of",
            paramLabel = "LOCATION",
            showDefaultValue = Visibility.NEVER,
            description = "Follow this archive, and serve reads and feeds until 'cluster promote'.")
    private @Nullable String location;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            showDefaultValue = Visibility.NEVER,
            description = "For a new standby: the primary's secret, which decrypts the connectors' passwords.")
    private @Nullable Path secretFile;

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            showDefaultValue = Visibility.NEVER,
            description = "For a new standby: the administrator's password. Default: a new one.")
    private @Nullable Path passwordFile;

    /** Checks the archive and prepares the directory of a new standby. */
    public void prepareCluster(LocalCluster cluster, LocalClusterOptions options)
            throws IOException, InterruptedException {
        if (location == null) {
            checkArgument(
                    secretFile == null && passwordFile == null, "--secret-file and --password-file need --standby-of");
            return;
        }
        ArchiveLocation source = ArchiveLocation.parseLocation(location);
        if (!source.formatLocation().equals(cluster.readNodeOptions().get(NODE_OPTION))) {
            options.adoptRestorePoint(RestorePoint.read(Archive.open(source, Threads.createStandalone()), null));
            if (passwordFile != null) {
                LocalCluster.findReplacedPasswordNonce(passwordFile)
                        .ifPresent(
                                nonce -> options.addNodeOption(LocalCluster.PASSWORD_NONCE_OPTION, nonce.toString()));
            }
            cluster.prepareImport(secretFile, passwordFile);
            options.addNodeOption(NODE_OPTION, source.formatLocation());
        }
    }
}
