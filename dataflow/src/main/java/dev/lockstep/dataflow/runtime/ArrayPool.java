package dev.lockstep.dataflow.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Recycles the arrays that operators hold for part of a timestamp. The array returned last is taken first, so operators
 * that run one after another work in the same, cached memory. Lengths are powers of two.
 */
final class ArrayPool<T> {
    private static final long MAX_POOLED_ELEMENTS = 1 << 22;
    /** No budget counts the pooled arrays, so a pool of words takes at most 1/32 of a small heap. */
    private static final int HEAP_BYTES_PER_ELEMENT = 256;

    private final IntFunction<T> factory;
    private final List<Deque<T>> arraysByLengthBits =
            Stream.<Deque<T>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();
    private final long maxPooledElementCount;
    private long pooledElementCount;
    private long takenElementCount;
    private long peakElementCount;

    ArrayPool(IntFunction<T> factory) {
        this(factory, Runtime.getRuntime().maxMemory());
    }

    ArrayPool(IntFunction<T> factory, long heapBytes) {
        this.factory = factory;
        this.maxPooledElementCount = Math.min(MAX_POOLED_ELEMENTS, heapBytes / HEAP_BYTES_PER_ELEMENT);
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
        if (length > 0 && pooledElementCount + length <= maxPooledElementCount) {
            pooledElementCount += length;
            arraysByLengthBits.get(Integer.numberOfTrailingZeros(length)).addLast(array);
        }
    }
}
