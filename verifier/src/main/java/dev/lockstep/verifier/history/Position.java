package dev.lockstep.verifier.history;

import java.util.Comparator;

/** A transaction's position in the serial order, from its acknowledgment. */
public record Position(long timestamp, long index) implements Comparable<Position> {
    public static final Position START = new Position(0, 0);

    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::timestamp).thenComparingLong(Position::index);

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
