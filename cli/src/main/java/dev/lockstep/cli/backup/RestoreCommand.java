package dev.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.backup.Restore;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.cli.cluster.StatusPrinter;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.cli.options.TimestampConverter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.Secrets;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.transport.runtime.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep restore}. */
@Command(
        name = "restore",
        sortOptions = false,
        description = "Start a local cluster from an archive, or fill one whose nodes run with --await-restore.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "LOCATION",
            showDefaultValue = Visibility.NEVER,
            description = "A directory or s3://BUCKET/PREFIX.")
    private String location = "";

    @Option(
            names = "--timestamp",
            paramLabel = "TIMESTAMP",
            converter = TimestampConverter.class,
            showDefaultValue = Visibility.NEVER,
            description = "A number, or a time such as 2027-01-08T17:00:00Z. Default: the newest in the archive.")
    private @Nullable Long timestamp;

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The administrator's password. Default: a new one for a local cluster, and the archived one otherwise.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--accept-mismatch",
            description = "Start even if the views contradict the archived checksum. All cursors then expire.")
    private boolean acceptsMismatch;

    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    @Mixin
    private final LocalClusterOptions localOptions = new LocalClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = target.findLocalCluster();
        ArchiveLocation source = ArchiveLocation.parseLocation(location);
        checkArgument(
                !source.toString().equals(String.valueOf(localOptions.findArchiveLocation())),
                "a restored cluster begins a history of its own, so its archive needs another location than %s",
                source);
        RestorePoint point = RestorePoint.read(Archive.open(source, Threads.createStandalone()), timestamp);
        if (cluster == null) {
            restoreCluster(point, passwordFile);
            return 0;
        }

        cluster.prepareImport(target.getSecretFile(), passwordFile);
        localOptions.addNodeOption(LocalCluster.RESTORE_OPTION, "true");
        localOptions.adoptRestorePoint(point);
        localOptions.startCluster(cluster);
        cluster.completeRestore(
                () -> restoreCluster(point, cluster.getDirectory().getPasswordFile()));
        StatusPrinter.printConnectionHelp(cluster);
        return 0;
    }

    private Restore.Result restoreCluster(RestorePoint point, @Nullable Path newPasswordFile) throws IOException {
        UnaryOperator<Catalog> catalogEditor = Secrets.createPasswordChange(newPasswordFile);
        ClusterAccess access = target.createAccess();
        try (NodeEnvironment environment = access.startToolEnvironment()) {
            ClusterConnection connection = access.connect(environment);
            Restore restore =
                    timestamp == null ? Restore.continueRestore(connection, point) : new Restore(connection, point);
            Restore.Result result = restore.restoreCluster(acceptsMismatch, catalogEditor);
            System.out.printf(
                    "Restored timestamp %s. %s%n",
                    BackupCommand.formatTimestamp(result.timestamp()), describeCheck(result));
            return result;
        }
    }

    private static String describeCheck(Restore.Result result) {
        return switch (result.check()) {
            case null -> "An earlier command had already completed this restore.";
            case MATCHED ->
                "The views match the checksum that was sealed at timestamp %d.".formatted(result.sealedTimestamp());
            case CONTRADICTED ->
                "The views CONTRADICT the checksum that was sealed at timestamp %d."
                        .formatted(result.sealedTimestamp());
            case INCOMPARABLE ->
                "No checksum could be compared: none was sealed, or other views are suspended than in the original.";
        };
    }
}
