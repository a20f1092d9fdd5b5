package dev.lockstep.gateway.ingest;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Decides which streams submit their saved entries while the {@link CongestionWindow} is full. A stream with little unacknowledged
 * input uses a reserve beside the window. The others get equal shares of bytes, by self-clocked fair queueing. Confined to the event loop.
 */
final class FairQueue {
    private static final long MAX_LIGHT_STREAM_BYTES = 16 << 10;
    private static final long RESERVE_BYTES = 128 << 10;

    /** The most that one entry is charged, so that a very large transaction does not starve. */
    private static final long MAX_CHARGED_BYTES = 2 << 20;

    private static final long MAX_QUEUED_BYTES = 256 << 20;

    /** Without any outcome for this long, the cluster is stalled and not overloaded, so the sequencer client's limits apply instead. */
    private static final long STALL_MILLIS = 5_000;

    /** The next entry of a stream. */
    interface Source {
        long NO_ENTRY = -1;

        /** Returns the size of the entry that can be submitted now, or {@link #NO_ENTRY}. */
        long getNextEntryBytes();

        long getUnacknowledgedBytes();

        /** Submits that entry, and passes permit to {@link #releasePermit} once its outcome is known. */
        void submitNextEntry(Permit permit);
    }

    record Permit(long sizeBytes, boolean isReserve, long roundNumber) {}

    /** A source's position in the queue. */
    static final class Flow {
        private final Source source;
        private long finishTag;
        private long arrivalNumber;
        private long queuedBytes;
        private boolean isQueued;

        Flow(Source source) {
            this.source = source;
        }
    }

    private final CongestionWindow window = new CongestionWindow();
    private final NavigableSet<Flow> queuedFlows = new TreeSet<>(
            Comparator.<Flow>comparingLong(flow -> flow.finishTag).thenComparingLong(flow -> flow.arrivalNumber));
    private long virtualTime;
    private long arrivalCount;
    private long usedWindowBytes;
    private long usedReserveBytes;
    private long queuedBytes;
    private long lastProgressMillis;

    boolean isEmpty() {
        return queuedFlows.isEmpty();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    long getWindowBytes() {
        return window.getLimitBytes();
    }

    /** Returns whether a stream may have unacknowledgedBytes of input. */
    boolean hasCapacity(long unacknowledgedBytes) {
        return unacknowledgedBytes <= MAX_LIGHT_STREAM_BYTES || queuedBytes < MAX_QUEUED_BYTES;
    }

    /** Submits the entries of readyFlows and of the queued flows that fit, and queues the other flows. */
    void submitEntries(List<Flow> readyFlows, long nowMillis) {
        lastProgressMillis = usedWindowBytes == 0 ? nowMillis : lastProgressMillis;
        for (Flow flow : readyFlows) {
            submitToReserve(flow.source);
            enqueueFlow(flow);
        }
        boolean isStalled = nowMillis - lastProgressMillis >= STALL_MILLIS;
        while (!queuedFlows.isEmpty() && (isStalled || usedWindowBytes < window.getLimitBytes())) {
            Flow flow = requireNonNull(queuedFlows.pollFirst());
            flow.isQueued = false;
            queuedBytes -= flow.queuedBytes;
            long sizeBytes = flow.source.getNextEntryBytes();
            if (sizeBytes != Source.NO_ENTRY) {
                virtualTime = flow.finishTag;
                usedWindowBytes += sizeBytes;
                flow.source.submitNextEntry(new Permit(sizeBytes, false, window.getRoundNumber()));
                enqueueFlow(flow);
            }
        }
        window.setSaturated(usedWindowBytes >= window.getLimitBytes());
    }

    /** Frees the permit's capacity for the next call of {@link #submitEntries}. */
    void releasePermit(Permit permit, long nowMillis) {
        if (permit.isReserve()) {
            usedReserveBytes -= permit.sizeBytes();
        } else {
            usedWindowBytes -= permit.sizeBytes();
            lastProgressMillis = nowMillis;
            window.recordAcknowledgment(permit.sizeBytes(), permit.roundNumber(), nowMillis);
        }
    }

    private void enqueueFlow(Flow flow) {
        long sizeBytes = flow.isQueued ? Source.NO_ENTRY : flow.source.getNextEntryBytes();
        if (sizeBytes != Source.NO_ENTRY) {
            flow.finishTag = virtualTime + Math.min(sizeBytes, MAX_CHARGED_BYTES);
            flow.arrivalNumber = ++arrivalCount;
            flow.queuedBytes = flow.source.getUnacknowledgedBytes();
            flow.isQueued = true;
            queuedBytes += flow.queuedBytes;
            queuedFlows.add(flow);
        }
    }

    private void submitToReserve(Source source) {
        while (source.getUnacknowledgedBytes() <= MAX_LIGHT_STREAM_BYTES && usedReserveBytes < RESERVE_BYTES) {
            long sizeBytes = source.getNextEntryBytes();
            if (sizeBytes == Source.NO_ENTRY || sizeBytes > MAX_LIGHT_STREAM_BYTES) {
                return;
            }
            usedReserveBytes += sizeBytes;
            source.submitNextEntry(new Permit(sizeBytes, true, window.getRoundNumber()));
        }
    }
}
