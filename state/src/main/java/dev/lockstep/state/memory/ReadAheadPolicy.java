package dev.lockstep.state.memory;

/**
 * Decides whether to ask the kernel to read a block's spilled pages ahead. That overlaps disk reads tenfold, but takes
 * time for each row, which is wasted while the page cache holds the pages. So a few loads of each block are timed,
 * and one that waited for the disk turns read-ahead on for a while. The clock affects only speed, never a result.
 */
final class ReadAheadPolicy {
    private static final int SAMPLE_COUNT = 4;
    private static final long MIN_DISK_READ_NANOS = 30_000;
    private static final int ENABLED_BLOCK_COUNT = 64;

    private final Prefetcher prefetcher = new Prefetcher();
    private int remainingBlockCount;

    /** Returns whether the first {@code count} addresses are likely to need the disk. */
    boolean shouldReadAhead(long[] addresses, int count) {
        if (remainingBlockCount > 0) {
            remainingBlockCount--;
            return true;
        }
        long startNanos = System.nanoTime();
        prefetcher.loadWords(addresses, Math.min(count, SAMPLE_COUNT), 0);
        if (System.nanoTime() - startNanos >= MIN_DISK_READ_NANOS) {
            remainingBlockCount = ENABLED_BLOCK_COUNT;
        }
        return remainingBlockCount > 0;
    }
}
