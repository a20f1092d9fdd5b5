package dev.lockstep.state.memory;

import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that take the page faults of the shards. The first touch of a huge page takes 0.1 ms at best, but 5 to 16 ms
 * when the kernel has to compact memory or a hypervisor has to supply it. A restore keeps all of them busy.
 */
final class Prefaulter {
    /** A thread often waits for the hypervisor, and a local cluster tells each process of only its share of the cores. */
    private static final int THREAD_COUNT = 2 * Runtime.getRuntime().availableProcessors();

    private static final Executor EXECUTOR = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("page-prefault-", 0).daemon().factory());

    private record Task(long order, Runnable action) implements Runnable, Comparable<Task> {
        @Override
        public void run() {
            action.run();
        }

        @Override
        public int compareTo(Task other) {
            return Long.compare(order, other.order);
        }
    }

    private Prefaulter() {}

    /** Runs an action that calls {@link #touchPage}, before the waiting ones of a higher {@code order}. */
    static void submit(long order, Runnable action) {
        EXECUTOR.execute(new Task(order, action));
    }

    /** Makes a huge page of the {@link AddressSpace} resident without changing it, even while its owner writes to it. */
    static void touchPage(long address) {
        for (long offset = 0; offset < Libc.HUGE_PAGE_BYTES; offset += Libc.PAGE_BYTES) {
            RawMemory.addAtomically(address + offset, 0);
        }
    }
}
