package dev.lockstep.state.memory;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The {@link Region}s of one structure, such as an index, whose pages are assumed to be accessed equally often. */
public final class RegionSet {
    private final PagePlacement placement;
    private final Residency residency;
    private final SequencedSet<Region> regions = new LinkedHashSet<>();
    private final ReadAheadPolicy readAhead = new ReadAheadPolicy();
    private int residentPageCount;
    private int spilledPageCount;
    private long accessCount;

    RegionSet(PagePlacement placement, Residency residency) {
        this.placement = placement;
        this.residency = residency;
    }

    public Region reserveRegion(long capacityBytes) {
        Region region = new Region(this, placement, capacityBytes);
        regions.add(region);
        placement.addSet(this);
        return region;
    }

    public void freeRegion(Region region) {
        if (regions.remove(region)) {
            region.free();
        }
        if (regions.isEmpty()) {
            placement.removeSet(this);
        }
    }

    public boolean hasSpilled() {
        return spilledPageCount > 0;
    }

    /** Counts accesses at random addresses, which strengthen the set's claim to memory. Scans do not count. */
    public void recordAccesses(int count) {
        accessCount += count;
    }

    /** Starts reading {@code sizeBytes} at each of the first {@code count} addresses, if they seem to need the disk. */
    public void startReads(long[] addresses, int count, long sizeBytes) {
        if (hasSpilled()) {
            readAhead.sampleAddresses(addresses, count);
            readAheadIfMissing(addresses, count, sizeBytes);
        }
    }

    /** Like {@link #startReads} for spilled ranges that the caller copies at once, so the reads may bypass the page cache. */
    public void fetchRanges(long[] addresses, int count, long sizeBytes) {
        readAhead.sampleAddresses(addresses, count);
        boolean isDirect = count > 0 && sizeBytes <= DirectReader.MAX_RANGE_BYTES && readAhead.shouldReadDirectly();
        DirectReader reader = isDirect ? placement.findDirectReader() : null;
        if (reader == null) {
            readAheadIfMissing(addresses, count, sizeBytes);
        } else {
            placement.recordReads(count);
            reader.readRanges(addresses, count, sizeBytes);
        }
    }

    /** Starts reading a range, because spilled pages have no read-ahead. */
    public void startRead(long address, long sizeBytes) {
        if (hasSpilled()
                && (PageTable.findExtent(address) != null || PageTable.findExtent(address + sizeBytes - 1) != null)) {
            placement.getReadBatch().addRange(address, sizeBytes);
            placement.getReadBatch().submit();
        }
    }

    Residency getResidency() {
        return residency;
    }

    boolean hasResidentPage() {
        return residentPageCount > 0;
    }

    long getAccessCount() {
        return accessCount;
    }

    void halveAccessCount() {
        accessCount /= 2;
    }

    /** Returns what keeping one page in memory saves. Among sets without accesses, the largest has the least. */
    double getPageValue() {
        return (accessCount + 1.0) * residency.accessWeight / (residentPageCount + spilledPageCount + 1);
    }

    void addPages(int residentCount, int spilledCount) {
        residentPageCount += residentCount;
        spilledPageCount += spilledCount;
        placement.addPages(residentCount, spilledCount, residency);
    }

    /** Moves one page to the spill file, and returns false if there is none or the disk is full. */
    boolean trySpillPage() {
        return regions.stream()
                .filter(Region::hasResidentPage)
                .findFirst()
                .map(Region::trySpillPage)
                .orElse(false);
    }

    /** Moves one page from the spill file to memory. */
    void loadPage() {
        regions.reversed().stream().filter(Region::hasSpilledPage).findFirst().ifPresent(Region::loadPage);
    }

    private void readAheadIfMissing(long[] addresses, int count, long sizeBytes) {
        if (readAhead.shouldReadAhead()) {
            placement.recordReads(count);
            ReadBatch batch = placement.getReadBatch();
            for (int index = 0; index < count; index++) {
                batch.addRange(addresses[index], sizeBytes);
            }
            batch.submit();
        }
    }

    void freeRegions() {
        while (!regions.isEmpty()) {
            freeRegion(regions.getFirst());
        }
    }
}
