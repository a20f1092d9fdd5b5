package dev.lockstep.backup;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.ArchiveIdentity;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a location may be a cluster's continuous archive, and stores that in both. */
record ArchiveBinder(
        ClusterConnection cluster,
        Archive location,
        @Nullable Long abandonedToken) {
    /** Returns the archive with the id that the sequencers store. A standby writes no id, since it may only be able to read. */
    Archive bindArchive(ClusterState state) {
        ArchiveBinding bound = state.archive();
        Archive archive = location.withCurrentId();
        boolean needsId =
                archive.getBinding().archiveId() == 0 && !state.history().isStandby();
        // An abandonment is used up even if the archive has returned, since it must not apply to a later unmount.
        boolean isAbandoned = bound != null && abandonedToken != null && state.bindingToken() == abandonedToken;
        if (!needsId && !isAbandoned && archive.getBinding().equals(bound)) {
            return archive;
        }
        if (bound != null && !isAbandoned && isLost(bound, archive)) {
            throw createRefusal(
                    state,
                    "%s has lost this cluster's archive; mount it again"
                            .formatted(archive.getBinding().location()));
        }
        if (isAbandoned && needsId) {
            archive.deleteStrayObjects();
        }
        if (state.history().isStandby()) {
            archive.listBaseNumbers();
        } else {
            new SegmentAppender(cluster, archive, state.history().incarnationId()).checkOwnership();
        }
        if (needsId) {
            archive.createIdentity(new ArchiveIdentity(
                    cluster.createRandom().nextLong(1, Long.MAX_VALUE), hasEarlierContinuousBase(archive)));
            archive = location.withCurrentId();
        }
        ArchiveBinding next = archive.getBinding();
        if ((needsId && next.archiveId() == 0)
                || !cluster.callLeader(
                        ArchiveProtocol.BIND_ARCHIVE,
                        new Command.BindArchive(
                                bound, next, isAbandoned, cluster.createRandom().nextLong(1, Long.MAX_VALUE)))) {
            if (bound == null || !bound.equals(cluster.fetchState().archive())) {
                throw LockstepException.format(
                        ErrorCode.UNAVAILABLE, "%s or the cluster's archive changed meanwhile", archive);
            }
            throw createRefusal(
                    state,
                    "a standby of %s relies on the synchronous mode; return to that location and turn archive-synchronous off there first"
                            .formatted(bound.location()));
        }
        return archive;
    }

    /**
     * Returns whether the continuous archive of release 0.2.0 wrote the newest base, whatever the cluster has archived elsewhere. A
     * base's snapshot has the leases of its writer. A damaged one counts as a backup.
     */
    private static boolean hasEarlierContinuousBase(Archive archive) {
        Base base = archive.findNewestIntactBase().orElse(null);
        if (base == null
                || base.retention() != null
                || !archive.findDamagedPacks(base.snapshotPacks()).isEmpty()) {
            return false;
        }
        SequencerState state = new SequencerState();
        state.installSnapshot(archive.readSnapshot(base));
        Set<String> names =
                state.getLeases().findLeases(ArchiveProtocol.LEASE_PREFIX).keySet();
        String continuousPrefix = ArchiveProtocol.formatLeaseName(ArchiveProtocol.CONTINUOUS_OWNER, "");
        return !names.isEmpty() && names.stream().allMatch(name -> name.startsWith(continuousPrefix));
    }

    /** An archive without an id is recognized by its log. */
    private static boolean isLost(ArchiveBinding bound, Archive archive) {
        ArchiveBinding found = archive.getBinding();
        return (bound.equals(ArchiveBinding.UNIDENTIFIED) || bound.location().equals(found.location()))
                && (bound.archiveId() == 0
                        ? archive.getSegments().findLastNumber() < 0
                        : bound.archiveId() != found.archiveId());
    }

    private static LockstepException createRefusal(ClusterState state, String problem) {
        return LockstepException.format(
                ErrorCode.HISTORY_MISMATCH,
                "%s, or give it up by starting the log nodes with abandon-archive=%016x",
                problem,
                state.bindingToken());
    }
}
