package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A reserved address range whose prefix is committed one huge page at a time, in memory while the budget lasts and in
 * the spill file after that. Spilling changes no address.
 */
public final class Region {
    /** The unit in which spilled memory is read and written. */
    public static final int PAGE_BYTES = Libc.PAGE_BYTES;

    private static final long RESIDENT = -1;

    private final Allocator allocator;
    private final MemoryBudget budget;
    private final long address;
    private final long capacityBytes;
    private final Residency residency;

    /** For each committed huge page, its offset in the spill file or {@link #RESIDENT}. */
    private final LongArrayList fileOffsets = new LongArrayList();

    private int movedPageCount;

    Region(Allocator allocator, MemoryBudget budget, long minimumCapacityBytes, Residency residency) {
        this.allocator = allocator;
        this.budget = budget;
        this.capacityBytes = Math.ceilDiv(minimumCapacityBytes, Libc.HUGE_PAGE_BYTES) * Libc.HUGE_PAGE_BYTES;
        this.address = Libc.mapHugePages(capacityBytes);
        this.residency = residency;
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

    /** Makes at least the first {@code sizeBytes} usable. Newly committed memory is zeroed. */
    public void commit(long sizeBytes) {
        while (getCommittedBytes() < sizeBytes) {
            long pageAddress = address + getCommittedBytes();
            boolean hasRoom = residency == Residency.HOT ? allocator.makeRoom() : budget.hasRoom(residency);
            long fileOffset = hasRoom ? RESIDENT : budget.trySpillPage(pageAddress, false);
            fileOffsets.add(fileOffset);
            if (fileOffset == RESIDENT) {
                budget.addResidentPages(1, residency);
                movedPageCount += HugePagePool.tryMovePageTo(pageAddress) ? 1 : 0;
            }
        }
    }

    /** Starts reading a committed range from the spill file, if it is there, so that several reads overlap. */
    public void startRead(long startAddress, long sizeBytes) {
        long endAddress = startAddress + sizeBytes - 1;
        if (isSpilled(startAddress) || isSpilled(endAddress)) {
            Libc.startRead(startAddress, sizeBytes);
        }
    }

    /** Moves a resident huge page to the spill file, and returns false if there is none or the disk is full. */
    boolean trySpillPage() {
        int index = fileOffsets.lastIndexOf(RESIDENT);
        long fileOffset = index < 0 ? RESIDENT : budget.trySpillPage(address + index * Libc.HUGE_PAGE_BYTES, true);
        if (fileOffset != RESIDENT) {
            fileOffsets.set(index, fileOffset);
            budget.addResidentPages(-1, residency);
        }
        return fileOffset != RESIDENT;
    }

    void unmap() {
        Libc.unmap(address, capacityBytes);
        HugePagePool.forgetMovedPages(movedPageCount);
        for (long fileOffset : fileOffsets) {
            if (fileOffset == RESIDENT) {
                budget.addResidentPages(-1, residency);
            } else {
                budget.freeSpilledPage(fileOffset);
            }
        }
    }

    private boolean isSpilled(long byteAddress) {
        return fileOffsets.getLong((int) ((byteAddress - address) / Libc.HUGE_PAGE_BYTES)) != RESIDENT;
    }
}
