package dev.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.Backup;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.transport.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep backup}. */
@Command(
        name = "backup",
        sortOptions = false,
        description = "Add a running cluster's state to an archive, or verify an archive.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "LOCATION",
            showDefaultValue = Visibility.NEVER,
            description = "A directory or s3://BUCKET/PREFIX.")
    private String location = "";

    @Option(
            names = "--verify",
            description = "Read the whole archive, and list what can be restored. It needs no cluster.")
    private boolean isVerification;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            showDefaultValue = Visibility.NEVER,
            description = "Afterward, delete what only a restore to before this interval needs.")
    private @Nullable Duration retention;

    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    static String formatTimestamp(long timestamp) {
        return "%d (%s)".formatted(timestamp, Instant.ofEpochMilli(timestamp));
    }

    @Override
    public Integer call() throws IOException {
        Archive archive = Archive.open(ArchiveLocation.parseLocation(location), Threads.createStandalone());
        if (isVerification) {
            checkArgument(retention == null, "--verify deletes nothing, so it takes no --retention");
            for (ArchiveVerifier.RestorableRange range : ArchiveVerifier.verifyArchive(archive)) {
                System.out.printf(
                        "Restorable: timestamps %s to %s%n",
                        formatTimestamp(range.firstTimestamp()), formatTimestamp(range.lastTimestamp()));
            }
            return 0;
        }
        ClusterAccess access = target.createAccess();
        try (NodeEnvironment environment = access.startToolEnvironment()) {
            long timestamp = new Backup(access.connect(environment), archive).writeBackup(retention);
            System.out.printf("Backed up through timestamp %s.%n", formatTimestamp(timestamp));
        }
        return 0;
    }
}
