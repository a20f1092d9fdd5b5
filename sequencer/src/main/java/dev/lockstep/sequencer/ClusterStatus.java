package dev.lockstep.sequencer;

import dev.lockstep.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer leader's view of the cluster. After a leader change, a node is down until its heartbeat arrives.
 *
 * @param latestTimestamp the newest committed timestamp
 * @param completedTimestamp the newest timestamp that the workers have reported complete
 * @param replayFloorTimestamp the timestamp after which a recovery replays the log
 */
public record ClusterStatus(
        Address leader,
        long latestTimestamp,
        long completedTimestamp,
        long replayFloorTimestamp,
        long catalogVersion,
        List<NodeStatus> nodes,
        boolean isStandby,
        @Nullable ArchiveStatus archive,
        long archiveLagMillis) {}
