package dev.lockstep.core;

/**
 * One partition of a {@link ValuePool}'s hash index, with linear probing. A slot is the top 32 bits of a hash and an
 * entry's index plus 1, or 0 if empty.
 */
final class PoolIndex {
    private static final int INITIAL_SLOT_COUNT = 4;

    /** A smaller partition keeps its slots, so that the values of one step do not make it grow and shrink each time. */
    private static final int MIN_SHRINKING_SLOT_COUNT = 4096;

    private static final int SHRINK_RATIO = 8;

    private final PoolMemory memory;
    private final double loadLimit;
    private long address;
    private int mask = INITIAL_SLOT_COUNT - 1;
    private int entryCount;

    PoolIndex(PoolMemory memory, double loadLimit) {
        this.memory = memory;
        this.loadLimit = loadLimit;
        this.address = memory.allocateTable(INITIAL_SLOT_COUNT * Long.BYTES);
    }

    /** Returns the entry of {@code pool} that has these bytes, or -1. */
    int find(long hash, byte[] bytes, int offset, int length, ValuePool pool) {
        long slot;
        for (int index = getHomeIndex(hash); (slot = getSlot(index)) != 0; index = (index + 1) & mask) {
            if ((slot ^ hash) >>> Integer.SIZE == 0 && pool.hasBytes((int) slot - 1, bytes, offset, length)) {
                return (int) slot - 1;
            }
        }
        return -1;
    }

    long getHomeAddress(long hash) {
        return address + (long) getHomeIndex(hash) * Long.BYTES;
    }

    /** Returns the entry of {@code slot} if it has the top bits of {@code hash}, and otherwise -1. */
    static int matchSlot(long slot, long hash) {
        return ((int) slot - 1) | (int) (-((slot ^ hash) >>> Integer.SIZE) >> (Long.SIZE - 1));
    }

    /** Returns the first entry whose slot has the top bits of {@code hash}, or -1. */
    int findCandidate(long hash) {
        for (int index = getHomeIndex(hash); ; index = (index + 1) & mask) {
            long slot = getSlot(index);
            if (slot == 0 || (slot ^ hash) >>> Integer.SIZE == 0) {
                return (int) slot - 1;
            }
        }
    }

    void add(long hash, int entry) {
        if (++entryCount > loadLimit * (mask + 1)) {
            resize(2 * (mask + 1));
        }
        store((hash >>> Integer.SIZE << Integer.SIZE) | (entry + 1));
    }

    /** Removes an entry by shifting the rest of its run backward, which keeps probe sequences contiguous. */
    void remove(long hash, int entry) {
        int emptyIndex = getHomeIndex(hash);
        while ((int) getSlot(emptyIndex) != entry + 1) {
            emptyIndex = (emptyIndex + 1) & mask;
        }
        long slot;
        for (int index = (emptyIndex + 1) & mask; (slot = getSlot(index)) != 0; index = (index + 1) & mask) {
            if (((index - getHomeIndex(slot)) & mask) >= ((index - emptyIndex) & mask)) {
                memory.putWord(address, emptyIndex, slot);
                emptyIndex = index;
            }
        }
        memory.putWord(address, emptyIndex, 0);
        if (--entryCount < mask / (4 * SHRINK_RATIO) && mask >= MIN_SHRINKING_SLOT_COUNT) {
            resize((mask + 1) / SHRINK_RATIO);
        }
    }

    private void resize(int slotCount) {
        long oldAddress = address;
        int oldSlotCount = mask + 1;
        address = memory.allocateTable(slotCount * Long.BYTES);
        mask = slotCount - 1;
        for (int index = 0; index < oldSlotCount; index++) {
            long slot = memory.getWord(oldAddress, index);
            if (slot != 0) {
                store(slot);
            }
        }
        memory.freeTable(oldAddress, oldSlotCount * Long.BYTES);
    }

    private void store(long slot) {
        int index = getHomeIndex(slot);
        while (getSlot(index) != 0) {
            index = (index + 1) & mask;
        }
        memory.putWord(address, index, slot);
    }

    private long getSlot(int index) {
        return memory.getWord(address, index);
    }

    private int getHomeIndex(long hashOrSlot) {
        return (int) (hashOrSlot >>> Integer.SIZE) & mask;
    }
}
