package dev.lockstep.gateway.feed;

import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last few seconds of live timestamps, from which subscribers that are slightly behind catch up. */
final class RecentHistory {
    static final long WINDOW_MILLIS = 3000;

    private static final long MAX_SIZE_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final Deque<CompletedTimestamp> timestamps = new ArrayDeque<>();
    private long sizeBytes;

    void addTimestamp(CompletedTimestamp completed) {
        if (!timestamps.isEmpty() && timestamps.getLast().timestamp() != completed.previousTimestamp()) {
            timestamps.clear();
            sizeBytes = 0;
        }
        timestamps.add(completed);
        sizeBytes += completed.getSizeBytes();
        while (timestamps.size() > 1
                && (sizeBytes > MAX_SIZE_BYTES
                        || timestamps.getFirst().timestamp() < completed.timestamp() - WINDOW_MILLIS)) {
            sizeBytes -= timestamps.remove().getSizeBytes();
        }
    }

    /** Returns whether the newest timestamp covers selectionVersion. */
    boolean isLive(long selectionVersion) {
        return !timestamps.isEmpty() && timestamps.getLast().selectionVersion() >= selectionVersion;
    }

    /** Returns all timestamps after afterTimestamp, or null unless they are held and cover selectionVersion. */
    @Nullable
    List<CompletedTimestamp> findTimestamps(long afterTimestamp, long selectionVersion) {
        if (timestamps.isEmpty() || timestamps.getFirst().previousTimestamp() > afterTimestamp) {
            return null;
        }
        List<CompletedTimestamp> found = timestamps.stream()
                .filter(completed -> completed.timestamp() > afterTimestamp)
                .toList();
        return found.stream().allMatch(completed -> completed.selectionVersion() >= selectionVersion) ? found : null;
    }
}
