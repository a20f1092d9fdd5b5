package dev.lockstep.backup.archive;

import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import java.util.List;

/**
 * One object of an archive's log. Whoever creates the next segment continues the archive, so that write also fences all others.
 *
 * @param id a random number, which the next segment repeats as {@code previousId}
 * @param incarnationId that of the only cluster that may append records after this segment
 * @param startTimestamp the timestamp before the first record; after a gap it differs from the previous {@code endTimestamp}
 * @param lastGap the interval after which all records through this segment are archived; it starts at 0 if it precedes the archive
 * @param inputPacks the names of the packs that hold the records' input
 */
public record LogSegment(
        long number,
        long id,
        long previousId,
        Kind kind,
        long incarnationId,
        long startTimestamp,
        long endTimestamp,
        ArchiveStatus.Gap lastGap,
        LogExcerpt excerpt,
        List<String> inputPacks) {
    /** Only {@code RECORDS} has records. A primary ends its log with {@code CLOSING}, and a standby takes over with {@code FENCE}. */
    public enum Kind {
        RECORDS,
        CLOSING,
        FENCE
    }

    public long getClusterId() {
        return excerpt.history().clusterId();
    }

    /** Returns whether the log through this segment is a prefix of one that has {@code history} and reaches {@code latestTimestamp}. */
    public boolean isPrefixOf(ClusterHistory history, long latestTimestamp) {
        return history.clusterId() == getClusterId()
                && latestTimestamp >= endTimestamp
                && (endTimestamp < history.truncatedTimestamp()
                        || history.containsCursor(excerpt.history().createCursor(endTimestamp)));
    }
}
