package dev.lockstep.state.memory;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each access of {@link Memory} lies within one live allocation or committed region, so that an overrun or a use
 * after free throws. It makes state access several times slower, so it is off unless {@code -Dlockstep.checkAddresses=true} is
 * set, as in the tests of this module; see journal/memory-account.md.
 */
final class AddressChecker {
    static final boolean IS_ENABLED = Boolean.getBoolean("lockstep.checkAddresses");

    private static final int CACHE_SIZE = 1 << 16;
    private static final NavigableMap<Long, Range> RANGES = new ConcurrentSkipListMap<>();
    private static final @Nullable Range[] RECENT_RANGES = new Range[IS_ENABLED ? CACHE_SIZE : 0];

    private static final class Range {
        final long start;
        volatile long end;

        Range(long start) {
            this.start = start;
        }

        boolean contains(long address, long sizeBytes) {
            return address >= start && address + sizeBytes <= end;
        }
    }

    private AddressChecker() {}

    /** Records the size of the allocation at {@code address}; 0 means that it has been freed. */
    static void setSize(long address, long sizeBytes) {
        if (IS_ENABLED) {
            RANGES.computeIfAbsent(address, Range::new).end = address + sizeBytes;
            if (sizeBytes == 0) {
                RANGES.remove(address);
            }
        }
    }

    static void checkAccess(long address, long sizeBytes) {
        if (!IS_ENABLED || sizeBytes == 0) {
            return;
        }
        int pageSlot = (int) (address / Libc.HUGE_PAGE_BYTES) & (CACHE_SIZE - 1);
        int lineSlot = (int) (address / Prefetcher.CACHE_LINE_BYTES) & (CACHE_SIZE - 1);
        if (isCached(pageSlot, address, sizeBytes) || isCached(lineSlot, address, sizeBytes)) {
            return;
        }
        Map.Entry<Long, Range> entry = RANGES.floorEntry(address);
        if (entry == null || !entry.getValue().contains(address, sizeBytes)) {
            throw new IllegalStateException(
                    "sizeBytes=%d at address=%#x is not allocated".formatted(sizeBytes, address));
        }
        RECENT_RANGES[pageSlot] = entry.getValue();
        RECENT_RANGES[lineSlot] = entry.getValue();
    }

    private static boolean isCached(int slot, long address, long sizeBytes) {
        Range range = RECENT_RANGES[slot];
        return range != null && range.contains(address, sizeBytes);
    }
}
