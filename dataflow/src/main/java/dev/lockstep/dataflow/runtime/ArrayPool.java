package dev.lockstep.dataflow.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Recycles the arrays that operators hold for part of a timestamp. The array returned last is taken first, so operators
 * that run one after another work in the same, cached memory. Lengths are powers of two.
 */
final class ArrayPool<T> {
    private static final long MAX_POOLED_ELEMENTS = 1 << 22;
    /** No budget counts the pooled arrays, so the shards' pools of words together take at most 1/16 of the heap, and one of them half of that. */
    private static final int HEAP_BYTES_PER_ELEMENT = 128;

    private final IntFunction<T> factory;
    private final List<Deque<T>> arraysByLengthBits =
            Stream.<Deque<T>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();
    private final long sharedElementCount;
    private final IntSupplier shardCount;
    private long pooledElementCount;
    private long takenElementCount;
    private long peakElementCount;

    /** @param shardCount returns the number of shards that currently share {@code heapBytes} */
    ArrayPool(IntFunction<T> factory, long heapBytes, IntSupplier shardCount) {
        this.factory = factory;
        this.sharedElementCount = heapBytes / HEAP_BYTES_PER_ELEMENT;
        this.shardCount = shardCount;
    }

    /** Returns the most elements that were in use at once. */
    long getPeakElementCount() {
        return peakElementCount;
    }

    /** Returns a new array, or one with the content that it was returned with. */
    T takeArray(int length) {
        takenElementCount += length;
        peakElementCount = Math.max(peakElementCount, takenElementCount);
        T array = arraysByLengthBits.get(Integer.numberOfTrailingZeros(length)).pollLast();
        if (array == null) {
            return factory.apply(length);
        }
        pooledElementCount -= length;
        return array;
    }

    void returnArray(T array, int length) {
        takenElementCount -= length;
        long newCount = pooledElementCount + length;
        if (length > 0
                && newCount <= MAX_POOLED_ELEMENTS
                && newCount * Math.max(2, shardCount.getAsInt()) <= sharedElementCount) {
            pooledElementCount = newCount;
            arraysByLengthBits.get(Integer.numberOfTrailingZeros(length)).addLast(array);
        }
    }
}
