package dev.lockstep.core;

/**
 * One partition of a {@link ValuePool}'s hash index, with linear probing. A slot is the top 32 bits of a hash and an
 * entry's index plus 1, or 0 if empty.
 */
final class PoolIndex {
    private static final int INITIAL_SLOT_COUNT = 4;

    private final double loadLimit;
    private long[] slots = new long[INITIAL_SLOT_COUNT];
    private int entryCount;

    PoolIndex(double loadLimit) {
        this.loadLimit = loadLimit;
    }

    /** Returns the entry of {@code pool} that has these bytes, or -1. */
    int find(long hash, byte[] bytes, int offset, int length, ValuePool pool) {
        int mask = slots.length - 1;
        for (int index = getHomeIndex(hash); slots[index] != 0; index = (index + 1) & mask) {
            int entry = (int) slots[index] - 1;
            if ((slots[index] ^ hash) >>> Integer.SIZE == 0 && pool.hasBytes(entry, bytes, offset, length)) {
                return entry;
            }
        }
        return -1;
    }

    long loadHomeSlot(long hash) {
        return slots[getHomeIndex(hash)];
    }

    /** Returns the first entry whose slot has the top bits of {@code hash}, or -1. */
    int findCandidate(long hash) {
        int index = getHomeIndex(hash);
        while (slots[index] != 0 && (slots[index] ^ hash) >>> Integer.SIZE != 0) {
            index = (index + 1) & (slots.length - 1);
        }
        return (int) slots[index] - 1;
    }

    void add(long hash, int entry) {
        if (++entryCount > loadLimit * slots.length) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            for (long slot : oldSlots) {
                if (slot != 0) {
                    store(slot);
                }
            }
        }
        store((hash >>> Integer.SIZE << Integer.SIZE) | (entry + 1));
    }

    /** Removes an entry by shifting the rest of its run backward, which keeps probe sequences contiguous. */
    void remove(long hash, int entry) {
        int mask = slots.length - 1;
        int emptyIndex = getHomeIndex(hash);
        while ((int) slots[emptyIndex] != entry + 1) {
            emptyIndex = (emptyIndex + 1) & mask;
        }
        for (int index = (emptyIndex + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
            if (((index - getHomeIndex(slots[index])) & mask) >= ((index - emptyIndex) & mask)) {
                slots[emptyIndex] = slots[index];
                emptyIndex = index;
            }
        }
        slots[emptyIndex] = 0;
        entryCount--;
    }

    private void store(long slot) {
        int index = getHomeIndex(slot);
        while (slots[index] != 0) {
            index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
    }

    private int getHomeIndex(long hashOrSlot) {
        return (int) (hashOrSlot >>> Integer.SIZE) & (slots.length - 1);
    }
}
