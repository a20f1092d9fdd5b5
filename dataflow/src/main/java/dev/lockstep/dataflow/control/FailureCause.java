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
 * @param isRetroactive whether the timestamps from {@code timestamp} until the failure is logged may have been published with
 *     the views' rows. The output of later timestamps has the cause without this mark.
 */
public record FailureCause(
        long id, long timestamp, long catalogVersion, String message, boolean isOutdated, boolean isRetroactive) {
    private static final int OUTDATED_FLAG = 1;
    private static final int RETROACTIVE_FLAG = 2;

    /** The id of a failure that a shard has proposed. */
    public static final long UNCOMMITTED = Long.MAX_VALUE;

    /** The timestamp of a committed failure that takes effect only at the timestamp of its control record. */
    public static final long DEFERRED = Long.MAX_VALUE;

    /** Stands for a failure in release 0.1.0, which did not store the cause. */
    public static final FailureCause UNRECORDED =
            new FailureCause(0, 0, 0, "it exceeded a limit on its state or output size", false);

    public FailureCause(long id, long timestamp, long catalogVersion, String message, boolean isOutdated) {
        this(id, timestamp, catalogVersion, message, isOutdated, false);
    }

    public FailureCause withRetroactive(boolean retroactive) {
        return new FailureCause(id, timestamp, catalogVersion, message, isOutdated, retroactive);
    }

    public FailureCause withId(long newId) {
        return new FailureCause(newId, timestamp, catalogVersion, message, isOutdated, isRetroactive);
    }

    public FailureCause withTimestamp(long newTimestamp) {
        return new FailureCause(id, newTimestamp, catalogVersion, message, isOutdated, isRetroactive);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeVarint(timestamp)
                .writeVarint(catalogVersion)
                .writeString(message)
                .writeByte((isOutdated ? OUTDATED_FLAG : 0) | (isRetroactive ? RETROACTIVE_FLAG : 0));
    }

    public static FailureCause readFrom(ByteReader reader) {
        long id = reader.readVarint();
        long timestamp = reader.readVarint();
        long catalogVersion = reader.readVarint();
        String message = reader.readString();
        int flags = reader.readByte();
        return new FailureCause(
                id, timestamp, catalogVersion, message, (flags & OUTDATED_FLAG) != 0, (flags & RETROACTIVE_FLAG) != 0);
    }
}
