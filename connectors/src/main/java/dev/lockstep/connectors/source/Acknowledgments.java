package dev.lockstep.connectors.source;

import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.CommitListener;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tracks a source's segments in flight. The event loop completes them, and the source's thread calls the rest. */
final class Acknowledgments implements CommitListener {
    /** {@code endCount} is the number of transactions sent through this segment, after which the source has positions. */
    private record Segment(long endCount, Map<String, Long> positions, CompletableFuture<Boolean> completion) {}

    private final Deque<Segment> segments = new ArrayDeque<>();
    private @Nullable LockstepException failure;
    private Map<String, Long> savedPositions;
    private long savedTimestamp;
    private long sentCount;
    private long savedCount;

    Acknowledgments(Map<String, Long> initialPositions) {
        savedPositions = initialPositions;
    }

    synchronized void addSegment(int transactionCount, Map<String, Long> positions) {
        sentCount += transactionCount;
        segments.add(new Segment(sentCount, positions, new CompletableFuture<>()));
    }

    synchronized Map<String, Long> getSentPositions() {
        return segments.isEmpty() ? savedPositions : segments.getLast().positions();
    }

    synchronized Map<String, Long> getSavedPositions() {
        return savedPositions;
    }

    /** Returns the timestamp of the last saved transaction, or 0. */
    synchronized long getSavedTimestamp() {
        return savedTimestamp;
    }

    /** Returns whether no segment is in flight. Throws if one has failed. */
    boolean isComplete() {
        return findExcessSegment(0) == null;
    }

    /** Returns once at most maxCount segments are in flight. Throws if one has failed. */
    void awaitSegmentCount(int maxCount) {
        for (Segment oldest; (oldest = findExcessSegment(maxCount)) != null; ) {
            GatewayAccess.awaitResult(oldest.completion());
        }
    }

    @Override
    public synchronized void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        savedCount += transactionCount;
        savedTimestamp = timestamp;
        while (!segments.isEmpty() && segments.getFirst().endCount() <= savedCount) {
            savedPositions = segments.getFirst().positions();
            segments.removeFirst().completion().complete(true);
        }
    }

    @Override
    public synchronized void handleFailure(LockstepException cause) {
        failure = cause;
        segments.forEach(segment -> segment.completion().completeExceptionally(cause));
    }

    private synchronized @Nullable Segment findExcessSegment(int maxCount) {
        if (failure != null) {
            GatewayAccess.awaitResult(CompletableFuture.failedFuture(failure));
        }
        return segments.size() > maxCount ? segments.getFirst() : null;
    }
}
