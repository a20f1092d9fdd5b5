package dev.lockstep.dataflow.control;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;

/**
 * The work that a backfill does at one timestamp, on each shard.
 *
 * @param startTimestamp identifies the backfill; any other ignores this step
 * @param phase {@link #SCANNING}, the id of the last plan node that emits deferred output, or {@link #ACTIVATION}
 * @param rowCount about how many rows are read, and emitted by each such node
 * @param progress the fraction of its rows that every proposing shard had read; another layout that is behind it reads more
 * @param postponedViewIds the views whose backfill continues after an activation
 */
public record BackfillStep(
        long startTimestamp, int phase, int rowCount, double progress, List<Integer> postponedViewIds) {
    public static final int SCANNING = -1;

    /** Keeps a prepared plan up to date until a catalog adopts it. */
    public static final int PREPARED = Integer.MAX_VALUE - 1;

    /** Makes the views active at the end of the timestamp, however much work is left on any shard. */
    public static final int ACTIVATION = Integer.MAX_VALUE;

    public BackfillStep(long startTimestamp, int phase, int rowCount, double progress) {
        this(startTimestamp, phase, rowCount, progress, List.of());
    }

    /** Returns the step that both shards are ready for. */
    public BackfillStep limitTo(BackfillStep other) {
        return new BackfillStep(
                startTimestamp,
                Math.min(phase, other.phase),
                Math.min(rowCount, other.rowCount),
                Math.min(progress, other.progress));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(startTimestamp)
                .writeInt(phase)
                .writeInt(rowCount)
                .writeLong(Double.doubleToLongBits(progress));
    }

    public static BackfillStep readFrom(ByteReader reader) {
        return new BackfillStep(
                reader.readVarint(), reader.readInt(), reader.readInt(), Double.longBitsToDouble(reader.readLong()));
    }
}
