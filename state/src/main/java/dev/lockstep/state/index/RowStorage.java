package dev.lockstep.state.index;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.Prefetcher;
import dev.lockstep.state.memory.Region;
import dev.lockstep.state.memory.RegionSet;
import dev.lockstep.state.memory.Residency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dense array of fixed-width rows, addressed by row id. A small array doubles on the C heap. A large one is a list
 * of regions of {@link #REGION_ROW_COUNT} rows each, so it grows without copying.
 *
 * <p>Once regions spill, a row moves when {@link #cacheRows} is called for it, and between steps.
 */
public final class RowStorage {
    static final int REGION_SHIFT = 18;
    private static final int REGION_ROW_COUNT = 1 << REGION_SHIFT;
    private static final long MAX_SMALL_BYTES = 1 << 20;
    private static final long SCAN_WINDOW_BYTES = 512 << 10;
    private static final int INITIAL_CAPACITY = 4;

    private final Allocator allocator;

    private final List<Region> regions = new ArrayList<>(0);
    private final RowBits liveRows;
    private final FreeRows freeRows;
    private int wordCount;
    private long rowBytes;
    private RegionSet regionSet;
    private @Nullable RowWidening widening;
    private @Nullable RowCache cache;
    private long scanWindowAddress;
    private long[] baseAddresses;
    private int capacity = INITIAL_CAPACITY;
    private int rowLimit;

    /** The unused rows that are kept committed, so that a page is resident by the time that it is needed. */
    private int spareRowCount;

    public RowStorage(Allocator allocator, int wordCount) {
        this.allocator = allocator;
        this.liveRows = new RowBits(allocator);
        this.freeRows = new FreeRows(liveRows);
        this.regionSet = allocator.createRegionSet(Residency.WARM);
        this.wordCount = Math.max(1, wordCount);
        this.rowBytes = (long) this.wordCount * Long.BYTES;
        this.baseAddresses = new long[] {allocator.allocate(capacity * rowBytes)};
    }

    /** Takes over the memory of {@code original}, and shares its row ids. */
    private RowStorage(RowStorage original) {
        allocator = original.allocator;
        liveRows = original.liveRows;
        freeRows = original.freeRows;
        regionSet = original.regionSet;
        regions.addAll(original.regions);
        wordCount = original.wordCount;
        rowBytes = original.rowBytes;
        baseAddresses = original.baseAddresses;
        cache = original.cache;
        widening = original.widening;
        if (cache != null) {
            cache.setHomeAddresses(this::getHomeAddress);
        }
        if (widening != null) {
            widening.setWideStorage(this);
        }
    }

    /** Inserts {@code addedWords} into every row at {@code firstColumn}. Of the full regions, {@link #continueWidening} converts one at a time. */
    public void widenRows(int firstColumn, long[] addedWords) {
        RowStorage narrow = new RowStorage(this);
        wordCount += addedWords.length;
        rowBytes = (long) wordCount * Long.BYTES;
        regionSet = allocator.createRegionSet(Residency.WARM);
        allocateFirstRows();
        if (rowLimit >= REGION_ROW_COUNT) {
            allocator.free(baseAddresses[0]);
            for (capacity = 0; rowLimit - capacity >= REGION_ROW_COUNT; capacity += REGION_ROW_COUNT) {
                addRegion();
            }
        }
        ensureCapacity(1);
        widening = new RowWidening(narrow, this, allocator, firstColumn, addedWords);
    }

    /** Converts one region if any is still narrow. It invalidates the addresses of rows. */
    public void continueWidening() {
        if (widening != null && !widening.isComplete()) {
            widening.convertNextRegion();
        }
        if (widening != null && widening.isComplete()) {
            widening.freeMemory();
            widening = null;
        }
    }

    public long getAddress(int row) {
        if (widening != null) {
            return widening.getAddress(row, getHomeAddress(row));
        }
        RowCache rowCache = cache;
        return rowCache == null ? getHomeAddress(row) : rowCache.getAddress(row, getHomeAddress(row));
    }

    /** Returns an exclusive upper bound of all row ids that were ever allocated. */
    public int getRowLimit() {
        return rowLimit;
    }

    public int getRowCount() {
        return rowLimit - freeRows.getSize();
    }

    public long getSizeBytes() {
        return capacity * rowBytes;
    }

    public RowBits getLiveRows() {
        return liveRows;
    }

    /** Commits memory for {@code rowCount} rows, as far as the budget has room. */
    public void reserveRows(int rowCount) {
        while (capacity < rowCount && allocator.hasRoom(Allocator.HUGE_PAGE_BYTES)) {
            grow();
        }
    }

    /** Returns the id that {@link #allocateRow} returns next. */
    public int peekFreeRow() {
        return freeRows.isEmpty() ? rowLimit : freeRows.peekRow(rowLimit);
    }

    /** Returns the id of a zeroed row. */
    public int allocateRow() {
        int row;
        if (freeRows.isEmpty()) {
            ensureCapacity(1);
            row = rowLimit++;
            liveRows.ensureCapacity(rowLimit);
        } else {
            row = freeRows.takeRow(rowLimit);
            long address = getAddress(row);
            for (int word = 0; word < wordCount; word++) {
                Memory.putWord(address, word, 0);
            }
        }
        liveRows.add(row);
        return row;
    }

    /** Allocates {@code count} zeroed rows after all others, and sets their ids and addresses. */
    public void appendRows(int count, int[] rows, long[] addresses) {
        ensureCapacity(count);
        liveRows.ensureCapacity(rowLimit + count);
        for (int index = 0; index < count; index++) {
            rows[index] = rowLimit + index;
            addresses[index] = getAddress(rowLimit + index);
            liveRows.add(rowLimit + index);
        }
        rowLimit += count;
    }

    /** Like {@link #allocateRow}, for a row that the caller overwrites. */
    public int allocateUninitializedRow() {
        if (freeRows.isEmpty()) {
            return allocateRow();
        }
        int row = freeRows.takeRow(rowLimit);
        liveRows.add(row);
        return row;
    }

    /** Frees all rows, and keeps their memory. Later rows are not zeroed. */
    public void clear() {
        liveRows.clear();
        freeRows.clear();
        rowLimit = 0;
    }

    /** Returns whether the rows take regions, rather than a small array. */
    public boolean isLarge() {
        return !regions.isEmpty();
    }

    /** Frees all rows and their memory, which leaves a storage like a new one. */
    public void reset() {
        free();
        clear();
        allocateFirstRows();
    }

    private void allocateFirstRows() {
        regions.clear();
        cache = null;
        widening = null;
        capacity = INITIAL_CAPACITY;
        spareRowCount = 0;
        baseAddresses = new long[] {allocator.allocate(capacity * rowBytes)};
    }

    public void freeRow(int row) {
        liveRows.remove(row);
        freeRows.addRow(row);
    }

    /** Counts a block of rows that were looked up by key, and moves the spilled ones to the {@link RowCache}. */
    public void cacheRows(int[] rows, int from, int to, ProbeBuffers buffers) {
        regionSet.recordAccesses(to - from);
        if (!regionSet.hasSpilled() || !allocator.hasCacheRoom() || widening != null) {
            return;
        }
        if (cache == null) {
            cache = new RowCache(allocator, regionSet, this::getHomeAddress, rowBytes);
        }
        RowCache rowCache = cache;
        int count = selectMissingRows(rows, from, to, buffers);
        regionSet.fetchRanges(buffers.addresses, count, rowBytes);
        for (int index = 0; index < count; index++) {
            rowCache.admitRow(buffers.selection[index], buffers.addresses[index]);
        }
    }

    /** Counts and prefetches the ranges of {@code sizeBytes} at the first {@code count} addresses of the buffers. */
    public void prefetchRanges(int count, long sizeBytes, ProbeBuffers buffers) {
        regionSet.recordAccesses(count);
        regionSet.startReads(buffers.addresses, count, sizeBytes);
        buffers.prefetch(count, sizeBytes);
    }

    /**
     * Loads a block of rows into the processor's cache, with their misses overlapped, and leaves their addresses in the
     * buffers. A negative id gets some valid address.
     */
    public void prefetchRows(int[] rows, int from, int to, ProbeBuffers buffers) {
        if (regionSet.hasSpilled()) {
            startReads(rows, from, to, buffers);
        }
        long[] addresses = buffers.addresses;
        if (cache == null && baseAddresses.length == 1) {
            long baseAddress = baseAddresses[0];
            long stride = rowBytes;
            for (int index = 0; index < to - from; index++) {
                addresses[index] = baseAddress + Math.max(0, rows[from + index]) * stride;
            }
        } else {
            for (int index = from; index < to; index++) {
                int row = rows[index];
                addresses[index - from] = getAddress(row & ~(row >> (Integer.SIZE - 1)));
            }
        }
        if (getSizeBytes() < ProbeBuffers.MIN_PREFETCH_BYTES) {
            return;
        }
        boolean isInOneLine = Prefetcher.CACHE_LINE_BYTES % rowBytes == 0;
        buffers.prefetch(to - from, isInOneLine ? Long.BYTES : rowBytes);
    }

    public void free() {
        freeRows();
        liveRows.free();
    }

    void freeRows() {
        if (widening != null) {
            widening.freeMemory();
            widening = null;
        }
        if (regions.isEmpty()) {
            allocator.free(baseAddresses[0]);
        }
        if (cache != null) {
            cache.free();
        }
        regions.forEach(regionSet::freeRegion);
        baseAddresses = new long[0];
    }

    long getRowBytes() {
        return rowBytes;
    }

    void commitRegion(int index) {
        regions.get(index).commit(REGION_ROW_COUNT * rowBytes);
    }

    void startRegionRead(int index) {
        for (long offset = 0; offset < regions.get(index).getCommittedBytes(); offset += Allocator.HUGE_PAGE_BYTES) {
            regionSet.startRead(baseAddresses[index] + offset, Allocator.HUGE_PAGE_BYTES);
        }
    }

    /** Frees a full region whose rows have been copied. */
    void freeRegion(int index) {
        if (widening != null) {
            widening.freeRegion(index);
        }
        if (cache != null) {
            cache.discardRows(index << REGION_SHIFT, (index + 1) << REGION_SHIFT);
        }
        regionSet.freeRegion(regions.get(index));
    }

    long getHomeAddress(int row) {
        return baseAddresses[row >>> REGION_SHIFT] + (row & (REGION_ROW_COUNT - 1)) * rowBytes;
    }

    /** Lists the ids and addresses of the spilled rows that are not cached in the buffers, and counts them. */
    private int selectMissingRows(int[] rows, int from, int to, ProbeBuffers buffers) {
        int count = 0;
        for (int index = from; index < to; index++) {
            int row = Math.max(0, rows[index]);
            long address = getHomeAddress(row);
            Region region = regions.get(row >>> REGION_SHIFT);
            if (region.isSpilled(address) && getAddress(row) == address) {
                buffers.selection[count] = row;

                buffers.addresses[count++] = address;
            }
        }
        return count;
    }

    private void startReads(int[] rows, int from, int to, ProbeBuffers buffers) {
        int count = selectMissingRows(rows, from, to, buffers);
        if (count > 0) {
            regionSet.startReads(buffers.addresses, count, rowBytes);
            readAheadIfScanning(rows[from], rows[to - 1], to - from);
        }
    }

    /** Starts reading the next window of rows if a block's ids are dense and ascending. */
    private void readAheadIfScanning(int firstRow, int lastRow, int count) {
        if (firstRow >= 0 && lastRow - firstRow >= count - 1 && lastRow - firstRow < 2 * count && count > 1) {
            long windowAddress = (getHomeAddress(lastRow) & -SCAN_WINDOW_BYTES) + SCAN_WINDOW_BYTES;
            if (windowAddress != scanWindowAddress) {
                scanWindowAddress = windowAddress;
                regionSet.startRead(windowAddress, SCAN_WINDOW_BYTES);
            }
        }
    }

    private void ensureCapacity(int newRowCount) {
        while (capacity - rowLimit < newRowCount + spareRowCount) {
            grow();
        }
    }

    private void grow() {
        if (!regions.isEmpty()) {
            if (capacity % REGION_ROW_COUNT == 0) {
                addRegion();
            }
            commitHugePage();
            return;
        }
        long oldAddress = baseAddresses[0];
        long oldBytes = capacity * rowBytes;
        if (2 * oldBytes <= MAX_SMALL_BYTES) {
            baseAddresses[0] = allocator.allocate(2 * oldBytes);
            capacity *= 2;
        } else {
            addRegion();
            commitHugePage();
        }
        Memory.copy(oldAddress, baseAddresses[0], oldBytes);
        allocator.free(oldAddress);
    }

    private void addRegion() {
        Region region = regionSet.reserveRegion(REGION_ROW_COUNT * rowBytes);
        regions.add(region);
        baseAddresses = Arrays.copyOf(baseAddresses, regions.size());
        baseAddresses[regions.size() - 1] = region.getAddress();
    }

    private void commitHugePage() {
        Region region = regions.getLast();
        region.commit(region.getCommittedBytes() + Allocator.HUGE_PAGE_BYTES);
        spareRowCount = (int) Math.min(rowLimit / 4, Allocator.HUGE_PAGE_BYTES / rowBytes);
        capacity = Math.toIntExact((regions.size() - 1L) * REGION_ROW_COUNT + region.getCommittedBytes() / rowBytes);
    }
}
