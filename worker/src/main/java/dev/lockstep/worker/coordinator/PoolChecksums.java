package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recent {@link VoteChecksum}s of one pool's serving layout, by which it is compared with the default pool. */
final class PoolChecksums {
    /** Covers the hour for which the log retains the input of a pool. */
    private static final long MAX_SAMPLE_COUNT = Duration.ofHours(1).toMillis() / VoteChecksum.INTERVAL_MILLIS;

    private final NavigableMap<Long, Sample> samplesByTimestamp = new TreeMap<>();
    private long generation;

    /** How a pool differs from the default pool at one timestamp. {@code hasSameTables} is null unless both have reported their tables. */
    record Difference(long voteOffset, @Nullable Boolean hasSameTables) {}

    private static final class Sample {
        final int groupCount;
        final Map<Integer, Long> tableSumsByGroup = new HashMap<>(0);
        long voteSum;

        Sample(int groupCount) {
            this.groupCount = groupCount;
        }

        @Nullable
        Long findTableSum() {
            return tableSumsByGroup.size() < groupCount
                    ? null
                    : tableSumsByGroup.values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
        }
    }

    /** Adds the checksums of the last heartbeats. Those of an earlier generation are forgotten, since a rollback may correct them. */
    void recordChecksums(@Nullable Layout serving, WorkerHealth health) {
        if (serving == null || serving.generation() != generation) {
            samplesByTimestamp.clear();
        }
        if (serving == null) {
            return;
        }
        generation = serving.generation();
        health.getReplicas(serving)
                .filter(replica -> !replica.votes().equals(VoteChecksum.NONE))
                .forEach(replica -> addChecksum(replica.votes(), replica.groupIndex(), serving.getGroupCount()));
        while (samplesByTimestamp.size() > MAX_SAMPLE_COUNT) {
            samplesByTimestamp.pollFirstEntry();
        }
    }

    /** Returns the difference at the newest timestamp that both have, or null if there is none. */
    @Nullable
    Difference findDifference(PoolChecksums defaultPool) {

        for (Map.Entry<Long, Sample> entry : samplesByTimestamp.descendingMap().entrySet()) {
            Sample expected = defaultPool.samplesByTimestamp.get(entry.getKey());
            if (expected != null) {
                long voteOffset = entry.getValue().voteSum - expected.voteSum;
                Long tableSum = entry.getValue().findTableSum();
                Long expectedTableSum = expected.findTableSum();
                return new Difference(
                        voteOffset,
                        (tableSum == null || expectedTableSum == null) ? null : tableSum.equals(expectedTableSum));
            }
        }
        return null;
    }

    private void addChecksum(VoteChecksum votes, int groupIndex, int groupCount) {
        Sample sample = samplesByTimestamp.computeIfAbsent(votes.timestamp(), _ -> new Sample(groupCount));
        sample.voteSum = votes.sum();
        if (votes.tableSum() != null) {
            sample.tableSumsByGroup.put(groupIndex, votes.tableSum());
        }
    }
}
