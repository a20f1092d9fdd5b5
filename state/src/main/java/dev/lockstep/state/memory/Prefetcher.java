package dev.lockstep.state.memory;

/**
 * Starts loading many cache lines, so that their misses overlap. A miss inside a loop that also computes costs about 55 ns,
 * and in a loop of nothing but loads 13 to 25 ns. Java has no prefetch instruction; see journal/keyed-state.md.
 */
public final class Prefetcher {
    public static final int CACHE_LINE_BYTES = 64;

    private static final int MAX_ARRAY_BYTES = 1 << 16;

    /** Accumulates the results of loads, which the JIT would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Prefetches {@code sizeBytes}, at least one word, from each of the first {@code count} native addresses. */
    public void prefetchRanges(long[] addresses, int count, long sizeBytes) {
        long lastOffset = sizeBytes - Long.BYTES;
        for (long offset = 0; offset < lastOffset; offset += CACHE_LINE_BYTES) {
            loadWords(addresses, count, offset);
        }
        loadWords(addresses, count, lastOffset);
    }

    /** Prefetches the words of the native array at {@code address} at the first {@code count} indexes. */
    public void prefetchWords(long address, int[] indexes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Memory.getWord(address, indexes[index]);
        }
        checksum += sum;
    }

    /** Prefetches the elements of {@code array} at the first {@code count} indexes. */
    public void prefetchElements(int[] array, int[] indexes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += array[indexes[index]];
        }
        checksum += sum;
    }

    /** Loads the start of a range of {@code bytes}, as far as it fits in a part of the second-level cache. */
    public void prefetchArray(byte[] bytes, int offset, int length) {
        long sum = 0;
        for (int index = 0; index < Math.min(length, MAX_ARRAY_BYTES); index += CACHE_LINE_BYTES) {
            sum += bytes[offset + index];
        }
        checksum += sum;
    }

    /** Loads the word at {@code offset} from each of the first {@code count} addresses, which also pages it in. */
    public void loadWords(long[] addresses, int count, long offset) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Memory.getLong(addresses[index] + offset);
        }
        checksum += sum;
    }
}
