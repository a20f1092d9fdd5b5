package dev.lockstep.state.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;

/** The C library's memory calls, which Java has no equivalent of: lazy mappings, huge pages and read-ahead. */
final class Libc {
    static final long HUGE_PAGE_BYTES = 2L << 20;
    static final int PAGE_BYTES = 4096;

    static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_FIXED = 0x10;
    private static final int MAP_SHARED_FIXED = 0x1 | MAP_FIXED;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x2 | (IS_LINUX ? 0x20 | 0x4000 : 0x1000);
    private static final long MAP_FAILED = -1;
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int O_RDWR = 2;
    private static final int O_DIRECT_ON_AMD64 = 0x4000;

    private static final MethodHandle ALIGNED_ALLOC =
            link("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MMAP = link(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MINCORE =
            link("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
    private static final MethodHandle OPEN = link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = link("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private Libc() {}

    /** Linked on first use, because only Linux's system calls are used. */
    private static final class Kernel {
        static final MethodHandle SYSCALL = link(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }

    /** Linux's process_madvise, which old kernels lack and some allow only with privileges. */
    private static final class VectoredAdvice {
        private static final long SYS_PIDFD_OPEN = 434;
        private static final long SYS_PROCESS_MADVISE = 440;
        private static final long PROCESS_DESCRIPTOR =
                callKernel(SYS_PIDFD_OPEN, ProcessHandle.current().pid(), 0, 0, 0);

        static boolean tryStartReads(long[] ranges, int rangeCount) {
            try (Arena arena = Arena.ofConfined()) {
                long vectors = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(ranges, 2 * rangeCount))
                        .address();
                return callKernel(SYS_PROCESS_MADVISE, PROCESS_DESCRIPTOR, vectors, rangeCount, MADV_WILLNEED) >= 0;
            }
        }
    }

    /** Makes a Linux system call whose fifth argument, if it has one, is 0; returns -1 on failure. */
    static long callKernel(long number, long first, long second, long third, long fourth) {
        return call(() -> (long) Kernel.SYSCALL.invokeExact(number, first, second, third, fourth, 0L));
    }

    static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    /** Allocates zeroed memory from the C heap, at the start of a cache line. */
    static long allocateZeroed(long sizeBytes) {
        return allocateZeroed(sizeBytes, Prefetcher.CACHE_LINE_BYTES);
    }

    static long allocateZeroed(long sizeBytes, long alignment) {
        long address =
                call(() -> (long) ALIGNED_ALLOC.invokeExact(alignment, Math.ceilDiv(sizeBytes, alignment) * alignment));
        if (address == 0) {
            throw new OutOfMemoryError("aligned_alloc failed for sizeBytes=" + sizeBytes);
        }
        RawMemory.clear(address, sizeBytes);
        AddressChecker.setSize(address, sizeBytes);
        return address;
    }

    static void free(long address) {
        AddressChecker.setSize(address, 0);
        call(() -> {
            FREE.invokeExact(address);
            return 0;
        });
    }

    /** Maps zeroed memory at a huge page boundary. A page becomes resident when it is first touched. */
    static long mapHugePages(long sizeBytes) {
        long start = map(0, sizeBytes + HUGE_PAGE_BYTES, MAP_PRIVATE_ANONYMOUS, -1, 0);
        long address = Math.ceilDiv(start, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        if (address > start) {
            unmap(start, address - start);
        }
        unmap(address + sizeBytes, start + HUGE_PAGE_BYTES - address);
        adviseHugePages(address, sizeBytes);
        return address;
    }

    /** Replaces the mapping at {@code address} by a range of a file, with the kernel's read-ahead turned off. */
    static void mapFile(long address, long sizeBytes, int fileDescriptor, long fileOffset) {
        map(address, sizeBytes, MAP_SHARED_FIXED, fileDescriptor, fileOffset);
        advise(address, sizeBytes, MADV_RANDOM);
    }

    /** Replaces the mapping of a range by zeroed memory, as {@link #mapHugePages} maps it. */
    static void remapZeroed(long address, long sizeBytes) {
        map(address, sizeBytes, MAP_PRIVATE_ANONYMOUS | MAP_FIXED, -1, 0);
        adviseHugePages(address, sizeBytes);
    }

    /** Frees the pages of a range that is not mapped from a file, which then reads as zeros. */
    static void discardPages(long address, long sizeBytes) {
        if (IS_LINUX) {
            advise(address, sizeBytes, MADV_DONTNEED);
        } else {
            remapZeroed(address, sizeBytes);
        }
    }

    /** Returns whether the page at {@code address} is in memory or in the page cache. */
    static boolean isResident(long address) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment flags = arena.allocate(1);
            call(() -> (int) MINCORE.invokeExact(address & -PAGE_BYTES, 1L, flags));
            return (flags.get(ValueLayout.JAVA_BYTE, 0) & 1) != 0;
        }
    }

    /** Starts reading the file-backed pages of ranges, given as a page-aligned address and a size each. */
    static void startReads(long[] ranges, int rangeCount) {
        if (!IS_LINUX || !VectoredAdvice.tryStartReads(ranges, rangeCount)) {
            for (int index = 0; index < rangeCount; index++) {
                advise(ranges[2 * index], ranges[2 * index + 1], MADV_WILLNEED);
            }
        }
    }

    private static void unmap(long address, long sizeBytes) {
        call(() -> {
            MUNMAP.invokeExact(address, sizeBytes);
            return 0;
        });
    }

    /** Opens an existing file for reading and writing; returns a negative number on failure. */
    static int openFile(Path path) {
        return openFile(path, O_RDWR);
    }

    /** Opens a file for a {@link DirectReader}; returns a negative number if the platform or file system has no support. */
    static int openFileForDirectReads(Path path) {
        return DirectReader.IS_SUPPORTED ? openFile(path, O_DIRECT_ON_AMD64) : -1;
    }

    private static int openFile(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) call(() -> (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), flags));
        }
    }

    static void closeFile(int fileDescriptor) {
        call(() -> {
            CLOSE.invokeExact(fileDescriptor);
            return 0;
        });
    }

    private static long map(long address, long sizeBytes, int flags, int fileDescriptor, long fileOffset) {
        long result = call(
                () -> (long) MMAP.invokeExact(address, sizeBytes, PROT_READ_WRITE, flags, fileDescriptor, fileOffset));
        if (result == MAP_FAILED) {
            throw new OutOfMemoryError("mmap failed for sizeBytes=" + sizeBytes);
        }
        return result;
    }

    private static void adviseHugePages(long address, long sizeBytes) {
        if (IS_LINUX) {
            advise(address, sizeBytes, MADV_HUGEPAGE);
        }
    }

    private static void advise(long address, long sizeBytes, int advice) {
        call(() -> {
            MADVISE.invokeExact(address, sizeBytes, advice);
            return 0;
        });
    }

    static long call(NativeCall call) {
        try {
            return call.invoke();
        } catch (Throwable cause) {
            throw new LinkageError("native call failed", cause);
        }
    }

    interface NativeCall {
        long invoke() throws Throwable;
    }
}
