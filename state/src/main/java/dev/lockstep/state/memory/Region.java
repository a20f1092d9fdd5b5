package dev.lockstep.state.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reserved address range whose prefix is committed one huge page at a time, in memory while the budget lasts and in
 * the spill file after that. Spilling changes no address.
 */
public final class Region {

    private final RegionSet set;
    private final PagePlacement placement;
    private final MemoryBudget budget;
    private final long address;
    private final long capacityBytes;

    /** For each committed huge page, its extent, or null if it is in memory. */
    private final List<@Nullable SpillExtent> extents = new ArrayList<>(1);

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
        return extents.size() * Libc.HUGE_PAGE_BYTES;
    }

    /**
     * Makes at least the first {@code sizeBytes} usable. Newly committed memory is zeroed. Other threads start to fault
     * it in, so commit it before it is needed.
     */
    public void commit(long sizeBytes) {
        while (getCommittedBytes() < sizeBytes) {
            long pageAddress = address + getCommittedBytes();
            SpillExtent extent = placement.tryReservePage(set)
                    ? null
                    : placement.trySpillPage(pageAddress, set.getResidency(), false);
            extents.add(extent);
            AddressChecker.setSize(address, getCommittedBytes());
            countPage(extent, 1);
            if (extent == null) {
                placement.submitPrefault(() -> touchPage(pageAddress));
            }
        }
    }

    /** Returns whether a committed byte is in the spill file. */
    public boolean isSpilled(long byteAddress) {
        return PageTable.findExtent(byteAddress) != null;
    }

    boolean hasResidentPage() {
        return extents.contains(null);
    }

    boolean hasSpilledPage() {
        return findSpilledPage() >= 0;
    }

    /** Moves a resident huge page to the spill file, and returns false if the disk is full. */
    boolean trySpillPage() {
        int index = extents.indexOf(null);
        SpillExtent extent = placement.trySpillPage(address + index * Libc.HUGE_PAGE_BYTES, set.getResidency(), true);
        if (extent != null) {
            extents.set(index, extent);
            set.addPages(-1, 1);
        }
        return extent != null;
    }

    /** Moves a spilled huge page back to memory. */
    void loadPage() {
        int index = findSpilledPage();
        long pageAddress = address + index * Libc.HUGE_PAGE_BYTES;
        set.startRead(pageAddress, Libc.HUGE_PAGE_BYTES);
        Libc.remapZeroed(pageAddress, Libc.HUGE_PAGE_BYTES);
        SpillExtent extent = Objects.requireNonNull(extents.get(index));
        extent.readAll(pageAddress);
        extents.set(index, null);
        PageTable.setExtent(pageAddress, null);
        placement.freeExtent(extent);
        set.addPages(1, -1);
    }

    void free() {
        isFreed = true;
        AddressChecker.setSize(address, 0);
        for (int index = findSpilledPage(); index >= 0; index--) {
            PageTable.setExtent(address + index * Libc.HUGE_PAGE_BYTES, null);
        }
        AddressSpace.freeRange(address, capacityBytes, hasSpilledPage());
        for (SpillExtent extent : extents) {
            countPage(extent, -1);
            if (extent != null) {
                placement.freeExtent(extent);
            }
        }
    }

    private void touchPage(long pageAddress) {
        if (!isFreed) {
            Prefaulter.touchPage(pageAddress);
        }
    }

    private void countPage(@Nullable SpillExtent extent, int count) {
        set.addPages(extent == null ? count : 0, extent == null ? 0 : count);
    }

    /** Returns the index of the last spilled page, or -1. */
    private int findSpilledPage() {
        int index = extents.size() - 1;
        while (index >= 0 && extents.get(index) == null) {
            index--;
        }
        return index;
    }
}
