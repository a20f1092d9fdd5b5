package dev.lockstep.state.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The process's reserve of huge pages that are already resident. The first touch of a huge page takes 0.1 ms at best,
 * but 5 to 16 ms when the kernel has to compact memory or a hypervisor has to supply it, so background threads take
 * that fault instead of a shard. The reserve grows with demand, so a process with little state keeps almost none. A
 * restore or a bulk load empties it, and then every processor takes faults.
 */
final class HugePagePool {
    /** A thread often waits for the hypervisor, and a local cluster tells each process of only its share of the cores. */
    private static final int THREAD_COUNT = 2 * Runtime.getRuntime().availableProcessors();

    private static final int MAX_RESERVE_COUNT = Math.max(32, 12 * THREAD_COUNT);
    private static final int TAKEN_PAGES_PER_RESERVE_PAGE = 4;

    /** A moved page is a mapping of its own, and Linux allows a process 65,530 of them by default. */
    private static final int MAX_MOVED_PAGE_COUNT = 24_000;

    private static final Executor EXECUTOR = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("page-prefault-", 0).daemon().factory());
    private static final Queue<Long> RESIDENT_PAGES = new ConcurrentLinkedQueue<>();
    private static final AtomicInteger RESERVE_COUNT = new AtomicInteger();
    private static final AtomicInteger MOVED_COUNT = new AtomicInteger();
    private static final AtomicLong TAKEN_COUNT = new AtomicLong();

    private HugePagePool() {}

    /** Returns a zeroed huge page, which the caller unmaps. */
    static long takePage() {
        Long address = pollPage();
        return address == null ? Libc.mapHugePages(Libc.HUGE_PAGE_BYTES) : address;
    }

    /** Replaces the unused page at {@code address} by a resident one if there is any, and returns whether it did. */
    static boolean tryMovePageTo(long address) {
        Long page = Libc.canMovePages() && MOVED_COUNT.get() < MAX_MOVED_PAGE_COUNT ? pollPage() : null;
        if (page == null) {
            return false;
        }
        Libc.movePages(page, address, Libc.HUGE_PAGE_BYTES);
        MOVED_COUNT.incrementAndGet();
        return true;
    }

    /** Adds {@code pageCount} pages to the reserve, and returns when they are resident. */
    static void addPages(int pageCount) {
        RESERVE_COUNT.addAndGet(pageCount);
        IntStream.range(0, pageCount).parallel().forEach(_ -> addPage());
    }

    /** Records that moved pages were unmapped. */
    static void forgetMovedPages(int pageCount) {
        MOVED_COUNT.addAndGet(-pageCount);
    }

    private static @Nullable Long pollPage() {
        Long address = RESIDENT_PAGES.poll();
        if (address != null) {
            RESERVE_COUNT.decrementAndGet();
        }
        long targetCount =
                Math.min(MAX_RESERVE_COUNT, 1 + TAKEN_COUNT.incrementAndGet() / TAKEN_PAGES_PER_RESERVE_PAGE);
        while (RESERVE_COUNT.get() < targetCount) {
            RESERVE_COUNT.incrementAndGet();
            EXECUTOR.execute(HugePagePool::addPage);
        }
        return address;
    }

    private static void addPage() {
        long address = Libc.mapHugePages(Libc.HUGE_PAGE_BYTES);
        for (long offset = 0; offset < Libc.HUGE_PAGE_BYTES; offset += Libc.PAGE_BYTES) {
            Memory.putLong(address + offset, 0);
        }
        RESIDENT_PAGES.add(address);
    }
}
