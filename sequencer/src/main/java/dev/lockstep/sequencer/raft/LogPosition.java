package dev.lockstep.sequencer.raft;

/** The end of a Raft log. A greater position is more up to date in Raft's sense. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isBelow(LogPosition other) {
        return compareTo(other) < 0;
    }
}
