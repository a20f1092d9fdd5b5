package dev.lockstep.sequencer.state;

import dev.lockstep.log.LogView;

/** What a start of the sequencers compares with the other nodes' state. */
public record LogSummary(long firstTimestamp, long latestTimestamp, long uptimeMillis, LogView logView) {
    private static final long MAX_UPTIME_STEP_MILLIS = 250;

    static final LogSummary EMPTY = new LogSummary(0, 0, 0, LogView.EMPTY);

    /** Returns the summary after {@code command}. */
    public LogSummary withCommand(Command command) {
        return switch (command) {
            case Command.CommitTimestamp commit -> withTimestamp(commit);
            case Command.BeginEpoch epoch ->
                new LogSummary(
                        firstTimestamp, latestTimestamp, Math.max(uptimeMillis, epoch.minUptimeMillis()), logView);
            case Command.UpdateLogView(LogView view)
            when view.version() == logView.version() + 1 ->
                new LogSummary(firstTimestamp, latestTimestamp, uptimeMillis, view);
            default -> this;
        };
    }

    /** Returns whether state of the cluster that began at {@code otherFirstTimestamp}, if any, is not this log's. */
    public boolean isOtherCluster(long otherFirstTimestamp) {
        return otherFirstTimestamp != 0 && firstTimestamp != 0 && otherFirstTimestamp != firstTimestamp;
    }

    private LogSummary withTimestamp(Command.CommitTimestamp commit) {
        long timestamp = Math.max(commit.timestamp(), latestTimestamp + 1);
        long elapsedMillis = commit.elapsedMillis() != null ? commit.elapsedMillis() : timestamp - latestTimestamp;
        return new LogSummary(
                firstTimestamp == 0 ? timestamp : firstTimestamp,
                timestamp,
                uptimeMillis + Math.clamp(elapsedMillis, 1, MAX_UPTIME_STEP_MILLIS),
                logView);
    }
}
