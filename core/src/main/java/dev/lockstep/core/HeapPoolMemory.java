package dev.lockstep.core;

import java.util.Arrays;

/**
 * Pool memory on the Java heap, which needs no closing. An address is an array's index followed by 32 bits of offset. Short
 * values share arrays, and a freed one's block is reused for the same length in words, so they produce no garbage. Any other
 * block is an array of its own.
 */
public final class HeapPoolMemory implements PoolMemory {
    private static final int MAX_SHARED_LENGTH = 128;
    private static final int MAX_SHARED_ARRAY_BYTES = 64 << 10;
    private static final long NO_BLOCK = 0;
    private static final byte[] EMPTY = new byte[0];

    /** By length in words, the first free shared block, which starts with the address of the next. */
    private final long[] freeAddresses = new long[countWords(MAX_SHARED_LENGTH) + 1];

    private final IntStack freeArrayIndexes = new IntStack();
    private byte[][] arrays = {EMPTY};
    private int arrayCount = 1;
    private long nextSharedAddress;

    @Override
    public long allocateTable(int sizeBytes) {
        return addArray(new byte[sizeBytes]);
    }

    @Override
    public void freeTable(long address, int sizeBytes) {
        arrays[(int) (address >>> Integer.SIZE)] = EMPTY;
        freeArrayIndexes.push((int) (address >>> Integer.SIZE));
    }

    @Override
    public long getWord(long address, int index) {
        return LittleEndian.getLong(getArray(address), (int) address + index * Long.BYTES);
    }

    @Override
    public void gatherWords(long[] addresses, int count, int index, long[] words) {
        for (int position = 0; position < count; position++) {
            words[position] = getWord(addresses[position], index);
        }
    }

    @Override
    public void putWord(long address, int index, long value) {
        LittleEndian.setLong(getArray(address), (int) address + index * Long.BYTES, value);
    }

    @Override
    public long storeValue(byte[] bytes, int offset, int length) {
        if (length > MAX_SHARED_LENGTH) {
            return addArray(Arrays.copyOfRange(bytes, offset, offset + length));
        }
        long address = allocateShared(countWords(length));
        System.arraycopy(bytes, offset, getArray(address), (int) address, length);
        return address;
    }

    @Override
    public void freeValue(long address, int length) {
        if (length > MAX_SHARED_LENGTH) {
            freeTable(address, length);
        } else {
            putWord(address, 0, freeAddresses[countWords(length)]);
            freeAddresses[countWords(length)] = address;
        }
    }

    @Override
    public byte[] getValue(long address, int length) {
        return length > MAX_SHARED_LENGTH
                ? getArray(address)
                : Arrays.copyOfRange(getArray(address), (int) address, (int) address + length);
    }

    @Override
    public long getValueWord(long address, int index) {
        byte[] array = getArray(address);
        int offset = (int) address + index * Long.BYTES;
        return LittleEndian.getUnsigned(array, offset, Math.min(Long.BYTES, array.length - offset));
    }

    @Override
    public void copyValue(long address, byte[] target, int offset, int length) {
        System.arraycopy(getArray(address), (int) address, target, offset, length);
    }

    @Override
    public boolean hasValue(long address, byte[] bytes, int offset, int length) {
        return Arrays.equals(getArray(address), (int) address, (int) address + length, bytes, offset, offset + length);
    }

    private long allocateShared(int wordCount) {
        long address = freeAddresses[wordCount];
        if (address != NO_BLOCK) {
            freeAddresses[wordCount] = getWord(address, 0);
            return address;
        }
        int sizeBytes = wordCount * Long.BYTES;
        int arrayBytes = getArray(nextSharedAddress).length;
        if ((int) nextSharedAddress + sizeBytes > arrayBytes) {
            nextSharedAddress =
                    addArray(new byte[Math.clamp(2L * arrayBytes, MAX_SHARED_LENGTH, MAX_SHARED_ARRAY_BYTES)]);
        }
        nextSharedAddress += sizeBytes;
        return nextSharedAddress - sizeBytes;
    }

    private long addArray(byte[] array) {
        int index = freeArrayIndexes.isEmpty() ? arrayCount++ : freeArrayIndexes.pop();
        if (index == arrays.length) {
            arrays = Arrays.copyOf(arrays, 2 * index + 2);
        }
        arrays[index] = array;
        return (long) index << Integer.SIZE;
    }

    private byte[] getArray(long address) {
        return arrays[(int) (address >>> Integer.SIZE)];
    }

    private static int countWords(int length) {
        return Math.ceilDiv(length, Long.BYTES);
    }
}
