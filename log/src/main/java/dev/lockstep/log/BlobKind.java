package dev.lockstep.log;

import dev.lockstep.transport.Lane;

/** Blobs of one kind become garbage at similar times, so they share files, which are then deleted without compaction. */
public enum BlobKind {
    INPUT(Lane.LIVE, true),
    HISTORY(Lane.BULK, true),
    CHECKPOINT(Lane.BULK, false),
    /** A blob of any kind that repair or compaction has copied. It supersedes an earlier copy on the same node. */
    COPY(Lane.BULK, false),

    /**
     * How a log node stores a copy that the garbage fence has not passed yet. Its file is rewritten after that, so a copy of a
     * released checkpoint, which may hold passwords of release 0.1.0, does not stay beside long-lived blobs.
     */
    RECENT(Lane.BULK, false),

    /** A named snapshot or a view's base. It frees no input, so a filling disk refuses it first. */
    SNAPSHOT(Lane.BULK, false);

    private final Lane lane;
    private final boolean isExpiringInOrder;

    BlobKind(Lane lane, boolean isExpiringInOrder) {
        this.lane = lane;
        this.isExpiringInOrder = isExpiringInOrder;
    }

    public Lane getLane() {
        return lane;
    }

    public boolean isCopy() {
        return this == COPY || this == RECENT;
    }

    /** Returns whether the blobs become garbage in the order of their writes, at about the end of the retention. */
    public boolean isExpiringInOrder() {
        return isExpiringInOrder;
    }
}
