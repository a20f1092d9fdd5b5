package dev.lockstep.state.chunk;

import dev.lockstep.core.WordArray;

/** The replacements of a {@link ChunkLog}'s chunks whose earlier versions are still readable, oldest first, in native memory. */
final class ReplacementQueue {
    private static final int ENTRY_WORDS = 3;

    private final WordArray words;
    private long firstIndex;
    private long endIndex;

    /** Receives the sequence number of a replaced chunk, and the address of the version that replaced it. */
    interface Visitor {
        void visitReplacement(long sequence, long newAddress);
    }

    ReplacementQueue(WordArray words) {
        this.words = words;
    }

    void addReplacement(long timestamp, long sequence, long newAddress) {
        words.ensureCapacity(endIndex + ENTRY_WORDS);
        words.setWord(endIndex++, timestamp);
        words.setWord(endIndex++, sequence);
        words.setWord(endIndex++, newAddress);
    }

    /** Removes the replacements at or before {@code timestamp}, and passes them to {@code visitor}. */
    void removeThrough(long timestamp, Visitor visitor) {
        for (; firstIndex < endIndex && words.getWord(firstIndex) <= timestamp; firstIndex += ENTRY_WORDS) {
            visitor.visitReplacement(words.getWord(firstIndex + 1), words.getWord(firstIndex + 2));
        }
        if (firstIndex == endIndex) {
            free();
        } else if (firstIndex > endIndex - firstIndex) {
            endIndex -= firstIndex;
            for (long index = 0; index < endIndex; index++) {
                words.setWord(index, words.getWord(firstIndex + index));
            }
            firstIndex = 0;
        }
    }

    void free() {
        words.free();
        firstIndex = 0;
        endIndex = 0;
    }
}
