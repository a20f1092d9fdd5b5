package dev.lockstep.state.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The process's reserve of single huge pages that are already resident. It grows with demand, so a process with little
 * state keeps almost none.
 */
final class HugePagePool {
    private static final int MAX_RESERVE_COUNT =
            Math.max(16, 8 * Runtime.getRuntime().availableProcessors());
    private static final int TAKEN_PAGES_PER_RESERVE_PAGE = 2;

    private static final Queue<Long> RESIDENT_PAGES = new ConcurrentLinkedQueue<>();
    private static final AtomicInteger RESERVE_COUNT = new AtomicInteger();
    private static final AtomicLong TAKEN_COUNT = new AtomicLong();

    private HugePagePool() {}

    /** Returns a zeroed page of the {@link AddressSpace}, which is resident unless the reserve is empty. */
    static long takePage() {
        Long address = RESIDENT_PAGES.poll();
        if (address != null) {
            RESERVE_COUNT.decrementAndGet();
        }
        long targetCount =
                Math.min(MAX_RESERVE_COUNT, 1 + TAKEN_COUNT.incrementAndGet() / TAKEN_PAGES_PER_RESERVE_PAGE);
        while (RESERVE_COUNT.get() < targetCount) {
            RESERVE_COUNT.incrementAndGet();
            Prefaulter.submit(0, HugePagePool::addPage);
        }
        return address == null ? AddressSpace.reserveRange(Libc.HUGE_PAGE_BYTES) : address;
    }

    private static void addPage() {
        long address = AddressSpace.reserveRange(Libc.HUGE_PAGE_BYTES);
        Prefaulter.touchPage(address);
        RESIDENT_PAGES.add(address);
    }
}
