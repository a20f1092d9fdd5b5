package dev.lockstep.state.memory;

import org.jspecify.annotations.Nullable;

/**
 * Maps the address of each spilled huge page of the process to its {@link SpillExtent}. Only the thread that owns a page reads or
 * writes its entry.
 */
final class PageTable {
    private static final int ADDRESS_BITS = 48;
    private static final int PAGE_SHIFT = Long.numberOfTrailingZeros(Libc.HUGE_PAGE_BYTES);
    private static final int LEAF_SHIFT = 34;
    private static final int LEAF_SIZE = 1 << (LEAF_SHIFT - PAGE_SHIFT);
    private static final @Nullable SpillExtent[] @Nullable [] LEAVES =
            new SpillExtent[1 << (ADDRESS_BITS - LEAF_SHIFT)][];

    private PageTable() {}

    /** Returns the extent that holds the byte at {@code address}, or null if that is in memory. */
    static @Nullable SpillExtent findExtent(long address) {
        @Nullable SpillExtent[] leaf = LEAVES[(int) (address >>> LEAF_SHIFT) & (LEAVES.length - 1)];
        return leaf == null ? null : leaf[(int) (address >>> PAGE_SHIFT) & (LEAF_SIZE - 1)];
    }

    /** Returns the address at which a byte can be accessed until the second next translation by this thread. */
    static long translate(long address, boolean isWrite) {
        SpillExtent extent = findExtent(address);
        return extent == null ? address : extent.translate(address, isWrite);
    }

    static synchronized void setExtent(long address, @Nullable SpillExtent extent) {
        int leafIndex = (int) (address >>> LEAF_SHIFT);
        @Nullable SpillExtent[] leaf = LEAVES[leafIndex];
        if (leaf == null) {
            leaf = new SpillExtent[LEAF_SIZE];
            LEAVES[leafIndex] = leaf;
        }
        leaf[(int) (address >>> PAGE_SHIFT) & (LEAF_SIZE - 1)] = extent;
    }
}
