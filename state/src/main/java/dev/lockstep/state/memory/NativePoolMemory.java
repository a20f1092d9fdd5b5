package dev.lockstep.state.memory;

import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.PoolMemory;

/** The memory of a shard's value pool. Entries and index slots have a stronger claim to memory than the long values. */
public final class NativePoolMemory implements PoolMemory {
    private final BlockHeap tables;
    private final BlockHeap values;

    public NativePoolMemory(Allocator allocator) {
        tables = new BlockHeap(allocator, MemoryUse.VALUES, Residency.HOT);
        values = new BlockHeap(allocator, MemoryUse.VALUES, Residency.WARM);
    }

    /** Returns the free bytes between the stored values. */
    public long getReusableBytes() {
        return values.getFreeBytes();
    }

    /** Frees all tables and values. */
    public void freeAll() {
        tables.freeAll();
        values.freeAll();
    }

    @Override
    public long allocateTable(int sizeBytes) {
        long address = tables.allocate(sizeBytes);
        Memory.clear(address, sizeBytes);
        return address;
    }

    @Override
    public void freeTable(long address, int sizeBytes) {
        tables.free(address, sizeBytes);
    }

    @Override
    public long getWord(long address, int index) {
        return Memory.getWord(address, index);
    }

    @Override
    public void gatherWords(long[] addresses, int count, int index, long[] words) {
        for (int position = 0; position < count; position++) {
            words[position] = Memory.getWord(addresses[position], index);
        }
    }

    @Override
    public void putWord(long address, int index, long value) {
        Memory.putWord(address, index, value);
    }

    @Override
    public long storeValue(byte[] bytes, int offset, int length) {
        tables.recordAccesses(1);
        return values.storeBytes(bytes, offset, length);
    }

    @Override
    public void freeValue(long address, int length) {
        values.free(address, length);
    }

    @Override
    public byte[] getValue(long address, int length) {
        values.recordAccesses(1);
        return values.readBytes(address, length);
    }

    @Override
    public long getValueWord(long address, int index) {
        return Memory.getWord(address, index);
    }

    @Override
    public void copyValue(long address, byte[] target, int offset, int length) {
        values.recordAccesses(1);
        values.readBytes(address, target, offset, length);
    }

    @Override
    public boolean hasValue(long address, byte[] bytes, int offset, int length) {
        values.recordAccesses(1);
        long difference = 0;
        int position = 0;
        for (; position + Long.BYTES < length; position += Long.BYTES) {
            difference |= Memory.getLong(address + position) ^ LittleEndian.getLong(bytes, offset + position);
        }
        long lastDifference = Memory.getLong(address + position)
                ^ LittleEndian.getUnsigned(bytes, offset + position, length - position);
        return (difference | (lastDifference << (Long.SIZE - (length - position) * Byte.SIZE))) == 0;
    }

    @Override
    public void recordAccesses(int count) {
        tables.recordAccesses(count);
    }
}
