package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.TimestampRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the sequencers keep only for copying their log to and from an archive. */
final class ArchiveState {
    private static final int MAX_SEALED_TIMESTAMP_COUNT = 16_384;

    private final Deque<LogExcerpt.Retirement> retirements = new ArrayDeque<>();
    private final List<byte[]> stagedChunks = new ArrayList<>();

    /** By the latest timestamp at their commit. They are not part of the replicated state. */
    private final NavigableMap<Long, List<Command.UpdatePoolSeal>> recentSeals = new TreeMap<>();

    /** By pool, the newest step that this process has imported. It is not part of the replicated state. */
    private final Map<String, Long> importedStepTimestamps = new TreeMap<>();

    private long transferId;

    /** Unless null, no later timestamp reaches a client before it is archived. */
    private @Nullable Long synchronousAfterTimestamp;

    boolean setSynchronous(boolean isSynchronous, long latestTimestamp) {
        synchronousAfterTimestamp =
                isSynchronous ? Objects.requireNonNullElse(synchronousAfterTimestamp, latestTimestamp) : null;
        return true;
    }

    boolean isSynchronousAfter(long timestamp) {
        return synchronousAfterTimestamp != null && synchronousAfterTimestamp <= timestamp;
    }

    void addRetirement(long latestTimestamp, String prefix) {
        retirements.add(new LogExcerpt.Retirement(latestTimestamp, prefix));
    }

    void addSeal(long latestTimestamp, Command.UpdatePoolSeal seal) {
        recentSeals.computeIfAbsent(latestTimestamp, _ -> new ArrayList<>(1)).add(seal);
        if (recentSeals.size() > MAX_SEALED_TIMESTAMP_COUNT) {
            recentSeals.pollFirstEntry();
        }
    }

    void addImportedSteps(TimestampRecord record) {
        record.poolSteps().forEach(step -> importedStepTimestamps.put(step.pool(), record.timestamp()));
    }

    long getImportedStepTimestamp(String pool) {
        return importedStepTimestamps.getOrDefault(pool, 0L);
    }

    void truncateRetirements(long truncatedTimestamp) {
        while (!retirements.isEmpty() && retirements.getFirst().timestamp() < truncatedTimestamp) {
            retirements.removeFirst();
        }
    }

    /** The range is inclusive. */
    List<LogExcerpt.Retirement> listRetirements(long firstTimestamp, long lastTimestamp) {
        return retirements.stream()
                .filter(retirement ->
                        retirement.timestamp() >= firstTimestamp && retirement.timestamp() <= lastTimestamp)
                .toList();
    }

    /** The range is inclusive. */
    List<Command.UpdatePoolSeal> listSeals(long firstTimestamp, long lastTimestamp) {
        return recentSeals.subMap(firstTimestamp, true, lastTimestamp, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns whether all chunks up to those of {@code page} are staged. A first page discards any other transfer. */
    boolean stageChunks(Command.ImportSnapshot page) {
        if (page.firstIndex() == 0 && page.transferId() != transferId) {
            transferId = page.transferId();
            stagedChunks.clear();
        }
        if (page.transferId() == transferId && page.firstIndex() == stagedChunks.size()) {
            stagedChunks.addAll(page.chunks());
        }
        return page.transferId() == transferId && page.firstIndex() < stagedChunks.size();
    }

    SnapshotPart.Archive takeSnapshot() {
        return new SnapshotPart.Archive(
                List.copyOf(retirements), transferId, List.copyOf(stagedChunks), synchronousAfterTimestamp);
    }

    void installSnapshot(SnapshotPart.Archive part) {
        retirements.addAll(part.retirements());
        transferId = part.transferId();
        synchronousAfterTimestamp = part.synchronousAfterTimestamp();
        stagedChunks.addAll(part.stagedChunks());
    }
}
