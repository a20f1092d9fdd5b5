package dev.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.backup.ArchiveSettings;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.server.RoleSettings;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.storage.cold.ColdStorageSettings;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of {@code lockstep node} for writing and reading archives. */
final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "LOCATION",
            description = "Log: archive continuously to a directory or s3://BUCKET/PREFIX.")
    private @Nullable String location;

    @Option(
            names = "--archive-retention",
            paramLabel = "DURATION",
            showDefaultValue = Visibility.NEVER,
            description = "Log: how far back the archive can be restored. Default: 7d.")
    private Duration retention = Duration.ofDays(7);

    @Option(
            names = "--archive-base-interval",
            paramLabel = "DURATION",
            showDefaultValue = Visibility.NEVER,
            description = "Log: the time between archived checkpoints, which a restore replays at most. Default: 5m.")
    private Duration baseInterval = Duration.ofMinutes(5);

    @Option(
            names = "--abandon-archive",
            paramLabel = "TOKEN",
            description =
                    "Log: give up the earlier archive that the status names by this token, and continue in the present location.")
    private @Nullable String abandonedToken;

    /**
     * Off by default, because the location then has the only copy of old rows, and statements that scan them depend on it. Turn it on if the
     * history outgrows the log nodes' disks; see journal/cold-storage.md.
     */
    @Option(
            names = "--cold-storage",
            paramLabel = "LOCATION",
            description = "Log: move old runs and feed history to a durable directory or s3://BUCKET/PREFIX.")
    private @Nullable String coldLocation;

    @Option(
            names = "--cold-storage-age",
            paramLabel = "DURATION",
            showDefaultValue = Visibility.NEVER,
            description = "Log: how long data stays on the log nodes before that. Default: 15m.")
    private Duration coldAge = Duration.ofMinutes(15);

    @Option(
            names = "--cold-storage-deletion-delay",
            paramLabel = "DURATION",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Log: how long an unused object stays, so that a snapshot of the disks can still start. Default: 1d.")
    private Duration coldDeletionDelay = Duration.ofDays(1);

    @Option(
            names = "--await-restore",
            description = "Sequencer: a new cluster serves nothing until 'lockstep restore' has filled it.")
    private boolean awaitsRestore;

    @Option(
            names = "--standby-of",
            paramLabel = "LOCATION",
            description =
                    "Sequencer and log: a new cluster follows this archive, and continues it after its promotion.")
    private @Nullable String primaryLocation;

    @Option(
            names = "--standby-password",
            description =
                    "Gateway: while the cluster is a standby, the administrator has the password of --password-file.")
    private boolean usesPasswordAsStandby;

    /** A local cluster sets it. */
    @Option(names = "--" + LocalCluster.PASSWORD_NONCE_OPTION, hidden = true)
    private @Nullable Long replacedPasswordNonce;

    @Option(
            names = "--archive-synchronous",
            description =
                    "Sequencer: acknowledge and publish only what is archived, so that a promotion loses nothing.")
    private boolean isSynchronous;

    /**
     * The mode is off by default, because it adds over 100 ms to each commit and stops the cluster while the archive is unreachable.
     * Turn it on if the loss of a region must lose no acknowledged transaction; see journal/standby.md.
     */
    boolean isSynchronous() {
        checkArgument(
                !isSynchronous || location != null || primaryLocation != null,
                "archive-synchronous needs archive or standby-of");
        return isSynchronous;
    }

    @Nullable
    AdministratorPassword createStandbyPassword(String password) {
        return usesPasswordAsStandby ? new AdministratorPassword(password, replacedPasswordNonce) : null;
    }

    RoleSettings.Log createLogSettings() {
        checkArgument(
                abandonedToken == null || abandonedToken.matches("\\p{XDigit}{1,16}"),
                "abandon-archive=%s is not a hexadecimal token",
                abandonedToken);
        List<ArchiveLocation> locations = Stream.of(location, primaryLocation)
                .filter(Objects::nonNull)
                .map(ArchiveLocation::parseLocation)
                .distinct()
                .toList();
        checkArgument(
                locations.size() < 2,
                "archive and standby-of name different locations, %s; a cluster has one archive",
                locations);

        return new RoleSettings.Log(
                locations.isEmpty()
                        ? null
                        : new ArchiveSettings(
                                locations.getFirst(),
                                retention,
                                baseInterval,
                                abandonedToken == null ? null : HexFormat.fromHexDigitsToLong(abandonedToken)),
                coldLocation == null
                        ? null
                        : new ColdStorageSettings(
                                ArchiveLocation.parseLocation(coldLocation), coldAge, coldDeletionDelay));
    }

    @Nullable
    Standby getInitialStandby() {
        if (primaryLocation != null) {
            checkArgument(!awaitsRestore, "a standby fills itself, so standby-of excludes a restore");
            return Standby.FOLLOWING;
        }
        return awaitsRestore ? Standby.RESTORING : null;
    }
}
