package dev.lockstep.gateway.read;

import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link Timeline.State}s of consecutive timestamps, of which only the newest changes are stored. */
final class StateChanges {
    static final int MAX_CHANGE_COUNT = 4096;

    private record Change(long previousTimestamp, Timeline.State state) {}

    private final NavigableMap<Long, Change> changesByTimestamp = new TreeMap<>();

    /** Adds the next timestamp, and returns whether its state is new. */
    boolean addTimestamp(CompletedTimestamp completed) {
        Timeline.State state = Timeline.State.of(completed);
        if (state.equals(findState(completed.timestamp()))) {
            return false;
        }
        changesByTimestamp.put(completed.timestamp(), new Change(completed.previousTimestamp(), state));
        if (changesByTimestamp.size() > MAX_CHANGE_COUNT) {
            changesByTimestamp.pollFirstEntry();
        }
        return true;
    }

    void clearChanges() {
        changesByTimestamp.clear();
    }

    /** Returns the state at a timestamp that is not above the last one, or null if it precedes the first. */
    Timeline.@Nullable State findState(long timestamp) {
        Map.Entry<Long, Change> entry = changesByTimestamp.floorEntry(timestamp);
        return entry == null ? null : entry.getValue().state();
    }

    /** Returns the last timestamp up to {@code timestamp} at which the view is not known to be in error. */
    long skipErrorBackward(int viewId, long timestamp) {
        long result = timestamp;
        for (Change change :
                changesByTimestamp.headMap(timestamp, true).reversed().values()) {
            if (change.state().findError(viewId) == null) {
                break;
            }
            result = change.previousTimestamp();
        }
        return result;
    }
}
