package dev.lockstep.state.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts loading many cache lines, so that their misses overlap. A miss inside a loop that also computes costs about 55 ns,
 * in a loop of nothing but loads 13 to 25 ns, and as a prefetch instruction 7 ns; see journal/keyed-state.md.
 *
 * <p>Java has no prefetch instruction, so on x86-64 Linux two loops of machine code are called as foreign functions. Other
 * platforms, and a process that may not map executable memory, use loads.
 */
public final class Prefetcher {
    public static final int CACHE_LINE_BYTES = 64;

    private static final int MAX_ARRAY_BYTES = 1 << 16;

    /** Lets tests run the other platforms' code. It is slower, so it is off by default. */
    private static final boolean ALWAYS_LOADS = Boolean.getBoolean("lockstep.prefetchByLoading");

    /** The arguments are rdi = addresses, esi = count > 0, and rdx = the offset of each range's last word. */
    private static final String RANGE_LOOP = "488b07" // range: mov rax, [rdi]
            + "31c9" //        xor ecx, ecx
            + "eb08" //        jmp test
            + "0f180c08" // line:  prefetcht0 [rax + rcx]
            + "4883c140" //    add rcx, 64
            + "4839d1" // test:  cmp rcx, rdx
            + "7cf3" //        jl line
            + "0f180c10" //    prefetcht0 [rax + rdx]
            + "4883c708" //    add rdi, 8
            + "ffce" //        dec esi
            + "75e0" //        jnz range
            + "c3"; //         ret

    /** The arguments are rdi = array, rsi = indexes, edx = count > 0, and cl = log2 of the element size. */
    private static final String ELEMENT_LOOP = "486306" // next: movsxd rax, dword [rsi]
            + "48d3e0" //      shl rax, cl
            + "0f180c07" //    prefetcht0 [rdi + rax]
            + "4883c604" //    add rsi, 4
            + "ffca" //        dec edx
            + "75ee" //        jnz next
            + "c3"; //         ret

    private static final @Nullable MethodHandle PREFETCH_RANGES =
            linkLoop(RANGE_LOOP, FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, JAVA_LONG));
    private static final @Nullable MethodHandle PREFETCH_ELEMENTS =
            linkLoop(ELEMENT_LOOP, FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT, JAVA_INT));

    /** Absorbs the results of loads, which the JIT would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Prefetches {@code sizeBytes}, at least one word, from each of the first {@code count} native addresses. */
    public void prefetchRanges(long[] addresses, int count, long sizeBytes) {
        long lastOffset = sizeBytes - Long.BYTES;
        if (PREFETCH_RANGES == null) {
            for (long offset = 0; offset < lastOffset; offset += CACHE_LINE_BYTES) {
                loadWords(addresses, count, offset);
            }
            loadWords(addresses, count, lastOffset);
        } else if (Objects.checkIndex(count, addresses.length + 1) > 0) {
            try {
                PREFETCH_RANGES.invokeExact(MemorySegment.ofArray(addresses), count, lastOffset);
            } catch (Throwable cause) {
                throw new LinkageError("prefetching failed", cause);
            }
        }
    }

    /** Prefetches the elements of {@code array} at the first {@code count} indexes. */
    public void prefetchElements(long[] array, int[] indexes, int count) {
        if (!tryPrefetch(MemorySegment.ofArray(array), indexes, count, Long.BYTES)) {
            for (int index = 0; index < count; index++) {
                checksum += array[indexes[index]];
            }
        }
    }

    public void prefetchElements(int[] array, int[] indexes, int count) {
        if (!tryPrefetch(MemorySegment.ofArray(array), indexes, count, Integer.BYTES)) {
            for (int index = 0; index < count; index++) {
                checksum += array[indexes[index]];
            }
        }
    }

    /** Loads the start of {@code bytes}, as far as it fits in a part of the second-level cache. */
    public void prefetchArray(byte[] bytes) {
        long sum = 0;
        for (int index = 0; index < Math.min(bytes.length, MAX_ARRAY_BYTES); index += CACHE_LINE_BYTES) {
            sum += bytes[index];
        }
        checksum += sum;
    }

    /** Loads the word at {@code offset} from each of the first {@code count} addresses, which also pages it in. */
    public void loadWords(long[] addresses, int count, long offset) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Memory.getLong(addresses[index] + offset);
        }
        checksum += sum;
    }

    private static boolean tryPrefetch(MemorySegment array, int[] indexes, int count, int elementBytes) {
        if (PREFETCH_ELEMENTS != null && Objects.checkIndex(count, indexes.length + 1) > 0) {
            try {
                PREFETCH_ELEMENTS.invokeExact(
                        array, MemorySegment.ofArray(indexes), count, Integer.numberOfTrailingZeros(elementBytes));
            } catch (Throwable cause) {
                throw new LinkageError("prefetching failed", cause);
            }
        }
        return PREFETCH_ELEMENTS != null;
    }

    private static @Nullable MethodHandle linkLoop(String hexCode, FunctionDescriptor descriptor) {
        boolean isSupported = !ALWAYS_LOADS && Libc.IS_LINUX && "amd64".equals(System.getProperty("os.arch"));
        long address = isSupported ? Libc.mapCode(HexFormat.of().parseHex(hexCode)) : 0;
        return address == 0
                ? null
                : Linker.nativeLinker()
                        .downcallHandle(MemorySegment.ofAddress(address), descriptor, Linker.Option.critical(true));
    }
}
