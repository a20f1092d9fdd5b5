package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/**
 * Hands out zeroed ranges of huge pages from large mappings that are never unmapped. Changing a mapping waits for the
 * page faults in progress and blocks all others, which made parallel faults slower than serial ones; see
 * journal/checkpoints.md. It also lets {@link Prefaulter} touch a page at any time. Thread-safe.
 */
final class AddressSpace {
    private static final long MAPPING_BYTES = 1L << 30;

    private static final Map<Long, LongArrayList> FREE_RANGES_BY_SIZE = new HashMap<>();
    private static long nextAddress;
    private static long endAddress;

    private AddressSpace() {}

    /** Returns a range of whole huge pages, each of which becomes resident when it is first touched. */
    static synchronized long reserveRange(long sizeBytes) {
        LongArrayList freeRanges = FREE_RANGES_BY_SIZE.get(sizeBytes);
        if (freeRanges != null && !freeRanges.isEmpty()) {
            return freeRanges.popLong();
        }
        if (sizeBytes > MAPPING_BYTES / 4) {
            return Libc.mapHugePages(sizeBytes);
        }
        if (endAddress - nextAddress < sizeBytes) {
            nextAddress = Libc.mapHugePages(MAPPING_BYTES);
            endAddress = nextAddress + MAPPING_BYTES;
        }
        nextAddress += sizeBytes;
        return nextAddress - sizeBytes;
    }

    /**
     * Returns a range's memory to the system, and its addresses to {@link #reserveRange}.
     *
     * @param hasFilePages whether any of it is mapped from a file
     */
    static void freeRange(long address, long sizeBytes, boolean hasFilePages) {
        if (hasFilePages) {
            Libc.remapZeroed(address, sizeBytes);
        } else {
            Libc.discardPages(address, sizeBytes);
        }
        synchronized (AddressSpace.class) {
            FREE_RANGES_BY_SIZE
                    .computeIfAbsent(sizeBytes, _ -> new LongArrayList())
                    .add(address);
        }
    }
}
