package dev.lockstep.dataflow.table;

import dev.lockstep.core.Words;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A binary min-heap of (time, id) pairs. An entry is only a hint: the table checks the row or chunk that it names. */
final class ExpiryQueue {
    private final LongArrayList times = new LongArrayList();
    private final LongArrayList ids = new LongArrayList();

    int getSize() {
        return times.size();
    }

    /** Adds an entry, unless {@code time} is NULL or an error, which never expire. */
    void add(long time, long id) {
        if (!Words.isInline(time)) {
            return;
        }
        int index = times.size();
        times.add(time);
        ids.add(id);
        for (; index > 0 && times.getLong((index - 1) / 2) > time; index = (index - 1) / 2) {
            swap(index, (index - 1) / 2);
        }
    }

    boolean hasDueEntry(long cutoff) {
        return !times.isEmpty() && times.getLong(0) <= cutoff;
    }

    /** Removes the earliest entry and returns its id. */
    long removeFirst() {
        swap(0, times.size() - 1);
        times.popLong();
        long id = ids.popLong();
        for (int index = 0, child = 1; child < times.size(); index = child, child = 2 * index + 1) {
            if (child + 1 < times.size() && times.getLong(child + 1) < times.getLong(child)) {
                child++;
            }
            if (times.getLong(index) <= times.getLong(child)) {
                break;
            }
            swap(index, child);
        }
        return id;
    }

    private void swap(int first, int second) {
        times.set(first, times.set(second, times.getLong(first)));
        ids.set(first, ids.set(second, ids.getLong(first)));
    }
}
