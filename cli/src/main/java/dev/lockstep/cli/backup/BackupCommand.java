package dev.lockstep.cli.backup;

import dev.lockstep.backup.BackupRepository;
import dev.lockstep.backup.BackupWriter;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.cli.options.JsonPrinter;
import dev.lockstep.cli.options.SizeConverter;
import dev.lockstep.server.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep backup}. */
@Command(name = "backup", description = "Copy what a running cluster has written since its last backup.")
public final class BackupCommand implements Callable<Integer> {
    static final String LOCATION_DESCRIPTION = "A directory, or s3://BUCKET[/PREFIX].";

    @Parameters(paramLabel = "LOCATION", description = LOCATION_DESCRIPTION, showDefaultValue = Visibility.NEVER)
    private String location = "";

    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    @Option(
            names = "--keep",
            paramLabel = "DURATION",
            description = "Then delete the backups that no restore within DURATION needs.")
    private @Nullable Duration retention;

    @Option(
            names = "--max-rate",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            showDefaultValue = Visibility.NEVER,
            description = "The most to copy in a second. Default: no limit.")
    private long maxBytesPerSecond = Long.MAX_VALUE;

    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupRepository repository = new BackupRepository(location);
        try (AdminClient admin = new AdminClient(target.createAccess())) {
            BackupWriter.Result result = new BackupWriter(admin, repository, maxBytesPerSecond).writeBackup();
            int deletedCount =
                    retention == null ? 0 : repository.deleteBefore(result.timestamp() - retention.toMillis());
            if (isJson) {
                JsonPrinter.printJson(Map.of(
                        "timestamp",
                        result.timestamp(),
                        "copied_bytes",
                        result.copiedBytes(),
                        "deleted_backups",
                        deletedCount));
            } else {
                System.out.printf(
                        "Backed up timestamp %s: copied %,d bytes, deleted %d older backups.%n",
                        formatTimestamp(result.timestamp()), result.copiedBytes(), deletedCount);
            }
        }
        return 0;
    }

    static String formatTimestamp(long timestamp) {
        return "%d (%s)".formatted(timestamp, Instant.ofEpochMilli(timestamp));
    }
}
