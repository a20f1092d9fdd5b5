package dev.lockstep.dataflow.order;

import dev.lockstep.core.Words;

/** A quick test that rules out rows by an inline word in one column, before they are compared in full. */
record WordRange(int column, long minimum, long maximum) {
    static final WordRange ALL = new WordRange(-1, Long.MIN_VALUE, Long.MAX_VALUE);

    boolean excludes(long[][] columns, int row) {
        if (column < 0) {
            return false;
        }
        long word = columns[column][row];
        return Words.isInline(word) && (word < minimum || word > maximum);
    }
}
