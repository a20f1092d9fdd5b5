package dev.lockstep.client.session;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.Commit;
import dev.lockstep.client.protocol.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A producer's unacknowledged segments, of which a bounded number are in flight. Segments that had to wait are merged,
 * so a stall or a failover leaves the cluster few large segments instead of thousands of small ones. Confined to the
 * event loop.
 */
final class SendWindow {
    private static final int MAX_IN_FLIGHT_COUNT = 64;
    private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;
    private static final long MAX_MERGED_BYTES = 96 << 10;
    private static final int UNSPACED_COUNT = 4;
    private static final long SPACING_NANOS_PER_SEGMENT = 2_000_000;

    /** Whole transactions in one segment, or one transaction in several chunks. */
    static final class Submission {
        final List<byte[]> chunks = new ArrayList<>(1);
        /** One for each transaction; empty while chunks are still being added. */
        List<CompletableFuture<Commit>> commits = List.of();
        /** The size before any merging. */
        long sizeBytes;

        int sentChunkCount;
        int acknowledgedCount;

        /** The number of connections on which all chunks were sent. */
        int attemptCount;
    }

    private final Consumer<Message> sender;
    private final Deque<Submission> inFlight = new ArrayDeque<>();
    private final Deque<Submission> waiting = new ArrayDeque<>();
    private long inFlightBytes;

    SendWindow(Consumer<Message> sender) {
        this.sender = sender;
    }

    /** Adds a chunk, which ends its submission unless commits is empty. */
    void addChunk(byte[] chunk, List<CompletableFuture<Commit>> commits) {
        if (!hasOpenSubmission()) {
            waiting.add(new Submission());
        }
        Submission submission = waiting.getLast();
        submission.chunks.add(chunk);
        submission.sizeBytes += chunk.length;
        submission.commits = commits;
    }

    void discardOpenSubmission() {
        if (hasOpenSubmission() && waiting.removeLast().sentChunkCount > 0) {
            sender.accept(new Message.Rollback());
        }
    }

    @Nullable
    Submission findOldestInFlight() {
        return inFlight.peek();
    }

    void removeOldestInFlight() {
        inFlightBytes -= inFlight.remove().sizeBytes;
    }

    /** Marks everything as unsent, for a new connection. */
    void rewind() {
        while (!inFlight.isEmpty()) {
            waiting.addFirst(inFlight.removeLast());
        }
        inFlightBytes = 0;
        for (Submission submission : waiting) {
            submission.sentChunkCount = 0;
            submission.acknowledgedCount = 0;
        }
    }

    List<Submission> removeAll() {
        rewind();
        List<Submission> submissions = List.copyOf(waiting);
        waiting.clear();
        return submissions;
    }

    /**
     * Returns how long to wait after a send, so that small segments are merged. The spacing grows with the segments in
     * flight, which makes it a root of the acknowledgment latency: 4 ms at 25 ms, and 25 ms at 400 ms.
     */
    long getSpacingNanos() {
        long waitingBytes = 0;
        for (Submission submission : waiting) {
            waitingBytes += submission.sizeBytes;
            if (waitingBytes > MAX_MERGED_BYTES / 2 || submission.commits.isEmpty()) {
                return 0;
            }
        }
        return Math.max(0, inFlight.size() - UNSPACED_COUNT) * SPACING_NANOS_PER_SEGMENT;
    }

    boolean hasWaitingSubmission() {
        return !waiting.isEmpty();
    }

    /** Sends what the window allows. */
    void sendWaiting() {
        while (!waiting.isEmpty() && inFlight.size() < MAX_IN_FLIGHT_COUNT && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
            mergeLeadingSegments();
            Submission next = waiting.getFirst();
            while (next.sentChunkCount < next.chunks.size()) {
                byte[] chunk = next.chunks.get(next.sentChunkCount++);
                sender.accept(
                        new Message.Append(next.commits.isEmpty() || next.sentChunkCount < next.chunks.size(), chunk));
            }
            if (next.commits.isEmpty()) {
                return;
            }
            next.attemptCount++;
            inFlight.add(waiting.remove());
            inFlightBytes += next.sizeBytes;
        }
    }

    private boolean hasOpenSubmission() {
        return !waiting.isEmpty() && waiting.getLast().commits.isEmpty();
    }

    /** Merges unsent segments only: a sent one may be applied already, and its table dropped since. */
    private void mergeLeadingSegments() {
        List<Submission> leading = new ArrayList<>();
        long sizeBytes = 0;
        for (Submission submission : waiting) {
            if (submission.chunks.size() > 1
                    || submission.commits.isEmpty()
                    || submission.attemptCount > 0
                    || sizeBytes + submission.sizeBytes > MAX_MERGED_BYTES) {
                break;
            }
            leading.add(submission);
            sizeBytes += submission.sizeBytes;
        }
        ChangeSegment segment = leading.size() < 2
                ? null
                : ChangeSegment.tryConcatenate(leading.stream()
                        .map(submission -> ChangeSegment.wrap(submission.chunks.getFirst()))
                        .toList());
        if (segment != null) {
            Submission merged = new Submission();
            merged.chunks.add(segment.getBytes());
            merged.commits = leading.stream()
                    .flatMap(submission -> submission.commits.stream())
                    .toList();
            merged.sizeBytes = sizeBytes;
            leading.forEach(_ -> waiting.remove());
            waiting.addFirst(merged);
        }
    }
}
