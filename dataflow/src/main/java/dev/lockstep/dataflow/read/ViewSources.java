package dev.lockstep.dataflow.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.StateStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The source of each view by timestamp. A new plan may move a view to other state, and a dropped view keeps its past. */
final class ViewSources {
    private final StateStore store;
    private final Map<Integer, Version> newestVersions = new HashMap<>();

    /** The versions that have a predecessor, oldest first. */
    private final Deque<Version> replacements = new ArrayDeque<>();

    /** A view's source from {@code timestamp} on, or null if it was dropped then. */
    private static final class Version {
        final int viewId;
        final long timestamp;
        final @Nullable ViewSource source;

        @Nullable
        Version previous;

        Version(int viewId, long timestamp, @Nullable ViewSource source) {
            this.viewId = viewId;
            this.timestamp = timestamp;
            this.source = source;
        }
    }

    ViewSources(StateStore store) {
        this.store = store;
    }

    void setSource(int viewId, @Nullable ViewSource source) {
        Version version = new Version(viewId, store.getTimestamp(), source);
        version.previous = newestVersions.put(viewId, version);
        if (version.previous != null || source == null) {
            replacements.add(version);
        }
    }

    /** Returns the source, or throws TIMESTAMP_COMPACTED if it may have been released and UNDEFINED_TABLE otherwise. */
    ViewSource getSource(int viewId, long timestamp) {
        Version version = newestVersions.get(viewId);
        while (version != null && version.timestamp > timestamp) {
            version = version.previous;
        }
        if (version != null && version.source != null) {
            return version.source;
        }
        throw version == null && timestamp < store.getDropHorizon()
                ? LockstepException.format(
                        ErrorCode.TIMESTAMP_COMPACTED,
                        "relation with id=%d has no state for timestamp=%d",
                        viewId,
                        timestamp)
                : LockstepException.format(
                        ErrorCode.UNDEFINED_TABLE,
                        "relation with id=%d does not exist at timestamp=%d",
                        viewId,
                        timestamp);
    }

    @Nullable
    ViewSource findNewestSource(int viewId) {
        Version version = newestVersions.get(viewId);
        return version == null ? null : version.source;
    }

    void releaseReplacedSources() {
        while (!replacements.isEmpty() && replacements.getFirst().timestamp < store.getDropHorizon()) {
            Version version = replacements.removeFirst();
            version.previous = null;
            if (version.source == null) {
                newestVersions.remove(version.viewId, version);
            }
        }
    }
}
