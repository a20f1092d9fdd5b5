package dev.lockstep.dataflow.control;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;

/**
 * Why some operators, and the views that depend on them, have stopped.
 *
 * @param id orders the failures of a cluster by their commit; 0 for one that needs no commit
 * @param timestamp the first timestamp that the operators did not compute
 * @param catalogVersion the latest version at that timestamp; a view with a later creation version is rebuilt
 * @param message names the limit and the value
 * @param isOutdated whether the gateways rebuild the views, as after a change of the {@link SemanticsVersion}
 */
public record FailureCause(long id, long timestamp, long catalogVersion, String message, boolean isOutdated) {
    /** The id of a failure that a shard has proposed. */
    public static final long UNCOMMITTED = Long.MAX_VALUE;

    /** The timestamp of a committed failure that takes effect only at the timestamp of its control record. */
    public static final long DEFERRED = Long.MAX_VALUE;

    /** Stands for a failure in release 0.1.0, which did not store the cause. */
    public static final FailureCause UNRECORDED =
            new FailureCause(0, 0, 0, "it exceeded a limit on its state or output size", false);

    public FailureCause withId(long newId) {
        return new FailureCause(newId, timestamp, catalogVersion, message, isOutdated);
    }

    public FailureCause withTimestamp(long newTimestamp) {
        return new FailureCause(id, newTimestamp, catalogVersion, message, isOutdated);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeVarint(timestamp)
                .writeVarint(catalogVersion)
                .writeString(message)
                .writeBoolean(isOutdated);
    }

    public static FailureCause readFrom(ByteReader reader) {
        return new FailureCause(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readString(),
                reader.readBoolean());
    }
}
