package dev.lockstep.sequencer;

import com.google.common.collect.Maps;
import dev.lockstep.sequencer.protocol.SequencerProtocol.LeaderProbe;
import dev.lockstep.sequencer.state.LogSummary;
import dev.lockstep.transport.Address;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the other nodes have told a starting sequencer about their state. */
final class NodeReports {
    private record Report(
            long firstTimestamp,
            long seenTimestamp,
            @Nullable Long blobUptimeMillis) {}

    private final Map<Address, Report> reports = new TreeMap<>();

    NodeReports copyReports() {
        NodeReports copy = new NodeReports();
        copy.reports.putAll(reports);
        return copy;
    }

    void addProbe(Address node, LeaderProbe probe) {
        Report report = new Report(probe.firstTimestamp(), probe.position().timestamp(), probe.blobUptimeMillis());
        Report previous = reports.put(node, report);
        if (previous != null && (previous.firstTimestamp == 0 || previous.firstTimestamp == report.firstTimestamp)) {
            addTimestamp(node, previous.seenTimestamp);
        }
    }

    void addTimestamp(Address node, long timestamp) {
        Report previous = reports.getOrDefault(node, new Report(0, 0, null));
        reports.put(
                node,
                new Report(
                        previous.firstTimestamp,
                        Math.max(previous.seenTimestamp, timestamp),
                        previous.blobUptimeMillis));
    }

    /** Returns the creation uptime of each log node's newest blob. */
    LongStream listBlobUptimes(LogSummary log) {
        return selectReports(log).values().stream()
                .map(Report::blobUptimeMillis)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue);
    }

    /** Returns the nodes that have seen more of the cluster than {@code log} has, unless that is empty. */
    Set<Address> findNewerNodes(LogSummary log) {
        return Maps.filterValues(
                        selectReports(log),
                        report -> log.latestTimestamp() != 0
                                && (report.seenTimestamp > log.latestTimestamp()
                                        || (report.blobUptimeMillis != null
                                                && report.blobUptimeMillis > log.uptimeMillis())))
                .keySet();
    }

    Set<Address> findForeignNodes(LogSummary log) {
        return Maps.filterValues(reports, report -> log.isOtherCluster(report.firstTimestamp))
                .keySet();
    }

    /** Returns the reports that say something about {@code log}: none of another cluster, nor of a departed log node. */
    private Map<Address, Report> selectReports(LogSummary log) {
        return Maps.filterEntries(
                reports,
                entry -> !log.isOtherCluster(entry.getValue().firstTimestamp)
                        && !log.logView().hasDeparted(entry.getKey()));
    }
}
