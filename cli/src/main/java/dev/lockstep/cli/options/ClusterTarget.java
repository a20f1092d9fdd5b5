package dev.lockstep.cli.options;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A local cluster by its directory, or any cluster by its sequencers. */
public final class ClusterTarget {
    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "A local cluster's directory.")
    private @Nullable Path dataDirectory;

    @Mixin
    private final AccessOptions access = new AccessOptions();

    public @Nullable LocalCluster findLocalCluster() {
        if (access.hasSequencers() == (dataDirectory != null)) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "give either --data-directory or --join");
        }
        return dataDirectory == null ? null : new LocalCluster(dataDirectory);
    }

    public ClusterAccess createAccess() throws IOException {
        LocalCluster cluster = findLocalCluster();
        return cluster != null ? cluster.getAccess() : access.createAccess();
    }

    public @Nullable Path getSecretFile() {
        return access.getSecretFile();
    }
}
