package dev.lockstep.cli.node;

import dev.lockstep.backup.ArchiveSettings;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.server.RoleSettings;
import dev.lockstep.storage.archive.ArchiveLocation;
import java.time.Duration;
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
            names = "--await-restore",
            description = "Sequencer: a new cluster serves nothing until 'lockstep restore' has filled it.")
    private boolean awaitsRestore;

    RoleSettings.Log createLogSettings() {
        return new RoleSettings.Log(
                location == null
                        ? null
                        : new ArchiveSettings(ArchiveLocation.parseLocation(location), retention, baseInterval));
    }

    @Nullable
    Standby getInitialStandby() {
        return awaitsRestore ? Standby.RESTORING : null;
    }
}
