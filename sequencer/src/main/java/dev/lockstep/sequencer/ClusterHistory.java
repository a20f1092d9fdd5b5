package dev.lockstep.sequencer;

import static dev.lockstep.core.CatchUpSteps.MEAN_STEP_MILLIS;
import static dev.lockstep.core.CatchUpSteps.STEP_JITTER_MILLIS;
import static dev.lockstep.core.CatchUpSteps.STEP_MODULUS;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.Hashing;
import dev.lockstep.transport.rpc.Tag;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a cluster, and the intervals in which it was stopped.
 *
 * <p>Sequencers that start together cannot tell an outage from a restore of all disks. Either way they begin an epoch and
 * skip the time since their last timestamp, so the timestamps of a discarded history never become theirs. They cross a
 * long interval in bounded steps, on numbers that depend on the epoch's random id and that normal operation avoids.
 *
 * @param version increases with each change
 * @param clusterId a random number that restarts and restores keep
 * @param firstTimestamp the cluster's first timestamp, or 0
 * @param truncatedTimestamp the timestamp below which epochs are no longer listed, or 0
 * @param isCatchingUp whether the last epoch's timestamps have yet to reach the clock
 * @param incarnationId the last epoch that began on copied or restored directories, or discarded timestamps on request, or 0. In a
 *     standby, the epoch that its promotion will begin.
 * @param standby null in a primary
 */
public record ClusterHistory(
        long version,
        long clusterId,
        long firstTimestamp,
        long truncatedTimestamp,
        List<Epoch> epochs,
        boolean isCatchingUp,
        @Tag(130) long incarnationId,
        @Tag(330) @Nullable Standby standby) {
    public static final ClusterHistory EMPTY = new ClusterHistory(0, 0, 0, 0, List.of(), false, 0, null);

    private static final int MAX_EPOCH_COUNT = 1_024;

    /**
     * A start of the sequencers, which skipped the numbers between previousTimestamp and resumeTimestamp.
     *
     * @param adoptsPreviousTimestamp whether the cursor of previousTimestamp names this epoch, because the original of this copy may
     *     have other transactions at that timestamp
     */
    public record Epoch(
            long id,
            long previousTimestamp,
            long resumeTimestamp,
            @Tag(220) boolean adoptsPreviousTimestamp) {
        /** Returns the highest timestamp whose cursor names an earlier epoch. */
        long getLastInheritedTimestamp() {
            return adoptsPreviousTimestamp ? previousTimestamp - 1 : previousTimestamp;
        }

        long getLineageId() {
            return id & Cursor.MAX_LINEAGE_ID;
        }

        /** Returns the first step after timestamp, which is not below previousTimestamp. */
        long findNextStep(long timestamp) {
            long index = Math.max(1, (timestamp - previousTimestamp) / MEAN_STEP_MILLIS);
            while (computeStep(index) <= timestamp) {
                index++;
            }
            return computeStep(index);
        }

        private long computeStep(long index) {
            long step = previousTimestamp
                    + index * MEAN_STEP_MILLIS
                    + Math.floorMod(Hashing.combine(id, index), STEP_JITTER_MILLIS);
            return step - step % STEP_MODULUS;
        }

        boolean hasSkipped(long timestamp) {
            return timestamp > previousTimestamp
                    && timestamp < resumeTimestamp
                    && findNextStep(timestamp - 1) != timestamp;
        }
    }

    /** Returns the cluster's id as users see it. */
    public String formatClusterId() {
        return "%016x".formatted(clusterId);
    }

    public long getEpochId() {
        return epochs.isEmpty() ? 0 : epochs.getLast().id();
    }

    /** Returns the cursor of timestamp, which names the epoch that issued it. This history must be at least as new as timestamp. */
    public Cursor createCursor(long timestamp) {
        int index = epochs.size() - 1;
        while (index > 0 && timestamp <= epochs.get(index).getLastInheritedTimestamp()) {
            index--;
        }
        return new Cursor(timestamp, index < 0 ? 0 : epochs.get(index).getLineageId());
    }

    /**
     * Returns whether the log up to cursor is a prefix of this log, whose newest timestamp must not be below the cursor's. A copy
     * begins an epoch of its own, so after the point of divergence the cursor's epoch is either unknown here or has ended.
     */
    public boolean containsCursor(Cursor cursor) {
        long endTimestamp = Long.MAX_VALUE;
        for (Epoch epoch : epochs.reversed()) {
            if (epoch.getLineageId() == cursor.lineageId()) {
                return cursor.timestamp() <= endTimestamp;
            }
            endTimestamp = epoch.getLastInheritedTimestamp();
        }
        return false;
    }

    /** Returns whether timestamp is from before the cluster's creation or from an interval that it has skipped. */
    public boolean isForeign(long timestamp) {
        for (Epoch epoch : epochs.reversed()) {
            if (timestamp > epoch.previousTimestamp()) {
                return timestamp < firstTimestamp || epoch.hasSkipped(timestamp);
            }
        }
        return timestamp < firstTimestamp;
    }

    /** Returns whether an observer at position has seen only this history, whose newest timestamp is latestTimestamp. */
    public boolean containsPosition(HistoryPosition position, long latestTimestamp) {
        long timestamp = position.timestamp();
        boolean hasEpoch = position.epochId() == 0
                || timestamp < truncatedTimestamp
                || epochs.reversed().stream().anyMatch(epoch -> epoch.id() == position.epochId());
        return hasEpoch && timestamp <= latestTimestamp && (timestamp == 0 || !isForeign(timestamp));
    }

    /** Returns the timestamp that follows latestTimestamp, where normal operation would choose proposedTimestamp. */
    public long chooseTimestamp(long latestTimestamp, long proposedTimestamp, long wallMillis) {
        long timestamp = proposedTimestamp;
        if (isCatchingUp && latestTimestamp > 0) {
            long step = epochs.getLast().findNextStep(latestTimestamp);
            if (step < wallMillis) {
                return step;
            }
            timestamp = Math.max(proposedTimestamp, wallMillis);
        }
        if (timestamp % STEP_MODULUS != 0) {
            return timestamp;
        }
        return timestamp - 1 > latestTimestamp ? timestamp - 1 : timestamp + 1;
    }

    /** Returns the history with an epoch that discards whatever followed latestTimestamp. */
    public ClusterHistory withEpoch(long epochId, long latestTimestamp) {
        return withEpoch(epochId, latestTimestamp, false);
    }

    /** If beginsIncarnation, epochId also becomes the {@link #incarnationId}. */
    public ClusterHistory withEpoch(long epochId, long latestTimestamp, boolean beginsIncarnation) {
        List<Epoch> retained = new ArrayList<>(epochs);
        retained.add(new Epoch(epochId, latestTimestamp, latestTimestamp, false));
        return new ClusterHistory(
                        version + 1,
                        clusterId == 0 ? epochId : clusterId,
                        firstTimestamp,
                        truncatedTimestamp,
                        List.copyOf(retained),
                        true,
                        beginsIncarnation ? epochId : incarnationId,
                        standby)
                .limitEpochs(MAX_EPOCH_COUNT);
    }

    /** Returns the history in which the epoch that has just begun {@linkplain Epoch#adoptsPreviousTimestamp adopts} the last timestamp. */
    public ClusterHistory withAdoptedTimestamp() {
        List<Epoch> updated = new ArrayList<>(epochs);
        Epoch last = updated.removeLast();
        updated.add(new Epoch(last.id(), last.previousTimestamp(), last.resumeTimestamp(), true));
        return new ClusterHistory(
                version,
                clusterId,
                firstTimestamp,
                truncatedTimestamp,
                List.copyOf(updated),
                isCatchingUp,
                incarnationId,
                standby);
    }

    /** Returns the history with only the newest {@code epochCount} epochs. */
    ClusterHistory limitEpochs(int epochCount) {
        if (epochs.size() <= epochCount) {
            return this;
        }
        List<Epoch> retained = List.copyOf(epochs.subList(epochs.size() - epochCount, epochs.size()));
        return new ClusterHistory(
                version,
                clusterId,
                firstTimestamp,
                retained.getFirst().previousTimestamp() + 1,
                retained,
                isCatchingUp,
                incarnationId,
                standby);
    }

    /** Returns the history after the commit of timestamp in a log that begins at logStartTimestamp. */
    public ClusterHistory withTimestamp(long timestamp, long logStartTimestamp) {
        if (!isCatchingUp) {
            return this;
        }
        List<Epoch> updated = new ArrayList<>(epochs);
        Epoch last = updated.removeLast();
        updated.add(new Epoch(last.id(), last.previousTimestamp(), timestamp, last.adoptsPreviousTimestamp()));
        return new ClusterHistory(
                version + 1,
                clusterId,
                logStartTimestamp,
                truncatedTimestamp,
                List.copyOf(updated),
                timestamp % STEP_MODULUS == 0,
                incarnationId,
                standby);
    }

    public boolean isStandby() {
        return standby != null;
    }

    /** Returns whether timestamp, which a read has found to be in the future, may have been imported since, or may yet be. */
    public boolean mayImport(long timestamp) {
        return isStandby() || (!epochs.isEmpty() && timestamp <= epochs.getLast().previousTimestamp);
    }

    /** Returns the incarnation under which this cluster has issued its timestamps. */
    public long getArchivedIncarnationId() {
        return standby != null && standby.closedIncarnationId() != null ? standby.closedIncarnationId() : incarnationId;
    }

    /** Returns the next version, with another mode and incarnation. */
    public ClusterHistory withStandby(@Nullable Standby newStandby, long newIncarnationId) {
        return new ClusterHistory(
                version + 1,
                clusterId,
                firstTimestamp,
                truncatedTimestamp,
                epochs,
                false,
                newIncarnationId,
                newStandby);
    }

    /** Returns this history with the identity of {@code source}, and with its epochs as they were at {@code latestTimestamp}. */
    public ClusterHistory withImportedEpochs(ClusterHistory source, long latestTimestamp) {
        List<Epoch> imported = source.epochs.stream()
                .filter(epoch -> epoch.previousTimestamp <= latestTimestamp)
                .map(epoch -> new Epoch(
                        epoch.id,
                        epoch.previousTimestamp,
                        Math.min(epoch.resumeTimestamp, latestTimestamp),
                        epoch.adoptsPreviousTimestamp))
                .toList();
        return imported.equals(epochs)
                ? this
                : new ClusterHistory(
                        version + 1,
                        source.clusterId,
                        source.firstTimestamp,
                        source.truncatedTimestamp,
                        imported,
                        false,
                        incarnationId,
                        standby);
    }
}
