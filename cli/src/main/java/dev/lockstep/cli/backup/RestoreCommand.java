package dev.lockstep.cli.backup;

import com.google.common.primitives.Longs;
import dev.lockstep.backup.BackupRepository;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.cli.cluster.StatusPrinter;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep restore}. */
@Command(name = "restore", description = "Restore a backup into a new local cluster, or into one that awaits it.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "LOCATION",
            description = BackupCommand.LOCATION_DESCRIPTION,
            showDefaultValue = Visibility.NEVER)
    private String location = "";

    @Option(
            names = "--timestamp",
            paramLabel = "TIMESTAMP",
            converter = TimestampConverter.class,
            description = "Milliseconds, or a time such as 2027-01-08T17:00:00+01:00. Default: the newest backup.")
    private @Nullable Long timestamp;

    @Option(names = "--list", description = "Only print the backups.")
    private boolean isListing;

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "The administrator's password from now on. Default: 'password' in --certificates.")
    private @Nullable Path passwordFile;

    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    @Mixin
    private final LocalClusterOptions localOptions = new LocalClusterOptions();

    static final class TimestampConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            Long millis = Longs.tryParse(text);
            return millis != null
                    ? millis
                    : OffsetDateTime.parse(text).toInstant().toEpochMilli();
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupRepository repository = new BackupRepository(location);
        if (isListing) {
            repository.listTimestamps().forEach(listed -> System.out.println(BackupCommand.formatTimestamp(listed)));
            return 0;
        }
        LocalCluster cluster = target.findLocalCluster();
        RestorePoint point = new RestorePoint(repository, timestamp);
        if (cluster == null) {
            restoreCluster(point);
        } else {
            LocalCluster.Startup startup = localOptions.launchNodes(cluster, Map.of("await-restore", "true"));
            restoreCluster(point);
            startup.waitUntilServing();
            StatusPrinter.printConnectionHelp(cluster);
        }
        return 0;
    }

    private void restoreCluster(RestorePoint point) throws IOException, InterruptedException {
        String password = target.readPassword(passwordFile);
        try (AdminClient admin = new AdminClient(target.createAccess())) {
            point.restoreCluster(admin);
            System.out.printf("Restored timestamp %s.%n", BackupCommand.formatTimestamp(point.getTimestamp()));
            admin.resetAdministrator(password);
        }
    }
}
