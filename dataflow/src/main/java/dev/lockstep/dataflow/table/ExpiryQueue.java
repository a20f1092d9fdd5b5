package dev.lockstep.dataflow.table;

import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;

/** A binary min-heap of (time, id) pairs. An entry is only a hint: its owner checks what it names. */
public final class ExpiryQueue {
    private final WordArray words;
    private long size;

    public ExpiryQueue(WordArray words) {
        this.words = words;
    }

    long getSize() {
        return size;
    }

    /** Adds an entry, unless {@code time} is NULL or an error, which never expire. */
    public void add(long time, long id) {
        if (!Words.isInline(time)) {
            return;
        }
        long index = size++;
        words.ensureCapacity(2 * size);
        for (; index > 0 && getTime((index - 1) / 2) > time; index = (index - 1) / 2) {
            moveEntry((index - 1) / 2, index);
        }
        words.setWord(2 * index, time);
        words.setWord(2 * index + 1, id);
    }

    public boolean hasDueEntry(long cutoff) {
        return size > 0 && getTime(0) <= cutoff;
    }

    /** Removes the earliest entry and returns its id. */
    public long removeFirst() {
        long id = words.getWord(1);
        long lastTime = getTime(--size);
        long index = 0;
        for (long child = 1; child < size; index = child, child = 2 * index + 1) {
            if (child + 1 < size && getTime(child + 1) < getTime(child)) {
                child++;
            }
            if (lastTime <= getTime(child)) {
                break;
            }
            moveEntry(child, index);
        }
        moveEntry(size, index);
        return id;
    }

    public void free() {
        words.free();
    }

    private long getTime(long index) {
        return words.getWord(2 * index);
    }

    private void moveEntry(long from, long to) {
        words.setWord(2 * to, getTime(from));
        words.setWord(2 * to + 1, words.getWord(2 * from + 1));
    }
}
