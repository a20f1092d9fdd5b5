package dev.lockstep.server;

import dev.lockstep.backup.ArchiveSettings;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.storage.cold.ColdStorageSettings;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's role and the settings that only that role has. */
public sealed interface RoleSettings {
    /** @param discardAfterTimestamp the end of the log at which newer state on other nodes may be discarded, or 0 */
    record Sequencer(
            SequencerConfiguration sequencer,
            CoordinatorConfiguration coordinator,
            long discardAfterTimestamp,
            @Nullable Standby initialStandby,
            boolean hasSynchronousArchive)
            implements RoleSettings {}

    record Log(@Nullable ArchiveSettings archive, @Nullable ColdStorageSettings coldStorage) implements RoleSettings {}

    record Worker(WorkerConfiguration worker) implements RoleSettings {}

    /** {@code initialPassword} is the administrator's, and is used if the cluster is new. {@code standbyPassword} applies while it is a standby. */
    record Gateway(
            int sqlPort,
            int httpPort,
            int clientPort,
            int threadCount,
            int maxConnectionCount,
            String initialPassword,
            @Nullable AdministratorPassword standbyPassword,
            List<String> allowedOrigins)
            implements RoleSettings {
        /** Omits the password. */
        @Override
        public String toString() {
            return "Gateway[sqlPort=%d, httpPort=%d, clientPort=%d]".formatted(sqlPort, httpPort, clientPort);
        }
    }
}
