package dev.lockstep.state.index;

/**
 * Decides whether to ask the kernel to read a block's spilled pages ahead. That overlaps disk reads tenfold, but costs
 * a system call per row, which is wasted while the page cache holds the pages. So a few loads of each block are timed,
 * and one that waited for the disk turns read-ahead on for a while. The clock affects only speed, never a result.
 */
final class ReadAheadPolicy {
    private static final int SAMPLE_COUNT = 4;
    private static final long MIN_DISK_READ_NANOS = 30_000;
    private static final int ENABLED_BLOCK_COUNT = 64;

    private int remainingBlockCount;

    /** Returns whether the first {@code count} addresses of {@code buffers} are likely to need the disk. */
    boolean shouldReadAhead(ProbeBuffers buffers, int count) {
        if (remainingBlockCount > 0) {
            remainingBlockCount--;
            return true;
        }
        long startNanos = System.nanoTime();
        buffers.prefetcher.loadWords(buffers.addresses, Math.min(count, SAMPLE_COUNT), 0);
        if (System.nanoTime() - startNanos >= MIN_DISK_READ_NANOS) {
            remainingBlockCount = ENABLED_BLOCK_COUNT;
        }
        return remainingBlockCount > 0;
    }
}
