package dev.lockstep.sequencer.state;

import static java.util.Objects.requireNonNull;

import dev.lockstep.log.LogView;

/** What a start of the sequencers compares with the other nodes' state. */
public record LogSummary(long firstTimestamp, long latestTimestamp, long uptimeMillis, LogView logView) {
    private static final long MAX_UPTIME_STEP_MILLIS = 250;

    static final LogSummary EMPTY = new LogSummary(0, 0, 0, LogView.EMPTY);

    /** Returns the summary after {@code command}. */
    public LogSummary withCommand(Command command) {
        return switch (command) {
            case Command.CommitTimestamp commit -> withTimestamp(commit);
            case Command.BeginEpoch epoch -> withMinUptime(epoch.minUptimeMillis());
            case Command.UpdateLogView(LogView view)
            when view.version() == logView.version() + 1 ->
                new LogSummary(firstTimestamp, latestTimestamp, uptimeMillis, view);
            case Command.ImportSnapshot page
            when page.summary() != null && latestTimestamp == 0 ->
                requireNonNull(page.summary()).withNodesOf(this);
            case Command.ReserveUptime(long minUptimeMillis) -> withMinUptime(minUptimeMillis);
            case Command.ImportRecords batch
            when batch.previousTimestamp() == latestTimestamp
                    && !batch.records().isEmpty() ->
                new LogSummary(
                        firstTimestamp,
                        batch.records().getLast().getTimestamp(),
                        Math.max(uptimeMillis, batch.records().getLast().uptimeMillis()),
                        logView);
            case Command.Promote promotion
            when promotion.previousTimestamp() == latestTimestamp -> withTimestamp(promotion.first());
            default -> this;
        };
    }

    /** Returns whether state of the cluster that began at {@code otherFirstTimestamp}, if any, is not this log's. */
    public boolean isOtherCluster(long otherFirstTimestamp) {
        return otherFirstTimestamp != 0 && firstTimestamp != 0 && otherFirstTimestamp != firstTimestamp;
    }

    /** Returns this summary for the log nodes of {@code other}. */
    LogSummary withNodesOf(LogSummary other) {
        return new LogSummary(firstTimestamp, latestTimestamp, uptimeMillis, other.logView)
                .withMinUptime(other.uptimeMillis);
    }

    private LogSummary withMinUptime(long minUptimeMillis) {
        return new LogSummary(firstTimestamp, latestTimestamp, Math.max(uptimeMillis, minUptimeMillis), logView);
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
