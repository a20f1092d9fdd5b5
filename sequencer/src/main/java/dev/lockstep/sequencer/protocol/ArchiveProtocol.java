package dev.lockstep.sequencer.protocol;

import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.CatalogUpdate;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.Lease;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests with which the log is copied to and from an archive. Only the leader answers, and each is idempotent. */
public final class ArchiveProtocol {
    /** The owner of the continuous archive's leases, which outlast a change of the log node that writes it. */
    public static final String CONTINUOUS_OWNER = "continuous";

    /** Starts the names of all leases that the leader ends when their owner is silent or space is short. */
    public static final String LEASE_PREFIX = "archive/";

    /**
     * The purpose of the lease during which the named snapshots stay unchanged, so that a base can catch up with them. It serves only
     * the progress of {@link #DEMOTE}, which compares the snapshots itself.
     */
    public static final String DEMOTION_PURPOSE = "demotion";

    /**
     * Renews the leases of {@code owner}.
     *
     * @param status non-null if the sender offers to write or follow the continuous archive
     */
    public record Report(
            String owner, long processId, @Nullable ArchiveStatus status) {}

    /**
     * @param id exceeds that of each earlier state
     * @param isElected whether the sender is the one process that should write or follow the continuous archive
     */
    public record ClusterState(
            long id,
            boolean isElected,
            LogView logView,
            ClusterHistory history,
            long truncatedTimestamp,
            long latestTimestamp,
            long uptimeMillis,
            long namedSnapshotHash,
            @Nullable ArchiveBinding archive,
            long bindingToken) {}

    /** Asks for the records after a timestamp, which the sender will write to {@code target}, if that is not null. */
    public record ExportRequest(
            long afterTimestamp, @Nullable ArchiveBinding target) {}

    /** Asks for the chunks from {@code firstIndex} of the snapshot with {@code snapshotId}. Index 0 takes a new snapshot. */
    public record SnapshotRequest(String owner, long snapshotId, int firstIndex) {}

    /** @param lease retains all that a restore needs besides the input after {@code truncatedTimestamp} */
    public record SnapshotHeader(
            long id,
            long timestamp,
            long truncatedTimestamp,
            long uptimeMillis,
            Lease lease,
            int chunkCount,
            long namedSnapshotHash) {}

    /** Consecutive chunks of a snapshot. */
    public record SnapshotPage(SnapshotHeader header, List<byte[]> chunks) {}

    /** Makes a standby whose log ends at {@code latestTimestamp} a primary, whose first timestamp has {@code change}. */
    public record Promotion(
            long incarnationId,
            long latestTimestamp,
            @Nullable CatalogChange change) {}

    public static final RpcType<Report, ClusterState> REPORT =
            RpcType.of(700, Lane.LIVE, Report.class, ClusterState.class);
    public static final RpcType<Command.RetainInput, Boolean> RETAIN_INPUT =
            RpcType.of(701, Lane.LIVE, Command.RetainInput.class, Boolean.class);

    /** Returns the first records after a timestamp, or fails with {@code TIMESTAMP_COMPACTED}. */
    public static final RpcType<ExportRequest, LogExcerpt> EXPORT_RECORDS =
            RpcType.of(702, Lane.BULK, ExportRequest.class, LogExcerpt.class);

    public static final RpcType<SnapshotRequest, SnapshotPage> EXPORT_SNAPSHOT =
            RpcType.of(703, Lane.BULK, SnapshotRequest.class, SnapshotPage.class);
    public static final RpcType<Empty, CatalogUpdate> EXPORT_CATALOG =
            RpcType.of(704, Lane.BULK, Empty.class, CatalogUpdate.class);
    public static final RpcType<Command.ImportSnapshot, Boolean> IMPORT_SNAPSHOT =
            RpcType.of(705, Lane.BULK, Command.ImportSnapshot.class, Boolean.class);
    public static final RpcType<Command.ImportRecords, Boolean> IMPORT_RECORDS =
            RpcType.of(706, Lane.BULK, Command.ImportRecords.class, Boolean.class);
    public static final RpcType<Promotion, Boolean> PROMOTE =
            RpcType.of(707, Lane.LIVE, Promotion.class, Boolean.class);
    public static final RpcType<Command.ReserveUptime, Boolean> RESERVE_UPTIME =
            RpcType.of(708, Lane.LIVE, Command.ReserveUptime.class, Boolean.class);
    public static final RpcType<Command.ImportPoolState, Boolean> IMPORT_POOL_STATE =
            RpcType.of(709, Lane.LIVE, Command.ImportPoolState.class, Boolean.class);
    public static final RpcType<Command.BeginStandby, Boolean> DEMOTE =
            RpcType.of(710, Lane.LIVE, Command.BeginStandby.class, Boolean.class);
    public static final RpcType<Command.BindArchive, Boolean> BIND_ARCHIVE =
            RpcType.of(711, Lane.LIVE, Command.BindArchive.class, Boolean.class);
    public static final RpcType<Command.RegisterColdClaim, Boolean> REGISTER_COLD_CLAIM =
            RpcType.of(712, Lane.LIVE, Command.RegisterColdClaim.class, Boolean.class);
    public static final RpcType<Command.ImportLeases, Boolean> IMPORT_LEASES =
            RpcType.of(713, Lane.LIVE, Command.ImportLeases.class, Boolean.class);

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private ArchiveProtocol() {}

    public static String formatLeaseName(String owner, String purpose) {
        return LEASE_PREFIX + owner + "/" + purpose;
    }

    public static boolean isDemotionLease(String name) {
        return name.startsWith(LEASE_PREFIX) && name.endsWith("/" + DEMOTION_PURPOSE);
    }

    /** Returns the chunks from {@code firstIndex} that one message carries. */
    public static List<byte[]> selectPage(List<byte[]> chunks, int firstIndex) {
        int endIndex = firstIndex;
        for (long sizeBytes = 0; endIndex < chunks.size() && sizeBytes < MAX_PAGE_BYTES; endIndex++) {
            sizeBytes += chunks.get(endIndex).length;
        }
        return chunks.subList(firstIndex, endIndex);
    }
}
