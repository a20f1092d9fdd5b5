package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the deletes of a new or shorter retention over many timestamps: until its last point, the cutoff follows a piecewise linear
 * function of the timestamp. The ramp is in the catalog, so every layout and pool deletes the same rows at the same timestamp.
 *
 * @param points at least one, in ascending order of both fields
 * @param previousPeriodMillis the period of the replaced retention, which holds meanwhile; or {@link #NO_PERIOD}
 */
public record RetentionRamp(List<Point> points, long previousPeriodMillis) {
    public static final long NO_PERIOD = -1;

    /** At {@code timestamp}, the rows up to the instant {@code cutoffMicros} have expired. */
    public record Point(long timestamp, long cutoffMicros) {}

    /** Returns the timestamp from which the retention's own period holds. */
    public long getEndTimestamp() {
        return points.getLast().timestamp;
    }

    long getCutoffMicros(long timestamp) {
        return Math.max(
                interpolateCutoff(timestamp),
                previousPeriodMillis == NO_PERIOD
                        ? Long.MIN_VALUE
                        : TimeUnit.MILLISECONDS.toMicros(timestamp - previousPeriodMillis));
    }

    private long interpolateCutoff(long timestamp) {
        Point previous = points.getFirst();
        for (Point next : points) {
            if (next.timestamp > timestamp && timestamp >= previous.timestamp) {
                double fraction = (double) (timestamp - previous.timestamp) / (next.timestamp - previous.timestamp);
                return previous.cutoffMicros + (long) (fraction * (next.cutoffMicros - previous.cutoffMicros));
            }
            previous = next.timestamp <= timestamp ? next : previous;
        }
        return previous.cutoffMicros;
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(
                        points,
                        (point, _) -> writer.writeVarint(point.timestamp).writeSignedVarint(point.cutoffMicros))
                .writeSignedVarint(previousPeriodMillis);
    }

    static RetentionRamp readFrom(ByteReader reader) {
        return new RetentionRamp(
                reader.readList(_ -> new Point(reader.readVarint(), reader.readSignedVarint())),
                reader.readSignedVarint());
    }
}
