package dev.lockstep.cli.backup;

import dev.lockstep.backup.Switchover;
import dev.lockstep.cli.options.ClusterTarget;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.transport.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lockstep cluster demote}. */
@Command(
        name = "demote",
        description =
                "Make the primary a standby, and close its archive, so that another can be promoted without loss.")
public final class DemoteCommand implements Callable<Integer> {
    @Mixin
    private final ClusterTarget target = new ClusterTarget();

    @Override
    public Integer call() throws IOException {
        ClusterAccess access = target.createAccess();
        try (NodeEnvironment environment = access.startToolEnvironment()) {
            long timestamp = Switchover.open(access.connect(environment)).demotePrimary();
            System.out.printf(
                    "This cluster is a standby. The archive has all its transactions, through timestamp %s.%n",
                    BackupCommand.formatTimestamp(timestamp));
        }
        return 0;
    }
}
