package dev.lockstep.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The C library's calls on the descriptor of a {@link SpillFile}. */
final class LibcFiles {
    private static final int FALLOC_FL_KEEP_SIZE_PUNCH_HOLE = 0x1 | 0x2;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final FunctionDescriptor TRANSFER =
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle PREAD = Libc.link("pread", TRANSFER);
    private static final MethodHandle PWRITE = Libc.link("pwrite", TRANSFER);

    private LibcFiles() {}

    /** Linked on first use, because only Linux has the functions. */
    private static final class Linux {
        static final MethodHandle POSIX_FALLOCATE =
                Libc.link("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
        static final MethodHandle FALLOCATE =
                Libc.link("fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
        static final MethodHandle POSIX_FADVISE =
                Libc.link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }

    /** Returns the number of bytes read, or -1. */
    static long read(int descriptor, long address, long sizeBytes, long offset) {
        return Libc.call(() -> (long) PREAD.invokeExact(descriptor, address, sizeBytes, offset));
    }

    /** Returns the number of bytes written, or -1. */
    static long write(int descriptor, long address, long sizeBytes, long offset) {
        return Libc.call(() -> (long) PWRITE.invokeExact(descriptor, address, sizeBytes, offset));
    }

    /** Allocates the disk blocks of a range, and returns false if that fails. Systems other than Linux allocate on write. */
    static boolean tryAllocate(int descriptor, long offset, long sizeBytes) {
        return Libc.IS_LINUX
                ? Libc.call(() -> (int) Linux.POSIX_FALLOCATE.invokeExact(descriptor, offset, sizeBytes)) == 0
                : descriptor >= 0;
    }

    static void deallocate(int descriptor, long offset, long sizeBytes) {
        if (Libc.IS_LINUX) {
            Libc.call(() ->
                    (int) Linux.FALLOCATE.invokeExact(descriptor, FALLOC_FL_KEEP_SIZE_PUNCH_HOLE, offset, sizeBytes));
        }
    }

    static void disableReadAhead(int descriptor) {
        if (Libc.IS_LINUX) {
            Libc.call(() -> (int) Linux.POSIX_FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM));
        }
    }
}
