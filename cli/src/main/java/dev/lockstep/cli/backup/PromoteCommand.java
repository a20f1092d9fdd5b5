package dev.lockstep.cli.backup;

import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.backup.Switchover;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.cli.options.TimestampConverter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.transport.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep cluster promote}. */
@Command(
        name = "promote",
        sortOptions = false,
        description = "Make a standby the primary, and fence the old one in the archive.")
public final class PromoteCommand implements Callable<Integer> {
    @Option(
            names = "--discard-after",
            paramLabel = "TIMESTAMP",
            converter = TimestampConverter.class,
            showDefaultValue = Visibility.NEVER,
            description =
                    "Promote although the primary was not demoted. Its unarchived transactions after TIMESTAMP are lost.")
    private @Nullable Long discardAfterTimestamp;

    @Option(
            names = "--without-archive",
            description = "With --discard-after, if the archive is lost too. The old primary is not fenced.")
    private boolean skipsArchive;

    @Option(
            names = "--accept-mismatch",
            description = "Promote even if the views contradict the primary's checksum. All cursors then expire.")
    private boolean acceptsMismatch;

    @Option(
            names = "--without-snapshots",
            description = "Give up the primary's named snapshots that the standby cannot import.")
    private boolean skipsSnapshots;

    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = target.findLocalCluster();
        UnaryOperator<Catalog> catalogEditor =
                cluster == null ? UnaryOperator.identity() : cluster.readStandbyPassword()::applyTo;
        ClusterAccess access = target.createAccess();
        try (NodeEnvironment environment = access.startToolEnvironment()) {
            ClusterConnection connection = access.connect(environment);
            long timestamp = skipsArchive
                    ? Switchover.promoteWithoutArchive(connection, discardAfterTimestamp, catalogEditor)
                    : openSwitchover(connection).promoteStandby(discardAfterTimestamp, acceptsMismatch, catalogEditor);
            boolean needsArchive = skipsArchive
                    && cluster != null
                    && Boolean.parseBoolean(cluster.readNodeOptions().get("archive-synchronous"));
            if (cluster != null && !needsArchive) {
                cluster.waitUntilServing();
            }
            System.out.printf(
                    "This cluster is the primary. It has all transactions through timestamp %s.%n",
                    BackupCommand.formatTimestamp(timestamp));
            if (needsArchive) {
                System.out.println(
                        "It is synchronous, so it serves only once it has an archive. Stop it, and start it with"
                                + " '--node-option standby-of= --node-option archive=LOCATION'. Then see archive.error in its status.");
            }
        }
        return 0;
    }

    private Switchover openSwitchover(ClusterConnection connection) {
        Switchover switchover = Switchover.open(connection);
        return skipsSnapshots ? switchover.withoutSnapshots() : switchover;
    }
}
