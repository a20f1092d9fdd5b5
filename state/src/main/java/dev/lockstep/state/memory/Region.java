package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A reserved address range whose prefix is committed one huge page at a time, in memory while the budget lasts and in
 * the spill file after that. Spilling changes no address.
 */
public final class Region {
    private static final long RESIDENT = -1;

    private final RegionSet set;
    private final PagePlacement placement;
    private final MemoryBudget budget;
    private final long address;
    private final long capacityBytes;

    /** For each committed huge page, its offset in the spill file or {@link #RESIDENT}. */
    private final LongArrayList fileOffsets = new LongArrayList();

    private volatile boolean isFreed;

    Region(RegionSet set, PagePlacement placement, long minimumCapacityBytes) {
        this.set = set;
        this.placement = placement;
        this.budget = placement.getBudget();
        this.capacityBytes = Math.ceilDiv(minimumCapacityBytes, Libc.HUGE_PAGE_BYTES) * Libc.HUGE_PAGE_BYTES;
        this.address = capacityBytes == Libc.HUGE_PAGE_BYTES && budget.hasRoom(set.getResidency())
                ? HugePagePool.takePage()
                : AddressSpace.reserveRange(capacityBytes);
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

    /**
     * Makes at least the first {@code sizeBytes} usable. Newly committed memory is zeroed. Other threads start to fault
     * it in, so commit it before it is needed.
     */
    public void commit(long sizeBytes) {
        while (getCommittedBytes() < sizeBytes) {
            long pageAddress = address + getCommittedBytes();
            long fileOffset = placement.makeRoom(set) ? RESIDENT : budget.trySpillPage(pageAddress, false);
            fileOffsets.add(fileOffset);
            countPage(fileOffset, 1);
            if (fileOffset == RESIDENT
                    && (capacityBytes == Libc.HUGE_PAGE_BYTES || !HugePagePool.tryMoveSurplusPageTo(pageAddress))) {
                placement.submitPrefault(() -> touchPage(pageAddress));
            }
        }
    }

    /** Returns whether a committed byte is in the spill file. */
    public boolean isSpilled(long byteAddress) {
        return findFileOffset(byteAddress, 1) >= 0;
    }

    /** Returns the offset of a committed range in the spill file, or -1 if it is resident or in two huge pages. */
    public long findFileOffset(long startAddress, long sizeBytes) {
        long pageOffset = fileOffsets.getLong((int) ((startAddress - address) / Libc.HUGE_PAGE_BYTES));
        long offsetInPage = startAddress % Libc.HUGE_PAGE_BYTES;
        return pageOffset == RESIDENT || offsetInPage + sizeBytes > Libc.HUGE_PAGE_BYTES
                ? -1
                : pageOffset + offsetInPage;
    }

    boolean hasResidentPage() {
        return fileOffsets.contains(RESIDENT);
    }

    boolean hasSpilledPage() {
        return findSpilledPage() >= 0;
    }

    /** Moves a resident huge page to the spill file, and returns false if the disk is full. */
    boolean trySpillPage() {
        int index = fileOffsets.indexOf(RESIDENT);
        long fileOffset = budget.trySpillPage(address + index * Libc.HUGE_PAGE_BYTES, true);
        if (fileOffset != RESIDENT) {
            fileOffsets.set(index, fileOffset);
            set.addPages(-1, 1);
        }
        return fileOffset != RESIDENT;
    }

    /** Moves a spilled huge page back to memory. */
    void loadPage() {
        int index = findSpilledPage();
        long pageAddress = address + index * Libc.HUGE_PAGE_BYTES;
        set.startRead(pageAddress, Libc.HUGE_PAGE_BYTES);
        byte[] content = Memory.getBytes(pageAddress, (int) Libc.HUGE_PAGE_BYTES);
        Libc.remapZeroed(pageAddress, Libc.HUGE_PAGE_BYTES);
        Memory.putBytes(pageAddress, content);
        budget.freeSpilledPage(fileOffsets.set(index, RESIDENT));
        set.addPages(1, -1);
    }

    void free() {
        isFreed = true;
        AddressSpace.freeRange(address, capacityBytes, hasSpilledPage());
        for (long fileOffset : fileOffsets) {
            countPage(fileOffset, -1);
            if (fileOffset != RESIDENT) {
                budget.freeSpilledPage(fileOffset);
            }
        }
    }

    private void touchPage(long pageAddress) {
        if (!isFreed) {
            Prefaulter.touchPage(pageAddress);
        }
    }

    private void countPage(long fileOffset, int count) {
        set.addPages(fileOffset == RESIDENT ? count : 0, fileOffset == RESIDENT ? 0 : count);
    }

    /** Returns the index of the last spilled page, or -1. */
    private int findSpilledPage() {
        int index = fileOffsets.size() - 1;
        while (index >= 0 && fileOffsets.getLong(index) == RESIDENT) {
            index--;
        }
        return index;
    }
}
