package dev.lockstep.worker.exchange;

/** One hop of one stage's exchange. Rounds are numbered from 0 within a timestamp. */
public record Round(long timestamp, int index) implements Comparable<Round> {
    /** Returns a position after all rounds of {@code timestamp} and before those of later timestamps. */
    static Round getEndOf(long timestamp) {
        return new Round(timestamp, Integer.MAX_VALUE);
    }

    /** Returns the position directly before this round. */
    Round getPrevious() {
        return new Round(timestamp, index - 1);
    }

    @Override
    public int compareTo(Round other) {
        int order = Long.compare(timestamp, other.timestamp);
        return order != 0 ? order : Integer.compare(index, other.index);
    }
}
