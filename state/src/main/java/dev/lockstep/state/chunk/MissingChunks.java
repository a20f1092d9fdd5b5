package dev.lockstep.state.chunk;

/**
 * The chunks of a log that are in a checkpoint but not loaded yet: those from {@code fromSequence} up to but excluding
 * {@code toSequence}, whose sort keys are at least {@code minSortKey}.
 */
public record MissingChunks(long fromSequence, long toSequence, long minSortKey) {
    public static final MissingChunks NONE = new MissingChunks(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    public boolean isEmpty() {
        return fromSequence == toSequence;
    }

    public boolean contains(long sequence) {
        return sequence >= fromSequence && sequence < toSequence;
    }
}
