package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A reserved address range whose prefix is committed one huge page at a time, in memory while the budget lasts and in
 * the spill file after that.
 */
public final class Region {
    /** The unit in which spilled memory is read and written. */
    public static final int PAGE_BYTES = Libc.PAGE_BYTES;

    private final MemoryBudget budget;
    private final long address;
    private final long capacityBytes;
    private final boolean isCold;
    private final LongArrayList fileOffsets = new LongArrayList();
    private int movedPageCount;
    private boolean isSpilled;

    Region(MemoryBudget budget, long minimumCapacityBytes, boolean isCold) {
        this.budget = budget;
        this.capacityBytes = Math.ceilDiv(minimumCapacityBytes, Libc.HUGE_PAGE_BYTES) * Libc.HUGE_PAGE_BYTES;
        this.address = Libc.mapHugePages(capacityBytes);
        this.isCold = isCold;
    }

    public long getAddress() {
        return address;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getCommittedBytes() {
        return fileOffsets.size() * Libc.HUGE_PAGE_BYTES;
    }

    /** Returns whether any committed page is backed by the spill file. */
    public boolean isSpilled() {
        return isSpilled;
    }

    /** Makes at least the first {@code sizeBytes} usable. Newly committed memory is zeroed. */
    public void commit(long sizeBytes) {
        while (getCommittedBytes() < sizeBytes) {
            long pageAddress = address + getCommittedBytes();
            long fileOffset = budget.commitExtent(pageAddress, isCold);
            if (fileOffset < 0 && HugePagePool.tryMovePageTo(pageAddress)) {
                movedPageCount++;
            }
            fileOffsets.add(fileOffset);
            isSpilled |= fileOffset >= 0;
        }
    }

    /** Starts reading a committed range from the spill file, if it is there, so that several reads overlap. */
    public void startRead(long startAddress, long sizeBytes) {
        if (isSpilled && fileOffsets.getLong((int) ((startAddress - address) / Libc.HUGE_PAGE_BYTES)) >= 0) {
            Libc.startRead(startAddress, sizeBytes);
        }
    }

    void unmap() {
        Libc.unmap(address, capacityBytes);
        HugePagePool.forgetMovedPages(movedPageCount);
        fileOffsets.forEach((long fileOffset) -> budget.releaseExtent(fileOffset, isCold));
    }
}
