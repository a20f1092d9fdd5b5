package dev.lockstep.state.memory;

/**
 * Starts reading the file-backed pages of many address ranges, without waiting for the disk. Neighboring ranges become
 * one request, and all of them take one system call.
 */
final class ReadBatch {
    private static final int MAX_RANGE_COUNT = 256;

    /** The kernel ignores the part of a range beyond its read-ahead size, which is at least this. */
    private static final long MAX_RANGE_BYTES = 128 << 10;

    /** Reading a gap of up to this size costs less than another request. */
    private static final long MAX_GAP_BYTES = 3 * Libc.PAGE_BYTES;

    /** Pairs of an address and a size. */
    private final long[] ranges = new long[2 * MAX_RANGE_COUNT];

    private int rangeCount;

    void addRange(long address, long sizeBytes) {
        long end = address + sizeBytes;
        for (long start = address & -Libc.PAGE_BYTES; start < end; start += MAX_RANGE_BYTES) {
            addShortRange(start, Math.min(end, start + MAX_RANGE_BYTES));
        }
    }

    void submit() {
        if (rangeCount > 0) {
            Libc.startReads(ranges, rangeCount);
            rangeCount = 0;
        }
    }

    private void addShortRange(long start, long end) {
        if (rangeCount > 0) {
            long lastStart = ranges[2 * rangeCount - 2];
            long lastSize = ranges[2 * rangeCount - 1];
            if (start >= lastStart
                    && start <= lastStart + lastSize + MAX_GAP_BYTES
                    && end - lastStart <= MAX_RANGE_BYTES) {
                ranges[2 * rangeCount - 1] = Math.max(lastSize, end - lastStart);
                return;
            }
        }
        if (rangeCount == MAX_RANGE_COUNT) {
            submit();
        }
        ranges[2 * rangeCount] = start;
        ranges[2 * rangeCount++ + 1] = end - start;
    }
}
