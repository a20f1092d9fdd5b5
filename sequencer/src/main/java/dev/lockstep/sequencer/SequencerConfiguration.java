package dev.lockstep.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a sequencer; all members of a group should agree on them.
 *
 * @param members the addresses of the group, including this node's
 * @param replacedMember the dead member whose position this node takes over, if any
 * @param logCopyCount on how many log nodes each blob is kept
 * @param minLogCopyCount the copies of a cluster that has never had {@code logCopyCount} log nodes: one for each, and at least these
 * @param timestampInterval the shortest time between two timestamps; see journal/sequencer.md
 * @param retention for how much cluster uptime retries are recognized and unreferenced blobs are kept
 * @param logNodeTimeout the silence after which a log node's blobs are copied to other nodes
 * @param snapshotEntryCount the number of Raft entries between two snapshots
 */
public record SequencerConfiguration(
        List<Address> members,
        @Nullable Address replacedMember,
        int logCopyCount,
        int minLogCopyCount,
        Duration timestampInterval,
        Duration retention,
        Duration logNodeTimeout,
        int snapshotEntryCount) {
    public SequencerConfiguration {
        checkArgument(!members.isEmpty(), "members must not be empty");
        checkArgument(logCopyCount >= 1, "logCopyCount=%s must be positive", logCopyCount);
        checkArgument(minLogCopyCount >= 1, "minLogCopyCount=%s must be positive", minLogCopyCount);
        minLogCopyCount = Math.min(minLogCopyCount, logCopyCount);
        checkArgument(timestampInterval.toMillis() >= 1, "timestampInterval=%s is below 1 ms", timestampInterval);
        checkArgument(
                timestampInterval.toSeconds() < 30,
                "timestampInterval=%s must be below the write timeout of 30 s",
                timestampInterval);
    }

    public static SequencerConfiguration createDefault(List<Address> members) {
        return new SequencerConfiguration(
                members, null, 3, 3, Duration.ofMillis(20), Duration.ofMinutes(10), Duration.ofSeconds(30), 3_000);
    }

    public SequencerConfiguration withReplacedMember(@Nullable Address address) {
        return new SequencerConfiguration(
                members,
                address,
                logCopyCount,
                minLogCopyCount,
                timestampInterval,
                retention,
                logNodeTimeout,
                snapshotEntryCount);
    }

    public SequencerConfiguration withLogCopyCount(int copyCount) {
        return new SequencerConfiguration(
                members,
                replacedMember,
                copyCount,
                copyCount,
                timestampInterval,
                retention,
                logNodeTimeout,
                snapshotEntryCount);
    }

    public SequencerConfiguration withMinLogCopyCount(int copyCount) {
        return new SequencerConfiguration(
                members,
                replacedMember,
                logCopyCount,
                copyCount,
                timestampInterval,
                retention,
                logNodeTimeout,
                snapshotEntryCount);
    }

    public SequencerConfiguration withTimestampInterval(Duration interval) {
        return new SequencerConfiguration(
                members,
                replacedMember,
                logCopyCount,
                minLogCopyCount,
                interval,
                retention,
                logNodeTimeout,
                snapshotEntryCount);
    }
}
