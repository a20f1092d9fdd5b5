package dev.lockstep.query.feed;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import java.util.List;
import java.util.Map;

/**
 * The changes of one timestamp, or a page of them. A snapshot arrives as several events with the same timestamp, of
 * which only the last is complete. Over all events of a timestamp, the parts of each view are adjacent.
 *
 * @param isComplete whether this event ends the timestamp, which is then the subscriber's cursor
 * @param isResumable see {@link Cursor#isResumable}
 * @param errors the views that are in error and whose changes are withheld; empty unless the event is complete
 * @param lineageId see {@link Cursor#lineageId}; 0 unless the event is complete
 */
public record FeedEvent(
        long timestamp,
        boolean isSnapshot,
        boolean isComplete,
        boolean isResumable,
        List<Part> parts,
        List<ViewError> errors,
        long lineageId,
        List<Integer> suspendedViewIds,
        Map<Integer, Long> lagMillisByViewId) {
    public FeedEvent(
            long timestamp,
            boolean isSnapshot,
            boolean isComplete,
            boolean isResumable,
            List<Part> parts,
            List<ViewError> errors) {
        this(timestamp, isSnapshot, isComplete, isResumable, parts, errors, 0, List.of(), Map.of());
    }

    /** Returns the cursor of a complete event. */
    public Cursor getCursor() {
        return new Cursor(timestamp, lineageId, isResumable, suspendedViewIds, lagMillisByViewId);
    }

    public FeedEvent withParts(List<Part> newParts) {
        return new FeedEvent(
                timestamp,
                isSnapshot,
                isComplete,
                isResumable,
                newParts,
                errors,
                lineageId,
                suspendedViewIds,
                lagMillisByViewId);
    }

    /** Rows of the view at viewIndex in the request, in the sink's format. The bytes are shared and read-only. */
    public record Part(int viewIndex, int rowCount, byte[] bytes) {}

    /** The runtime error of the view at viewIndex in the request. */
    public record ViewError(int viewIndex, ErrorCode code, String message) {
        /** A view that is suspended until it is rebuilt automatically reports UNAVAILABLE. */
        public boolean mayBeSuspension() {
            return code == ErrorCode.LIMIT_EXCEEDED || code == ErrorCode.UNAVAILABLE;
        }
    }

    public long getSizeBytes() {
        long sizeBytes = 0;
        for (Part part : parts) {
            sizeBytes += part.bytes().length;
        }
        return sizeBytes;
    }
}
